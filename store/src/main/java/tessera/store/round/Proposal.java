package tessera.store.round;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.BatchShare;

/**
 * Asks a builder to judge batches in order, on top of the round before this one.
 *
 * @param prepares whether it must also commit what they would do, before it votes
 * @param copy in a follower, what it is to prepare in place of batches
 */
public record Proposal(
    Attempt attempt,
    long round,
    boolean prepares,
    List<Entry> entries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CopyGoal copy) {
  public Proposal(Attempt attempt, long round, boolean prepares, List<Entry> entries) {
    this(attempt, round, prepares, entries, null);
  }

  /**
   * One batch's lines for the partition.
   *
   * @param batchId names the same lines in every attempt of one epoch
   * @param lines null if the builder has been sent them before. If it lacks them, it drops the
   *     proposal.
   * @param supposedRefused if so it is judged, but later batches do not see it and it is not
   *     applied
   */
  public record Entry(long batchId, @Nullable BatchShare lines, boolean supposedRefused) {}
}
