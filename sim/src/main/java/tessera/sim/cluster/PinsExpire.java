package tessera.sim.cluster;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Member;
import tessera.store.Store;
import tessera.store.id.LogPosition;

/**
 * Disk is bounded: whatever its readers and replicas do, a primary that has run for the age limit
 * has reclaimed every snapshot that was already superseded when that time began.
 */
final class PinsExpire implements Invariant {
  private static final Duration SLACK = Duration.ofSeconds(1);

  /** A longer time without a task means that the primary stood still. */
  private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

  private final Cluster cluster;

  private @Nullable Member watched;
  private Duration maxAge = Duration.ZERO;
  private long sinceNanos;
  private long seenNanos;
  private long newestSeqThen;

  /** Once the limit has passed: the record by which the reclaim must have been logged. */
  private @Nullable LogPosition due;

  PinsExpire(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void afterTask(Machine machine) {
    Member primary = cluster.groupOf(machine).roster().primary().orElse(null);
    if (primary == null || !machine.is(primary)) {
      return;
    }
    Store store = machine.store();
    long nowNanos = cluster.world().nanos();
    if (!primary.equals(watched)
        || nowNanos - seenNanos > STALL_NANOS
        || !maxAgeOf(store).equals(maxAge)
        || machine.disk().isFilled()
        || machine.lagNanosAsPrimary().isEmpty()
        || !store.log().committed().epoch().equals(store.identity().promised())) {
      watch(primary, store);
    } else if (due == null && nowNanos - sinceNanos > maxAge.plus(SLACK).toNanos()) {
      due = store.log().last().position();
    } else if (due != null && !due.isAfter(store.log().committed().position())) {
      if (store.stats().oldestSnapshot() < newestSeqThen) {
        throw cluster.stuck(
            "%s keeps snapshot %d past the age limit"
                .formatted(machine, store.stats().oldestSnapshot()));
      }
      watch(primary, store);
    }
    seenNanos = nowNanos;
  }

  private static Duration maxAgeOf(Store store) {
    return store.config().map(config -> config.limits().maxPinAge()).orElse(Duration.ZERO);
  }

  private void watch(Member primary, Store store) {
    watched = primary;
    maxAge = maxAgeOf(store);
    sinceNanos = cluster.world().nanos();
    newestSeqThen = store.snapshots().newestSeq();
    due = null;
  }
}
