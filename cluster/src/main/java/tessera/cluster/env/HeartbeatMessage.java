package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Roster;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.space.NodeRoom;

/** Who is alive and in which epoch, how fresh a node is, and which snapshots are in use. */
public sealed interface HeartbeatMessage extends Message {
  /** A child's heartbeat to its parent; or, without a report, a look at a possible parent. */
  record Probe(long id, @Nullable SubtreeReport report) implements HeartbeatMessage {}

  /**
   * The state of a child and of all below it.
   *
   * @param oldestUsed the oldest position that any of them has needed since the last report
   * @param read the snapshots that they have read since then, if any
   * @param silence true if one of them has fallen silent since then, with reads that may go unheard
   * @param held the offers that the child holds
   * @param settled the offers for which nobody in its subtree need be waited for
   * @param diskBytes from a child of the primary: what its store takes and could still take
   * @param logBytes with that: what its log files take
   * @param slow true if the child is so much slower than its peers that no write should wait for it
   * @param leastRoom that of the serving node with the smallest disk, once the formats allow it
   */
  record SubtreeReport(
      @Nullable LogPosition oldestUsed,
      @Nullable List<Long> read,
      @Nullable Boolean silence,
      List<Blob> held,
      List<Blob> settled,
      @Nullable Long diskBytes,
      @Nullable Long logBytes,
      @Nullable Boolean slow,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NodeRoom leastRoom) {
    public static final SubtreeReport EMPTY =
        new SubtreeReport(null, null, null, List.of(), List.of(), null, null, null, null);
  }

  /**
   * The reply to a probe.
   *
   * @param lagNanos how far the sender's own snapshot is behind
   * @param path the names from the primary down to the sender
   * @param session the subscription that the sender has for the prober, or 0
   * @param room whether it would take the prober as a child
   * @param retainedAfter a child that is behind this must be copied
   * @param offers merge outputs to copy ahead
   * @param primarysProof in a partition, where {@code proof} is only the builder's
   */
  @JsonTypeName("Pulse")
  record ProbeReply(
      long id,
      @JsonProperty("vouch") @Nullable FreshnessProof proof,
      long lagNanos,
      List<String> path,
      Roster roster,
      long session,
      boolean room,
      LogPosition retainedAfter,
      List<Blob> offers,
      @JsonProperty("standing") ParentStatus parentStatus,
      SnapshotPins pins,
      @Nullable FreshnessProof primarysProof,
      @Nullable Outlook outlook)
      implements HeartbeatMessage {}

  /**
   * What the rest of the cluster does with old snapshots.
   *
   * @param closingBefore the states before this one are about to be reclaimed
   * @param read the snapshots that some node has just read
   */
  record SnapshotPins(LogPosition closingBefore, List<Long> read) {}

  /**
   * How good a parent a node would be, and the primary's word on which zones are far.
   *
   * @param awaitsLargeRecord whether it is in a far zone, into which such a record is crossing
   * @param refusals the writes that it has refused because its standbys lack the room, if any
   */
  record ParentStatus(
      Condition condition,
      int children,
      List<String> farZones,
      @Nullable Boolean awaitsLargeRecord,
      @Nullable Long refusals) {}

  /** Whether a node can take on more work, from the worst to the best. */
  enum Condition {
    /** It is stopping, or has left the rotation because it is doing worse than the others. */
    WITHDRAWN,
    /** It is cold, behind or busy. */
    STRAINED,
    FIT
  }

  /**
   * The token names every write that was acknowledged more than this long ago.
   *
   * @param ofCopies set by a follower's leader, which speaks only of what it has copied
   */
  record FreshnessProof(
      Token token,
      long ageNanos,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean ofCopies) {
    public FreshnessProof(Token token, long ageNanos) {
      this(token, ageNanos, null);
    }

    public FreshnessProof olderBy(long nanos) {
      return new FreshnessProof(token, ageNanos + nanos, ofCopies);
    }
  }

  /**
   * A builder's heartbeat to the primary.
   *
   * @param epoch the builder's own
   * @param read the snapshots that its group has just read
   */
  record AskVouch(long id, Epoch epoch, LeasedSeqs leased, List<Long> read)
      implements HeartbeatMessage {}

  /** The reply, which speaks for all the groups. */
  record Vouch(long id, @Nullable FreshnessProof proof, LeasedSeqs leased, List<Long> read)
      implements HeartbeatMessage {}

  /**
   * The oldest snapshots that one group needs, or that any does.
   *
   * @param used within a lease
   * @param kept that, or one in which a read may have begun that has not been reported
   * @param horizon what a primary has let the groups reclaim up to
   */
  record LeasedSeqs(long used, long kept, long horizon) {}

  /** The primary asks a standby whether it is still in the primary's epoch. */
  record Confirm(long id) implements HeartbeatMessage {}

  record Confirmed(long id) implements HeartbeatMessage {}

  /** Asks a parent for a token that names every write acknowledged before now. */
  record AskLatest(long id) implements HeartbeatMessage {}

  /**
   * The answer.
   *
   * @param committed the end of the primary's committed log
   * @param round with partitions, the last in that log
   */
  record Latest(long id, Token token, LogPosition committed, @Nullable Long round)
      implements HeartbeatMessage {
    public Latest inAnswerTo(AskLatest ask) {
      return new Latest(ask.id(), token, committed, round);
    }
  }

  /** Tells a sender that its epoch is over. The envelope says the rest. */
  record Outdated() implements HeartbeatMessage {}
}
