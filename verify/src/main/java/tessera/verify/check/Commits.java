package tessera.verify.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import tessera.verify.history.History.SeqJump;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;
import tessera.verify.oracle.Json;

/** The commit order, as the answers to writes give it, and what is known of each commit's time. */
final class Commits {
  /**
   * An acknowledged batch.
   *
   * @param earliestNanos when the first try that was not refused was sent
   */
  record Commit(long seq, Write firstAck, long earliestNanos) {}

  private final Findings findings;
  private final NavigableMap<Long, Commit> bySeq = new TreeMap<>();
  private final NavigableMap<Long, Long> newestSeqByAckNanos = new TreeMap<>();
  private final Map<SentBatch, Long> firstAckNanos = new HashMap<>();
  private final Map<SentBatch, Long> firstSentNanos = new HashMap<>();
  private final List<SentBatch> unresolved = new ArrayList<>();
  private final List<Commit> gapless = new ArrayList<>();
  private final Set<Long> configSeqs;
  private final Map<Long, Long> seqAfterJump = new HashMap<>();
  private final Map<Long, Long> seqBeforeJump = new HashMap<>();
  private long gaplessSeq;

  /** {@code configSeqs} went to changes of the configuration. */
  Commits(List<Write> writes, Set<Long> configSeqs, List<SeqJump> jumps, Findings findings) {
    jumps.forEach(jump -> seqAfterJump.put(jump.fromSeq(), jump.toSeq()));
    jumps.forEach(jump -> seqBeforeJump.put(jump.toSeq(), jump.fromSeq()));
    this.configSeqs = configSeqs;
    this.findings = findings;
    writes.stream()
        .sorted(Comparator.comparingLong(write -> write.call().receivedNanos()))
        .collect(groupingBy(Write::batch, LinkedHashMap::new, toList()))
        .forEach(this::resolve);
    while (bySeq.containsKey(after(gaplessSeq)) || configSeqs.contains(after(gaplessSeq))) {
      gaplessSeq = after(gaplessSeq);
      Optional.ofNullable(bySeq.get(gaplessSeq)).ifPresent(gapless::add);
    }
    long firstAckOfAnyLater = Long.MAX_VALUE;
    for (Commit commit : bySeq.descendingMap().values()) {
      if (commit.firstAck().call().receivedNanos() < firstAckOfAnyLater) {
        firstAckOfAnyLater = commit.firstAck().call().receivedNanos();
        newestSeqByAckNanos.put(firstAckOfAnyLater, commit.seq());
      }
    }
  }

  /** The commits from seq 1 up to the first gap: those that the oracle can follow. */
  List<Commit> gapless() {
    return gapless;
  }

  /** The last seq before the first gap. */
  long gaplessSeq() {
    return gaplessSeq;
  }

  /** The greatest seq acknowledged strictly before then, or 0. */
  long newestAckedBefore(long nanos) {
    Map.Entry<Long, Long> entry = newestSeqByAckNanos.lowerEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }

  /** The greatest seq that can have been committed by then: none follows a batch not yet sent. */
  long newestPossibleAt(long nanos) {
    return bySeq.tailMap(newestAckedBefore(nanos), false).values().stream()
        .filter(commit -> commit.earliestNanos() > nanos)
        .mapToLong(commit -> commit.seq() - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** When the try was sent that a refusal rests on. One that is remembered may be of any try. */
  long judgedAfterNanos(Write refused) {
    long sentNanos = refused.call().sentNanos();
    return refused.answer().isRemembered()
        ? firstSentNanos.getOrDefault(refused.batch(), sentNanos)
        : sentNanos;
  }

  boolean wasAckedBefore(SentBatch batch, long nanos) {
    return firstAckNanos.getOrDefault(batch, Long.MAX_VALUE) < nanos;
  }

  /** The earliest that a snapshot can have stopped being the newest; empty if it still is. */
  OptionalLong supersededNanos(long snapshot) {
    // Nobody sends a new schema at any one time, so it may follow the batch before it at once.
    long nextSeq = after(snapshot);
    while (configSeqs.contains(nextSeq)) {
      nextSeq = seqBeforeJump.getOrDefault(nextSeq, nextSeq - 1);
    }
    if (nextSeq == 0) {
      return OptionalLong.of(Long.MIN_VALUE / 2);
    }
    Commit next = bySeq.get(nextSeq);
    if (next != null) {
      return OptionalLong.of(next.earliestNanos());
    }
    return unresolved.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.MIN_VALUE / 2);
  }

  /** Checks that every seq that any answer names follows a gapless order of batches sent before. */
  void checkOrder(List<Read> reads) {
    record Sighting(long seq, long nanos, Object where) {}
    List<Sighting> sightings = new ArrayList<>();
    bySeq.forEach(
        (seq, commit) ->
            sightings.add(
                new Sighting(seq, commit.firstAck().call().receivedNanos(), commit.firstAck())));
    reads.forEach(
        read ->
            sightings.add(new Sighting(read.answer().seq(), read.call().receivedNanos(), read)));
    sightings.sort(Comparator.comparingLong(Sighting::nanos));

    long seen = 0;
    for (Sighting sighting : sightings) {
      if (sighting.seq() <= seen) {
        continue;
      }
      for (Commit commit : bySeq.subMap(seen, false, sighting.seq(), true).values()) {
        if (commit.earliestNanos() > sighting.nanos()) {
          findings.add(
              Promise.REAL_TIME,
              sighting.where(),
              "named seq %d before seq %d was sent, by %s"
                  .formatted(sighting.seq(), commit.seq(), commit.firstAck()));
        }
      }
      if (seen <= gaplessSeq && sighting.seq() > gaplessSeq) {
        reportGap(sighting.where(), sighting.seq());
      }
      seen = sighting.seq();
    }
  }

  /** The next seq in the history, which may lie beyond a jump. */
  long after(long seq) {
    return seqAfterJump.getOrDefault(seq, seq + 1);
  }

  private void reportGap(Object where, long seq) {
    String gap = "named seq " + seq + ", but no batch was given seq " + after(gaplessSeq);
    if (unresolved.isEmpty()) {
      findings.add(Promise.ONE_ORDER, where, gap);
    } else {
      findings.add(Promise.RESOLVED, where, gap + "; it may be one of " + unresolved);
    }
  }

  private void checkIsTheOnlyOutcome(Write refusal, List<Write> tries) {
    for (Write other : tries) {
      if ((other.answer().isOk() || other.answer().isRemembered())
          && !Json.same(refusal.answer().json(), other.answer().json())) {
        findings.add(
            Promise.IDEMPOTENCY, other, "got " + other.answer() + " beside " + refusal.answer());
      }
    }
  }

  private void resolve(SentBatch batch, List<Write> tries) {
    tries.forEach(write -> firstSentNanos.merge(batch, write.call().sentNanos(), Math::min));
    List<Write> acks = tries.stream().filter(write -> write.answer().isOk()).toList();
    List<Write> unrefused =
        tries.stream()
            .filter(write -> write.answer().isOk() || write.answer().leavesOutcomeUnknown())
            .toList();
    Optional<Write> refusal =
        tries.stream().filter(write -> write.answer().isRemembered()).findFirst();
    refusal.ifPresent(first -> checkIsTheOnlyOutcome(first, tries));
    if (acks.isEmpty() || !batch.isValid()) {
      if (batch.isValid() && !unrefused.isEmpty() && refusal.isEmpty()) {
        unresolved.add(batch);
      }
      return;
    }
    Write first = acks.getFirst();
    firstAckNanos.put(batch, first.call().receivedNanos());
    for (Write repeat : acks.subList(1, acks.size())) {
      if (!Json.same(first.answer().json(), repeat.answer().json())) {
        findings.add(
            Promise.IDEMPOTENCY, repeat, "got " + repeat.answer() + " after " + first.answer());
      }
    }
    long earliestNanos =
        unrefused.stream().mapToLong(write -> write.call().sentNanos()).min().orElseThrow();
    Commit commit = new Commit(first.answer().seq(), first, earliestNanos);
    Commit rival = bySeq.putIfAbsent(commit.seq(), commit);
    if (rival != null || commit.seq() < 1 || configSeqs.contains(commit.seq())) {
      Object holder = Objects.requireNonNullElse(rival, "no batch");
      findings.add(
          Promise.ONE_ORDER, first, "got seq " + commit.seq() + ", which is for " + holder);
    }
  }
}
