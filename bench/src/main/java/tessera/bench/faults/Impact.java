package tessera.bench.faults;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tessera.verify.history.History;
import tessera.verify.history.Read;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * What clients felt of a fault, from the strike until the cluster was whole.
 *
 * @param writeGap the longest time in which no node acknowledged a batch
 * @param slowestWrite from first try to acknowledgement, among batches that never tried a victim
 * @param reads those of the newest snapshot, with no token, that went to other nodes than victims
 */
record Impact(Duration writeGap, Duration slowestWrite, long reads, long readsRefused) {
  static Impact of(Episode episode, History history) {
    List<Write> writes = history.writes();
    List<Read> reads =
        history.reads().stream()
            .filter(read -> episode.overlaps(read.call()) && episode.spared(read.call()))
            .filter(Impact::waitsForNothing)
            .toList();
    return new Impact(
        writeGap(episode, writes),
        slowestWrite(episode, writes),
        reads.size(),
        reads.stream().filter(read -> !read.answer().isServed()).count());
  }

  @Override
  public String toString() {
    return "write gap %,d ms, slowest write %,d ms, %,d of %,d reads refused"
        .formatted(writeGap.toMillis(), slowestWrite.toMillis(), readsRefused, reads);
  }

  private static Duration writeGap(Episode episode, List<Write> writes) {
    long[] acknowledgedNanos =
        writes.stream()
            .filter(write -> write.answer().isOk())
            .mapToLong(write -> write.call().receivedNanos())
            .filter(nanos -> nanos > episode.struckNanos())
            .sorted()
            .toArray();
    long lastNanos = episode.struckNanos();
    long longestNanos = 0;
    for (int i = 0; lastNanos < episode.healedNanos(); i++) {
      long nanos = i < acknowledgedNanos.length ? acknowledgedNanos[i] : episode.healedNanos();
      longestNanos = Math.max(longestNanos, nanos - lastNanos);
      lastNanos = nanos;
    }
    return Duration.ofNanos(longestNanos);
  }

  private static Duration slowestWrite(Episode episode, List<Write> writes) {
    Set<SentBatch> touched =
        writes.stream()
            .filter(write -> episode.overlaps(write.call()))
            .map(Write::batch)
            .collect(toSet());
    return Duration.ofNanos(
        writes.stream()
            .filter(write -> touched.contains(write.batch()))
            .collect(groupingBy(Write::batch))
            .values()
            .stream()
            .filter(tries -> episode.covers(tries.getFirst().call().sentNanos()))
            .mapToLong(tries -> waitNanos(episode, tries))
            .max()
            .orElse(0));
  }

  /** The tries of a batch are made one after another, so they are recorded in order. */
  private static long waitNanos(Episode episode, List<Write> tries) {
    for (Write write : tries) {
      if (!episode.spared(write.call())) {
        return 0;
      }
      if (write.answer().isOk()) {
        return write.call().receivedNanos() - tries.getFirst().call().sentNanos();
      }
    }
    return tries.getLast().call().receivedNanos() - tries.getFirst().call().sentNanos();
  }

  private static boolean waitsForNothing(Read read) {
    JsonNode request = Json.parse(read.request());
    return Stream.of("token", "fresh", "at", "after").noneMatch(request::has);
  }
}
