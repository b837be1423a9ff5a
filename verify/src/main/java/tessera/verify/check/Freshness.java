package tessera.verify.check;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tessera.verify.history.Call;
import tessera.verify.history.History;
import tessera.verify.history.History.Restart;
import tessera.verify.history.Read;

/** Checks which snapshot a served read was answered from. */
final class Freshness {
  private record Incarnation(String node, long restartsBefore) {}

  private final Rules rules;
  private final List<History.LagLimit> lagLimits;
  private final Commits commits;
  private final Findings findings;
  private final Map<String, NavigableMap<Long, Long>> restartCountsByNode = new HashMap<>();

  /** For each process, the reads that showed a newer snapshot than any before, by arrival. */
  private final Map<Incarnation, NavigableMap<Long, Read>> advances = new HashMap<>();

  Freshness(List<Read> reads, History history, Rules rules, Commits commits, Findings findings) {
    this.rules = rules;
    this.commits = commits;
    this.findings = findings;
    this.lagLimits = history.lagLimits();
    history.restarts().stream()
        .sorted(Comparator.comparingLong(Restart::nanos))
        .forEachOrdered(
            restart -> {
              var counts =
                  restartCountsByNode.computeIfAbsent(restart.node(), _ -> new TreeMap<>());
              // A node may start twice at one instant.
              long earlier = counts.isEmpty() ? 0 : counts.lastEntry().getValue();
              counts.put(restart.nanos(), earlier + 1);
            });
    reads.stream()
        .filter(read -> read.answer().isServed())
        .sorted(Comparator.comparingLong(read -> read.call().receivedNanos()))
        .forEachOrdered(read -> incarnation(read).ifPresent(process -> noteAdvance(process, read)));
  }

  void check(Read read, Terms terms) {
    long sentNanos = read.call().sentNanos();
    require(Promise.TOKEN, read, terms.atLeast());
    if (terms.fresh()) {
      require(Promise.FRESH, read, commits.newestAckedBefore(sentNanos));
    }
    if (terms.exactly().isPresent()) {
      if (read.answer().seq() != terms.exactly().getAsLong()) {
        findings.add(Promise.AT, read, "was answered from snapshot " + read.answer().seq());
      }
      return;
    }
    require(
        Promise.BOUNDED_LAG,
        read,
        commits.newestAckedBefore(sentNanos - maxLagDuring(read.call()).toNanos()));
    incarnation(read)
        .map(advances::get)
        .map(earlier -> earlier.lowerEntry(sentNanos))
        .ifPresent(latest -> require(Promise.MONOTONIC, read, latest.getValue().answer().seq()));
  }

  private Duration maxLagDuring(Call call) {
    return lagLimits.stream()
        .filter(
            limit -> limit.fromNanos() < call.sentNanos() && call.receivedNanos() < limit.toNanos())
        .map(History.LagLimit::maxLag)
        .findFirst()
        .orElse(rules.maxLag());
  }

  private void require(Promise promise, Read read, long seq) {
    if (read.answer().seq() < seq) {
      findings.add(promise, read, "saw snapshot " + read.answer().seq() + ", not seq " + seq);
    }
  }

  private void noteAdvance(Incarnation process, Read read) {
    NavigableMap<Long, Read> earlier = advances.computeIfAbsent(process, _ -> new TreeMap<>());
    if (earlier.isEmpty() || earlier.lastEntry().getValue().answer().seq() < read.answer().seq()) {
      earlier.put(read.call().receivedNanos(), read);
    }
  }

  /** Empty if the node restarted during the call, so that either process may have answered. */
  private Optional<Incarnation> incarnation(Read read) {
    String node = read.call().node();
    long before = restartsBefore(node, read.call().sentNanos());
    return before == restartsBefore(node, read.call().receivedNanos() + 1)
        ? Optional.of(new Incarnation(node, before))
        : Optional.empty();
  }

  private long restartsBefore(String node, long nanos) {
    NavigableMap<Long, Long> counts = restartCountsByNode.get(node);
    Map.Entry<Long, Long> last = counts == null ? null : counts.lowerEntry(nanos);
    return last == null ? 0 : last.getValue();
  }
}
