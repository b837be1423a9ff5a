package tessera.bench.faults;

import java.time.Duration;
import java.util.List;
import tessera.verify.history.Call;
import tessera.verify.history.History;

/**
 * A fault that has been played, on the driver's clock.
 *
 * @param repairedNanos when the process was started or resumed, the link repaired or the room made
 */
record Episode(
    Aim aim,
    List<String> victims,
    long epochsClaimed,
    long struckNanos,
    long repairedNanos,
    long healedNanos) {
  private static final Duration LEAD_IN = Duration.ofMillis(500);

  Duration timeToHeal() {
    return Duration.ofNanos(healedNanos - repairedNanos);
  }

  boolean overlaps(Call call) {
    return call.receivedNanos() >= struckNanos && covers(call.sentNanos());
  }

  /** What was sent much before the strike is still waiting because of an earlier fault. */
  boolean covers(long sentNanos) {
    return sentNanos >= struckNanos - LEAD_IN.toNanos() && sentNanos <= healedNanos;
  }

  boolean spared(Call call) {
    return !victims.contains(call.node());
  }

  long writesRefusedWithin(Duration time, History history) {
    return history.writes().stream()
        .filter(write -> overlaps(write.call()) && !write.answer().isOk())
        .filter(write -> write.call().receivedNanos() - write.call().sentNanos() < time.toNanos())
        .count();
  }

  long readsFailedBy(String node, History history) {
    return history.reads().stream()
        .filter(read -> overlaps(read.call()) && read.call().node().equals(node))
        .filter(read -> !read.answer().isServed())
        .count();
  }
}
