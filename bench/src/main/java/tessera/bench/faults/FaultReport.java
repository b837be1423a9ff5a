package tessera.bench.faults;

import java.time.Duration;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import tessera.bench.traffic.Measurements;
import tessera.verify.check.Verdict;

/**
 * What each kind of fault cost, beside what the check found.
 *
 * @param misses faults that fell beside their moment; they are checked, but are in no row
 * @param measured empty if the run stopped early
 */
record FaultReport(
    List<Aim> aims,
    List<Entry> entries,
    int misses,
    Optional<Measurements> measured,
    Verdict verdict,
    List<String> failures) {
  private static final String ROW = "%-28s %5s %6s %17s %17s %19s %17s%n";

  record Entry(Episode episode, Impact impact) {}

  boolean passed() {
    return failures.isEmpty() && verdict.isClean() && verdict.coverage().endStateCompared();
  }

  @Override
  public String toString() {
    try (Formatter out = new Formatter(Locale.ROOT)) {
      out.format(
          ROW,
          "ms, median / worst",
          "count",
          "epochs",
          "write gap",
          "slowest write",
          "reads refused",
          "heal");
      aims.forEach(aim -> addRow(out, aim));
      out.format("%n%d faults bit, and %d more missed their moment%n", entries.size(), misses);
      measured.ifPresent(traffic -> addTraffic(out, traffic));
      addVerdict(out);
      failures.forEach(failure -> out.format("FAILED: %s%n", failure));
      out.format("%s%n", passed() ? "PASSED" : "FAILED");
      return out.toString();
    }
  }

  private void addRow(Formatter out, Aim aim) {
    List<Entry> row = entries.stream().filter(entry -> entry.episode.aim().equals(aim)).toList();
    out.format(
        ROW,
        aim,
        row.size(),
        row.stream().mapToLong(entry -> entry.episode.epochsClaimed()).sum(),
        spread(row, entry -> entry.impact.writeGap()),
        spread(row, entry -> entry.impact.slowestWrite()),
        "%,d of %,d"
            .formatted(
                row.stream().mapToLong(entry -> entry.impact.readsRefused()).sum(),
                row.stream().mapToLong(entry -> entry.impact.reads()).sum()),
        spread(row, entry -> entry.episode.timeToHeal()));
  }

  private static String spread(List<Entry> row, Function<Entry, Duration> figure) {
    long[] millis = row.stream().map(figure).mapToLong(Duration::toMillis).sorted().toArray();
    return millis.length == 0
        ? "-"
        : "%,d / %,d".formatted(millis[millis.length / 2], millis[millis.length - 1]);
  }

  private static void addTraffic(Formatter out, Measurements traffic) {
    out.format(
        "%,d listings for %,d s: %,.0f updates/s, %,.0f reads/s, %,d merges%n",
        traffic.plan().listings(),
        traffic.elapsed().toSeconds(),
        traffic.updatesPerSecond(),
        traffic.readsPerSecond(),
        traffic.status().merges());
    out.format(
        "slow exports: %d finished, %d resumes, %d expired or were refused%n",
        traffic.exports().finished(), traffic.exports().resumes(), traffic.exports().failed());
  }

  private void addVerdict(Formatter out) {
    Verdict.Coverage checked = verdict.coverage();
    out.format(
        "checked %,d batches and %,d reads; the oracle answered %,d gets, %,d searches, %,d exports%n",
        checked.batches(), checked.reads(), checked.gets(), checked.searches(), checked.exports());
    out.format("end state: %s%n", checked.endStateCompared() ? "exact" : "NOT SHOWN TO BE EXACT");
    out.format("violations: %s%n", verdict.isClean() ? "none" : verdict.violationCounts());
    verdict.violations().forEach(violation -> out.format("  %s%n", violation));
  }
}
