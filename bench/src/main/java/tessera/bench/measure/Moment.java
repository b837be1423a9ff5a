package tessera.bench.measure;

import java.util.List;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.load.Timings.Recent;

/**
 * A run's counters at one time, and its times since the moment before.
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
    Recent ackTimes,
    Recent searchTimes,
    List<Recent> searchTimesByReplica,
    double worstSearchableMillis,
    double driverCpuSeconds,
    List<Stats> servers) {
  public Stats primary() {
    return servers.getFirst();
  }
}
