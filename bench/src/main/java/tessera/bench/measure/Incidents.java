package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tessera.bench.engine.Update;
import tessera.bench.load.Timings;
import tessera.index.listing.Partitioner;

/**
 * When writes stopped and requests failed, by the wall clock, to be set beside faults that were
 * made from outside. Times are given by {@link System#nanoTime}. Thread-safe.
 */
final class Incidents {
  private static final long SHORTEST_GAP_NANOS = MILLISECONDS.toNanos(500);
  private static final long SAME_GAP_NANOS = MILLISECONDS.toNanos(250);
  private static final int MOST_GAPS_TOLD = 20;

  /**
   * A time in which writes to some partitions were due and none was acknowledged. With a builder
   * down, small batches for the others go on, so acknowledgements as a whole would show no gap.
   */
  record Gap(long fromNanos, long toNanos, long seqBefore, long seqAfter, BitSet partitions) {}

  private record Failure(Instant second, String request, String cause) {}

  private final Timings.Window window;
  private final Instant windowStart;
  private final BitSet awaited = new BitSet();
  private final long[] awaitedSinceNanos;
  private final long[] lastSeqs;
  private final List<Gap> gaps = new ArrayList<>();
  private final Map<Failure, Long> failures = new ConcurrentHashMap<>();

  Incidents(int partitions, Timings.Window window) {
    this.window = window;
    windowStart = Instant.now().plusNanos(window.startNanos() - System.nanoTime());
    awaitedSinceNanos = new long[partitions];
    lastSeqs = new long[partitions];
  }

  BitSet partitionsOf(List<Update> updates) {
    var touched = new BitSet();
    for (int n = 0; n < updates.size() && touched.cardinality() < lastSeqs.length; n++) {
      touched.set(Partitioner.partitionOf(updates.get(n).id(), lastSeqs.length));
    }
    return touched;
  }

  synchronized void sent(BitSet partitions, long nanos) {
    partitions.stream().filter(p -> !awaited.get(p)).forEach(p -> awaitedSinceNanos[p] = nanos);
    awaited.or(partitions);
  }

  synchronized void acknowledged(BitSet partitions, long seq, long nanos) {
    for (int p = partitions.nextSetBit(0); p >= 0; p = partitions.nextSetBit(p + 1)) {
      if (awaited.get(p) && nanos - awaitedSinceNanos[p] >= SHORTEST_GAP_NANOS) {
        addGap(p, seq, nanos);
      }
      lastSeqs[p] = Math.max(lastSeqs[p], seq);
    }
    awaited.andNot(partitions);
  }

  void failed(String request, String cause, long dueNanos) {
    Instant second = clock(dueNanos).truncatedTo(ChronoUnit.SECONDS);
    failures.merge(new Failure(second, request, cause), 1L, Long::sum);
  }

  /** Ends any gap that is still open. */
  synchronized void finish(long nanos) {
    acknowledged((BitSet) awaited.clone(), Long.MAX_VALUE, nanos);
  }

  synchronized List<Gap> gaps() {
    return List.copyOf(gaps);
  }

  /** The longest gaps, and how often each cause made a request fail. */
  List<String> summary() {
    List<Gap> all = gaps();
    List<String> lines = new ArrayList<>();
    all.stream()
        .sorted(Comparator.comparingLong(gap -> gap.fromNanos - gap.toNanos))
        .limit(MOST_GAPS_TOLD)
        .sorted(Comparator.comparingLong(gap -> gap.fromNanos - window.startNanos()))
        .map(
            gap ->
                "no write was acknowledged for %.2f s from %s (second %.0f), in %s"
                    .formatted(
                        (gap.toNanos - gap.fromNanos) / 1e9,
                        clock(gap.fromNanos),
                        (gap.fromNanos - window.startNanos()) / 1e9,
                        where(gap)))
        .forEach(lines::add);
    if (all.size() > lines.size()) {
      lines.add("and there were " + (all.size() - lines.size()) + " shorter gaps");
    }
    failures.entrySet().stream()
        .collect(
            groupingBy(
                entry ->
                    (secondOf(entry.getKey().second) < 0 ? "in the warm-up, " : "")
                        + (entry.getKey().request + ", " + entry.getKey().cause),
                TreeMap::new,
                summingLong(Map.Entry::getValue)))
        .forEach((what, count) -> lines.add("%s: %,d".formatted(what, count)));
    return lines;
  }

  /** A line for each gap, and for each second and cause of failure, in the order of time. */
  String csv() {
    Stream<String> ofGaps =
        gaps().stream()
            .map(
                gap ->
                    "%s,%d,gap,%s,,%d\n"
                        .formatted(
                            clock(gap.fromNanos),
                            secondOf(clock(gap.fromNanos)),
                            where(gap),
                            (gap.toNanos - gap.fromNanos) / 1_000_000));
    Stream<String> ofFailures =
        failures.entrySet().stream()
            .map(
                entry -> {
                  Failure it = entry.getKey();
                  return "%s,%d,%s,%s,%d,\n"
                      .formatted(
                          it.second, secondOf(it.second), it.request, it.cause, entry.getValue());
                });
    return Stream.concat(ofGaps, ofFailures)
        .sorted()
        .collect(joining("", "time,second,what,cause,count,gap_ms\n", ""));
  }

  private void addGap(int partition, long seq, long nanos) {
    long fromNanos = awaitedSinceNanos[partition];
    if (gaps.isEmpty()
        || nanos - gaps.getLast().toNanos > SAME_GAP_NANOS
        || Math.abs(fromNanos - gaps.getLast().fromNanos) > SAME_GAP_NANOS) {
      gaps.add(new Gap(fromNanos, nanos, lastSeqs[partition], seq, new BitSet()));
    }
    gaps.getLast().partitions.set(partition);
  }

  private String where(Gap gap) {
    String place =
        gap.partitions.cardinality() == lastSeqs.length
            ? "every partition"
            : gap.partitions.stream().mapToObj(p -> " " + p).collect(joining("", "partition", ""));
    return gap.seqAfter == Long.MAX_VALUE ? place + " until the run ended" : place;
  }

  private long secondOf(Instant time) {
    return time.getEpochSecond() - windowStart.getEpochSecond();
  }

  private Instant clock(long nanos) {
    return windowStart.plusNanos(nanos - window.startNanos()).truncatedTo(ChronoUnit.MILLIS);
  }
}
