package tessera.cluster.env;

import org.jspecify.annotations.Nullable;

/**
 * How long a node lately takes over the steps that every write needs. All nodes take the same
 * steps, whatever their role and load, so their paces can be compared.
 *
 * @param turnNanos how long work that is due waits for the loop
 * @param syncNanos a sync, less its turns, unless too few have been timed
 * @param linkNanos a round trip to the nearest peer, less its turns
 */
public record Pace(long turnNanos, @Nullable Long syncNanos, long linkNanos) {
  /** A write waits for more turns than this, but a node that is merely busy has late ones too. */
  private static final int TURNS = 3;

  public long turnsNanos() {
    return TURNS * turnNanos;
  }

  /** Without the link. A sync that has not been timed is taken to be like the other node's. */
  public long machineNanosBeside(Pace other) {
    return turnsNanos() + syncNanosOr(other.syncNanosOr(0));
  }

  public long syncNanosOr(long untimedNanos) {
    return syncNanos == null ? untimedNanos : syncNanos;
  }

  public long machineNanos() {
    return machineNanosBeside(this);
  }

  @Override
  public String toString() {
    return "%d ms for a turn, %d for a sync and %d for a round trip"
        .formatted(turnNanos / 1_000_000, syncNanosOr(0) / 1_000_000, linkNanos / 1_000_000);
  }
}
