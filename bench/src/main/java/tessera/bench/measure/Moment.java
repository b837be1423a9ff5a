package tessera.bench.measure;

import java.util.List;
import tessera.bench.engine.Engine.Stats;

/**
 * A run's counters at one time.
 *
 * @param seconds since the end of the warm-up
 * @param worstSearchableMillis among the probes found since the moment before
 * @param servers the primary, then the replicas
 */
public record Moment(
    double seconds,
    long updates,
    long searches,
    double worstSearchableMillis,
    double driverCpuSeconds,
    List<Stats> servers) {
  public Stats primary() {
    return servers.getFirst();
  }
}
