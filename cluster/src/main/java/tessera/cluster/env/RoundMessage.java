package tessera.cluster.env;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Epoch;
import tessera.store.round.Attempt;
import tessera.store.round.KeptBatch;
import tessera.store.round.LinesAhead;
import tessera.store.round.PartitionReport;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.RoundHistory;
import tessera.store.round.SharedState;
import tessera.store.round.Vote;

/**
 * What the primary and the partitions' builders say about rounds, and about a new cluster's first
 * state. Only a leader heeds it.
 */
public sealed interface RoundMessage extends Message {
  /**
   * Rounds that the primary has committed, in order.
   *
   * @param builderEpoch the one epoch of the partition in which they may be taken
   */
  record Deliver(List<Round> rounds, Epoch builderEpoch) implements RoundMessage {}

  record SendAhead(List<LinesAhead> lines) implements RoundMessage {}

  record Propose(Proposal proposal) implements RoundMessage {}

  record Voted(Vote vote) implements RoundMessage {}

  /**
   * The primary's heartbeat to a builder.
   *
   * @param inOrder whether it travels behind the rounds and proposals that were sent before it
   * @param awaited an attempt whose vote the primary lacks. If that has been cast, it is sent
   *     again.
   */
  record AskProgress(long id, boolean inOrder, @Nullable Attempt awaited, @Nullable KeptBatch kept)
      implements RoundMessage {}

  record Progress(long id, PartitionReport report, boolean canCommit) implements RoundMessage {}

  record AskStanding(long id) implements RoundMessage {}

  /** What a builder's group has committed. */
  record Standing(long id, RoundHistory rounds, SharedState state) implements RoundMessage {}

  /** The cluster's first state, which the primary has committed. */
  record Align(SharedState first) implements RoundMessage {}
}
