package tessera.bench.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.load.Timings.Recent;

/**
 * A run's counters at one time, and its times since the moment before.
 *
 * @param seconds since the end of the warm-up
 * @param worstSearchableMillis among the probes found since the moment before
 * @param servers the primary, then the replicas
 * @param ofPartitions the partitions' segments together, if there are several
 * @param minute the times of a minute that ends here, if one does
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
    List<Stats> servers,
    @Nullable Stats ofPartitions,
    @Nullable Minute minute) {

  /** {@code searchableP99Millis} is that of the worst replica. */
  public record Minute(Recent ackTimes, Recent searchTimes, double searchableP99Millis) {}

  /** Speaks for the segments of the whole catalogue. */
  public Stats index() {
    return ofPartitions == null ? primary() : ofPartitions;
  }

  public Stats primary() {
    return servers.getFirst();
  }
}
