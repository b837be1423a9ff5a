package tessera.bench.soak;

import java.util.Formatter;
import java.util.Locale;
import java.util.SortedMap;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.bench.traffic.Measurements;
import tessera.bench.traffic.StatusWatch;
import tessera.verify.check.Verdict;

/** What a run achieved, beside what its check found. */
public record Report(Measurements measured, SortedMap<String, Long> refusals, Verdict verdict) {
  /** A run whose end state was not compared has not shown that it lost nothing. */
  public boolean passed() {
    return verdict.isClean() && verdict.coverage().endStateCompared();
  }

  @Override
  public String toString() {
    try (Formatter out = new Formatter(Locale.ROOT)) {
      addRates(out);
      out.format("%n%-36s %9s %9s %9s %9s%n", "ms from the due time", "p50", "p99", "p99.9", "max");
      addRow(out, "acknowledgement", measured.acknowledgements());
      addRows(out, "served read", measured.reads());
      addRows(out, "searchable", measured.searchable());
      addRow(out, "the driver's own lateness", measured.driverLateness());
      addVerdict(out);
      return out.toString();
    }
  }

  private void addRates(Formatter out) {
    StatusWatch status = measured.status();
    out.format(
        "%,d listings, %.0f s%n", measured.plan().listings(), measured.elapsed().toMillis() / 1e3);
    out.format(
        "updates    %,.0f/s acknowledged, of %,d/s offered%n",
        measured.updatesPerSecond(), measured.plan().updatesPerSecond());
    out.format(
        "reads      %,.0f/s served, of %,d/s offered%n",
        measured.readsPerSecond(), measured.plan().readsPerSecond());
    out.format(
        "exports    %d finished, %d resumes, %d failed%n",
        measured.exports().finished(), measured.exports().resumes(), measured.exports().failed());
    out.format("merges     %,.0f a minute%n", measured.mergesPerMinute());
    out.format(
        "peaks      %d segments, %,d MiB on disk, %,d MiB pinned, %,d ms lag, epoch %d%n",
        status.peak("segments"),
        status.peak("disk_bytes") >> 20,
        status.peak("pinned_bytes") >> 20,
        status.peak("lag_ms"),
        status.peak("epoch"));
    out.format("refusals   %s%n", refusals.isEmpty() ? "none" : refusals);
  }

  private static void addRows(Formatter out, String name, Breakdown latencies) {
    addRow(out, name, latencies.all());
    latencies
        .worst()
        .ifPresent(worst -> addRow(out, "  worst node, " + worst.getKey(), worst.getValue()));
  }

  private static void addRow(Formatter out, String name, Timings timings) {
    out.format("%-36s", name);
    for (double percentile : new double[] {50, 99, 99.9, 100}) {
      out.format(" %,9.1f", timings.millisAt(percentile));
    }
    out.format("%n");
  }

  private void addVerdict(Formatter out) {
    Verdict.Coverage checked = verdict.coverage();
    out.format(
        "%nlongest gap: writes %,d ms, reads %,d ms%n",
        verdict.longestWriteGap().toMillis(), verdict.longestReadGap().toMillis());
    out.format(
        "checked: %,d batches, and the snapshot or refusal of all %,d reads%n",
        checked.batches(), checked.reads());
    out.format(
        "compared with the oracle: %,d gets, %,d searches, %,d export responses of %,d listings%n",
        checked.gets(), checked.searches(), checked.exports(), checked.exportedListings());
    out.format("end state: %s%n", checked.endStateCompared() ? "exact" : "NOT SHOWN TO BE EXACT");
    out.format("violations: %s%n", verdict.isClean() ? "none" : verdict.violationCounts());
    verdict.violations().forEach(violation -> out.format("  %s%n", violation));
  }
}
