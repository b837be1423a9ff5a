package tessera.store.round;

import org.jspecify.annotations.Nullable;

/**
 * Names the one batch with a filter that builders should go on preparing between rounds. With more
 * than one, each could hold in some partition what the other waits for.
 *
 * @param asOf it says nothing of batches that were proposed after this
 */
public record KeptBatch(Attempt asOf, @Nullable Long batchId) {
  /** Whether a batch that was last proposed in this attempt is wanted no more. */
  public boolean drops(Attempt lastProposed, long id) {
    boolean isKept = batchId != null && batchId == id && lastProposed.epoch().equals(asOf.epoch());
    return !isKept && !lastProposed.isAfter(asOf);
  }
}
