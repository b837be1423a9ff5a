package tessera.store.round;

import org.jspecify.annotations.Nullable;
import tessera.store.id.Epoch;

/**
 * How far the rounds in a log go.
 *
 * @param epoch of the primary that logged that round
 * @param seq the last of that round, or the first of a cluster that was founded after it
 * @param prepared in a partition, the attempt at the next round that it has prepared
 */
public record RoundsEnd(long round, Epoch epoch, long seq, @Nullable Attempt prepared) {
  public static RoundsEnd of(Round last) {
    return new RoundsEnd(last.number(), last.epoch(), last.lastSeq(), null);
  }

  /** Whether the log has given up a piece. Its rounds are then no primary's any more. */
  public boolean isSalvaged() {
    return round > 0 && Epoch.NONE.equals(epoch);
  }

  boolean isOf(Epoch primary) {
    return epoch.equals(primary);
  }
}
