package tessera.bench.measure;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.bench.load.Timings;

/** Counts failures by reason, with those of the warm-up apart. Thread-safe. */
final class Failures {
  /** Reasons that differ only in their numbers are one kind. */
  private record Kind(boolean inWarmUp, String words) {}

  private record Tally(String firstReason, DoubleSummaryStatistics seconds) {}

  private final Timings.Window window;
  private final Map<Kind, Tally> tallies = new LinkedHashMap<>();

  Failures(Timings.Window window) {
    this.window = window;
  }

  synchronized void record(long nanos, String reason) {
    double second = (double) (nanos - window.startNanos()) / 1e9;
    tallies
        .computeIfAbsent(
            new Kind(second < 0, reason.replaceAll("[0-9]", "")),
            _ -> new Tally(reason, new DoubleSummaryStatistics()))
        .seconds
        .accept(second);
  }

  long inWarmUp() {
    return count(true);
  }

  long afterWarmUp() {
    return count(false);
  }

  /** One for each kind. Times count from the end of the warm-up. */
  synchronized List<String> lines() {
    List<String> lines = new ArrayList<>();
    tallies.forEach(
        (kind, tally) ->
            lines.add(
                "%d %s the warm-up, from %.1f s to %.1f s: %s"
                    .formatted(
                        tally.seconds.getCount(),
                        kind.inWarmUp ? "in" : "after",
                        tally.seconds.getMin(),
                        tally.seconds.getMax(),
                        tally.firstReason)));
    return lines;
  }

  private synchronized long count(boolean inWarmUp) {
    return tallies.entrySet().stream()
        .filter(entry -> entry.getKey().inWarmUp == inWarmUp)
        .mapToLong(entry -> entry.getValue().seconds.getCount())
        .sum();
  }
}
