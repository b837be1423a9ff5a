package tessera.bench.traffic;

import java.time.Duration;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;

/**
 * What traffic achieved.
 *
 * @param elapsed until the last write was acknowledged, so that a backlog lowers the rate
 * @param acknowledgements one time for each batch
 * @param reads one time for each search or get that was served
 * @param searchable one time for each probe on each replica
 * @param driverLateness how late the driver began each read, which the other times include
 */
public record Measurements(
    Plan plan,
    Duration elapsed,
    Timings acknowledgements,
    Breakdown reads,
    Breakdown searchable,
    Timings driverLateness,
    SlowExports exports,
    StatusWatch status) {
  public double updatesPerSecond() {
    return perSecond(acknowledgements.served() * plan.batchLines());
  }

  public double readsPerSecond() {
    return perSecond(reads.all().served());
  }

  public double mergesPerMinute() {
    return 60 * perSecond(status.merges());
  }

  private double perSecond(long count) {
    return 1e9 * (double) count / (double) elapsed.toNanos();
  }
}
