package tessera.store.follow;

import java.util.List;
import tessera.store.id.Ownership;
import tessera.store.id.Succession.Rival;

/**
 * One cluster's side of a promotion without the source, in the group that orders writes. A call may
 * come to nothing, so it is repeated until the committed lineage shows its effect.
 */
public interface ForcedPromotion {
  /** On a follower: takes the writes over from its last round on, in a history with this id. */
  void take(long historyId, List<Rival> others);

  /** Takes no writes ever again, if that owner {@linkplain Ownership#displaces displaces} it. */
  void yieldTo(Ownership winner);

  /** On an owner: this rival takes no more writes. */
  void dropRival(long clusterId);
}
