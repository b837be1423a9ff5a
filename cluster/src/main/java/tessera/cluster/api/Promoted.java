package tessera.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that takes the writes.
 *
 * @param timeline how many promotions its history has had
 * @param loss only if the last of them was forced
 */
public record Promoted(long timeline, long historyId, @Nullable Loss loss) {
  /**
   * What a forced promotion may have given up.
   *
   * @param sharedSeq the last of the source's seqs that it has
   * @param behindMillis it has all that the source acknowledged up to so long before it took over.
   *     Only a node that saw that happen knows it.
   * @param rivalIds the source and its other followers, until each has said that it takes no more
   *     writes, or is gone
   */
  public record Loss(long sharedSeq, @Nullable Long behindMillis, List<Long> rivalIds) {
    public boolean isSourceDeposed() {
      return rivalIds.isEmpty();
    }
  }
}
