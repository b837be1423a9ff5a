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
    long exported,
    Times ackTimes,
    Times searchTimes,
    double worstSearchableMillis,
    double driverCpuSeconds,
    List<Stats> servers) {
  /** Of the answers since the moment before. The times are of those served, or NaN if none was. */
  public record Times(long refused, double p50Millis, double p99Millis, double maxMillis) {}

  public Stats primary() {
    return servers.getFirst();
  }
}
