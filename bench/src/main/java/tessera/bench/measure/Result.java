package tessera.bench.measure;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one run measured.
 *
 * @param figures by name, in the order to show them
 * @param checked how many answers were compared with the oracle's or another engine's
 * @param checkedInPart of those, how many were compared without their facets and whole totals
 * @param faults how those that differ do
 * @param digests by search, a hash of its answer before any update
 */
public record Result(
    long seed,
    Map<String, Double> figures,
    List<Moment> timeline,
    int checked,
    int checkedInPart,
    List<String> faults,
    Map<String, Long> digests,
    Inspection inspection) {
  /**
   * What was seen while the traffic ran.
   *
   * @param answers how many had their hits checked
   * @param incidentsCsv the gaps in the acknowledgements, and the failures of each second
   */
  public record Inspection(long answers, String incidentsCsv) {}

  /** This, with its answers compared to those of another engine that had the same catalogue. */
  public Result checkedAgainst(Result other) {
    if (other.seed != seed) {
      return this;
    }
    Stream<String> differences =
        digests.entrySet().stream()
            .filter(digest -> !digest.getValue().equals(other.digests.get(digest.getKey())))
            .map(digest -> digest.getKey() + ": the engines' answers differ");
    List<String> all = Stream.concat(faults.stream(), differences).toList();
    return new Result(
        seed, figures, timeline, checked + digests.size(), checkedInPart, all, digests, inspection);
  }
}
