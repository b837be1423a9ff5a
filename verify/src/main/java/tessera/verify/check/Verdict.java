package tessera.verify.check;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What a check found.
 *
 * @param violations the first few of each kind
 * @param longestWriteGap the longest that any valid write was followed by no acknowledgement at all
 * @param longestReadGap the longest that any read was followed by no served read at all
 */
public record Verdict(
    Map<Promise, Long> violationCounts,
    List<Violation> violations,
    Coverage coverage,
    Duration longestWriteGap,
    Duration longestReadGap) {
  /**
   * How much was checked.
   *
   * @param reads whose snapshot or refusal was checked: all of them
   * @param gets those compared with the oracle, as with {@code searches} and {@code exports}
   * @param endStateCompared whether a whole export of everything was compared at the last seq
   */
  public record Coverage(
      long batches,
      long reads,
      long gets,
      long searches,
      long exports,
      long exportedListings,
      boolean endStateCompared) {}

  public boolean isClean() {
    return violations.isEmpty();
  }
}
