package tessera.verify.check;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import tessera.verify.history.History.Fault;
import tessera.verify.history.Read;

/** Checks that no snapshot expired before its lease, its age or the disk limit allowed. */
final class Pins {
  private final Rules rules;
  private final Commits commits;
  private final List<Fault> faults;
  private final Findings findings;
  private final Map<Long, List<Read>> usesBySnapshot;

  Pins(List<Read> reads, List<Fault> faults, Rules rules, Commits commits, Findings findings) {
    this.rules = rules;
    this.commits = commits;
    this.faults = faults;
    this.findings = findings;
    usesBySnapshot =
        reads.stream()
            .filter(read -> read.answer().isServed())
            .sorted(Comparator.comparingLong(read -> read.call().receivedNanos()))
            .collect(groupingBy(read -> read.answer().seq()));
  }

  void check(Read read, Terms terms) {
    if (Forms.isExpiry(read.answer())) {
      // A read of the newest snapshot names none when it fails, so take the oldest it may have had.
      long oldestAllowed =
          commits.newestAckedBefore(read.call().sentNanos() - rules.maxLag().toNanos());
      List<Read> uses = terms.exactly().isPresent() ? uses(terms.exactly().getAsLong()) : List.of();
      checkExpiry(read, terms.exactly().orElse(oldestAllowed), uses, read.call().receivedNanos());
    } else if (read instanceof Read.Export export
        && export.trace().error().filter(Forms::isExpiry).isPresent()) {
      checkExpiry(read, read.answer().seq(), uses(read.answer().seq()), export.endedNanos());
    }
  }

  private List<Read> uses(long snapshot) {
    return usesBySnapshot.getOrDefault(snapshot, List.of());
  }

  private void checkExpiry(Read read, long snapshot, List<Read> uses, long expiredByNanos) {
    OptionalLong superseded = commits.supersededNanos(snapshot);
    if (superseded.isEmpty() || superseded.getAsLong() > expiredByNanos) {
      findings.add(Promise.PIN, read, "snapshot " + snapshot + " expired while it was the newest");
      return;
    }
    long tooOldNanos = superseded.getAsLong() + rules.maxPinAge().toNanos();
    long leaseEndNanos = leaseEndNanos(read, uses, superseded.getAsLong(), expiredByNanos);
    long earlyNanos = Math.min(tooOldNanos, leaseEndNanos) - expiredByNanos;
    if (earlyNanos > 0 && !rules.diskLimitReachable()) {
      findings.add(
          Promise.PIN,
          read,
          "snapshot %d expired at least %d ms early".formatted(snapshot, earlyNanos / 1_000_000));
    }
  }

  /** The earliest end of the lease. Each use that surely began within the lease renews it. */
  private long leaseEndNanos(Read failed, List<Read> uses, long supersededNanos, long untilNanos) {
    long leaseNanos = rules.pinLease().toNanos();
    long endNanos = supersededNanos + leaseNanos;
    if (faults.stream()
        .anyMatch(fault -> fault.fromNanos() <= untilNanos && fault.toNanos() >= supersededNanos)) {
      return endNanos;
    }
    for (Read use : uses) {
      if (use.call().receivedNanos() <= endNanos) {
        // An export that is revoked was in use up to that very moment.
        long usedNanos = use.equals(failed) ? untilNanos : use.call().sentNanos();
        endNanos = Math.max(endNanos, usedNanos + leaseNanos);
      }
    }
    return endNanos;
  }
}
