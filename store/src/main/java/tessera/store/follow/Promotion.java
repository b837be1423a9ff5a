package tessera.store.follow;

import java.time.Duration;
import java.util.Optional;
import tessera.store.id.Lineage;

/**
 * One cluster's side of a planned promotion, in the group that orders writes. The follower's
 * primary sends its {@link #ask} every so often, and the owner's answers with its committed
 * lineage. Both may be lost, late or repeated.
 */
public interface Promotion {
  /** A follower that is further behind could not drain while the owner holds its writes. */
  Duration MOST_BEHIND = Duration.ofSeconds(1);

  /**
   * What a follower says.
   *
   * @param follower its cluster id
   * @param copied the lineage that all its groups have committed. If that is a fence for it, this
   *     says that it is ready, and otherwise that it wants one.
   */
  record Ask(long follower, int partitions, Lineage copied) {}

  /**
   * On a follower: what it has to say, if anything. {@code isWanted} says that an operator waits,
   * and that the owner has vouched within {@link #MOST_BEHIND}.
   */
  Optional<Ask> ask(boolean isWanted);

  /** On the owner. */
  void onAsk(Ask ask);

  /**
   * On the old owner: its release, once no forced recovery of a partitioned cluster can lose that.
   */
  Optional<Lineage> release();

  /** On a follower: takes over, if this is the release of the fence that it holds. */
  void onRelease(Lineage release);

  /** Whether it is at work, and has logged no change of role that is not yet committed. */
  boolean isSettled();

  ForcedPromotion forced();

  /** Whether it refuses writes for a promotion, so that they had better wait. */
  boolean holdsWrites();
}
