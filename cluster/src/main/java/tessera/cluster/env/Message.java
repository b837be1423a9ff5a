package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Role;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.listing.OnInvalid;
import tessera.store.blob.MergeDelta;
import tessera.store.checkpoint.Image;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.SizeLimits;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.LogReach;
import tessera.store.part.Blob;
import tessera.store.round.Attempt;
import tessera.store.round.KeptBatch;
import tessera.store.round.LinesAhead;
import tessera.store.round.PartitionReport;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundsEnd;
import tessera.store.round.SharedState;
import tessera.store.round.Vote;
import tessera.store.write.WriteOutcome;

/**
 * All that nodes say to each other. An {@code id} or {@code session} is chosen by the node that
 * asks, never reused, and echoed in the reply.
 */
public sealed interface Message {
  /** Each has its own connection, so that small urgent messages never wait behind large ones. */
  enum Channel {
    CONTROL,
    LOG,
    WRITES,
    BULK,
    /** Large pings, which would hold up all behind them on a link that loses large packets. */
    PINGS
  }

  default Channel channel() {
    return switch (this) {
      case Append _ -> Channel.LOG;
      case Forward _, Reconfigure _, Settle _, Relay _ -> Channel.WRITES;
      case Deliver _, Propose _, SendAhead _, Standing _, Align _ -> Channel.WRITES;
      case AskProgress ask when ask.inOrder -> Channel.WRITES;
      case Chunk _, BackupBytes _ -> Channel.BULK;
      case Ping ping when ping.isLarge() -> Channel.PINGS;
      case Via(Network.Envelope passed) -> passed.message().channel();
      default -> Channel.CONTROL;
    };
  }

  /** Whether a node heeds it from another group too. Nothing about a group's own log may. */
  default boolean crossesGroups() {
    return switch (this) {
      case AskLeader _, LeaderReply _, AskMembers _, Members _ -> true;
      case Via _, Ping _, Pong _ -> true;
      case AskSurvey _, AskHandOver _, AskRemoval _, GroupAnswer _ -> true;
      case Forward _, Settle _, Reconfigure _, Relay _ -> true;
      case Wanted _, AskWanted _, Forwarded _, Bounced _, Working _ -> true;
      case Deliver _, Propose _, SendAhead _, AskProgress _, Voted _, Progress _ -> true;
      case AskAgreement _, Agreement _, AskNodeReport _, NodeReport _ -> true;
      case AskStanding _, Standing _, Align _ -> true;
      case AskVouch _, Vouch _, AskLatest _, Latest _ -> true;
      case HoldBackup _, HoldingBackup _, HeldBackup _ -> true;
      case AskBackup _, BackupBytes _, EndBackup _ -> true;
      default -> false;
    };
  }

  // Failed links.

  /** Its receiver sends the envelope on as it is, straight to the node that it is for. */
  record Via(Network.Envelope passed) implements Message {}

  /** Tries a link, or the detour {@code via} another node. */
  record Ping(long id, @Nullable Member via, byte[] padding) implements Message {
    boolean isLarge() {
      return padding.length > 0;
    }
  }

  record Pong(long id, @Nullable Member via, boolean large) implements Message {}

  // The directory of groups.

  /** Any node of any group answers at once. Both envelopes name their senders' leaders. */
  record AskLeader() implements Message {}

  record LeaderReply() implements Message {}

  /** From a node that has not been able to read the registry since it started. */
  record AskMembers() implements Message {}

  record Members(List<Member> ofAllGroups) implements Message {}

  // Heartbeats.

  /** A child's heartbeat to its parent; or, without a report, a look at a possible parent. */
  record Probe(long id, @Nullable SubtreeReport report) implements Message {}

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
   */
  record SubtreeReport(
      @Nullable LogPosition oldestUsed,
      @Nullable List<Long> read,
      @Nullable Boolean silence,
      List<Blob> held,
      List<Blob> settled,
      @Nullable Long diskBytes,
      @Nullable Long logBytes) {
    public static final SubtreeReport EMPTY =
        new SubtreeReport(null, null, null, List.of(), List.of(), null, null);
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
      @Nullable FreshnessProof primarysProof)
      implements Message {}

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
   */
  record ParentStatus(
      Condition condition,
      int children,
      List<String> farZones,
      @Nullable Boolean awaitsLargeRecord) {}

  /** Whether a node can take on more work, from the worst to the best. */
  enum Condition {
    /** It is stopping, or has left the rotation because it is doing worse than the others. */
    WITHDRAWN,
    /** It is cold, behind or busy. */
    STRAINED,
    FIT
  }

  /**
   * A node's condition.
   *
   * @param unready why it is not ready for shoppers, if so
   * @param hardship what keeps it from doing its role's work, if anything does
   * @param remark what else an operator should know, though the node works
   */
  record Health(
      Condition condition,
      @Nullable String unready,
      @Nullable String hardship,
      @Nullable String remark) {}

  /** The token names every write that was acknowledged more than this long ago. */
  record FreshnessProof(Token token, long ageNanos) {
    public FreshnessProof olderBy(long nanos) {
      return new FreshnessProof(token, ageNanos + nanos);
    }
  }

  /**
   * A builder's heartbeat to the primary.
   *
   * @param epoch the builder's own
   * @param read the snapshots that its group has just read
   */
  record AskVouch(long id, Epoch epoch, LeasedSeqs leased, List<Long> read) implements Message {}

  /** The reply, which speaks for all the groups. */
  record Vouch(long id, @Nullable FreshnessProof proof, LeasedSeqs leased, List<Long> read)
      implements Message {}

  /**
   * The oldest snapshots that one group needs, or that any does.
   *
   * @param used within a lease
   * @param kept that, or one in which a read may have begun that has not been reported
   * @param horizon what a primary has let the groups reclaim up to
   */
  record LeasedSeqs(long used, long kept, long horizon) {}

  /** The primary asks a standby whether it is still in the primary's epoch. */
  record Confirm(long id) implements Message {}

  record Confirmed(long id) implements Message {}

  /** Asks a parent for a token that names every write acknowledged before now. */
  record AskLatest(long id) implements Message {}

  /**
   * The answer.
   *
   * @param committed the end of the primary's committed log
   * @param round with partitions, the last in that log
   */
  record Latest(long id, Token token, LogPosition committed, @Nullable Long round)
      implements Message {
    public Latest inAnswerTo(AskLatest ask) {
      return new Latest(ask.id(), token, committed, round);
    }
  }

  /** Tells a sender that its epoch is over. The envelope says the rest. */
  record Outdated() implements Message {}

  // The log.

  /**
   * Subscribes to the records after one. Only a candidate asks for the uncommitted {@code tail}.
   * With {@code anyOrder}, the child puts appends back in order.
   *
   * @param inPieces always true. A parent of 0.5.0 requires it.
   * @param lastWrite one after that record, if a takeover may have lost it
   */
  record Follow(
      long session,
      LogId after,
      boolean tail,
      boolean anyOrder,
      boolean inPieces,
      @Nullable LogId lastWrite)
      implements Message {}

  /** Ends a subscription from the parent's side. */
  record Decline(long session, Reason reason) implements Message {
    public enum Reason {
      /** The parent no longer has the next record. */
      RECLAIMED,
      /** The child's committed record is not in the parent's log. */
      DIVERGED,
      /** That record is, but a takeover in doubt has passed over the child's last write. */
      PASSED_OVER
    }
  }

  /** Ends a subscription from the child's side. */
  record Leave(long session) implements Message {}

  /**
   * The next records or a piece of the next, if any, and the commit point. A {@code standby} must
   * sync them.
   */
  record Append(
      long session,
      LogPosition after,
      List<byte[]> records,
      @Nullable RecordPiece piece,
      LogPosition committed,
      boolean standby)
      implements Message {
    public long dataBytes() {
      return records.stream().mapToLong(record -> record.length).sum()
          + (piece == null ? 0 : piece.bytes.length);
    }

    public boolean carriesData() {
      return dataBytes() > 0;
    }
  }

  /** The bytes at an offset of a record that is {@code recordBytes} long. */
  record RecordPiece(LogId record, int recordBytes, int offset, byte[] bytes) {
    public boolean isWellFormed() {
      return offset >= 0
          && offset <= recordBytes - bytes.length
          && recordBytes < SizeLimits.FRAME_BYTES;
    }
  }

  /**
   * The child's log equals its parent's up to {@code matched}, and is synced up to {@code durable}.
   *
   * @param nextBytes how much it has of the next record, if that is coming in pieces
   */
  record Ack(long session, LogPosition matched, LogPosition durable, @Nullable Integer nextBytes)
      implements Message {}

  // Files.

  /** Asks for the whole chunk, unless {@code byDelta} is true. */
  record AskChunk(Blob blob, long offset, @JsonProperty("byRecipe") boolean byDelta)
      implements Message {}

  /**
   * With a delta, the bytes are its literals. Without, there are none if the sender does not hold
   * the blob.
   */
  record Chunk(
      Blob blob, long offset, byte[] bytes, @JsonProperty("recipe") @Nullable MergeDelta delta)
      implements Message {}

  @JsonTypeName("AskListing")
  record AskFileList(long id, int percentBack) implements Message {}

  /**
   * A node's large files.
   *
   * @param replayBytes the log and the files that have come since, if they are of an older snapshot
   */
  @JsonTypeName("Listing")
  record FileList(long id, List<Blob> blobs, Formats formats, @Nullable Long replayBytes)
      implements Message {}

  /** Of the snapshot that lies so far from the newest to the oldest. */
  record AskImage(long id, int percentBack) implements Message {}

  @JsonTypeName("Imaged")
  record ImageReply(long id, Image image, Formats formats) implements Message {}

  /** A client's read of a backup that the receiver holds. */
  record AskBackup(long id, long backup, String file, long offset, int length, boolean digest)
      implements Message {}

  record BackupBytes(long id, byte[] bytes, Refusal.@Nullable Code refusal, String detail)
      implements Message {}

  record EndBackup(long backup) implements Message {}

  /**
   * Asks a node to hold its group's image: a partition's of this round, or else the newest.
   *
   * @param wholeLog set for the image of all that the node has
   */
  record HoldBackup(long id, long round, @Nullable Boolean wholeLog) implements Message {}

  /** The receiver of that is at work on it. */
  record HoldingBackup(long id) implements Message {}

  /** It holds the image, or says why not. */
  record HeldBackup(long id, BackupService.@Nullable Started held, String refusal)
      implements Message {}

  // The cluster's status.

  /** Asks after a node and all below it, but for the subtrees of those that were {@code asked}. */
  @JsonTypeName("Count")
  record AskStatus(long id, List<String> asked, long patienceNanos) implements Message {}

  @JsonTypeName("Counted")
  record StatusReply(long id, List<ClusterStatus.Entry> nodes) implements Message {}

  // An operator's requests about the receiver's group, from a node of another.

  record AskSurvey(long id) implements Message {}

  /** It ends only this epoch, however late it arrives. */
  record AskHandOver(long id, @Nullable String successor, Epoch epoch) implements Message {}

  record AskRemoval(long id, String name) implements Message {}

  /**
   * Whether the sender's group may go on from its log.
   *
   * @param claimed a partition takes no more rounds from the primaries before this epoch
   * @param unforced set if the asker's group has evidence of its own, and gives nothing up
   */
  record AskAgreement(long id, RoundsEnd end, Epoch claimed, @Nullable Boolean unforced)
      implements Message {}

  /** A partition's node says where its log ends, and the asker judges. */
  record Agreement(long id, boolean agrees, @Nullable RoundsEnd end) implements Message {}

  /** A survey, or the name of the node that took over or was removed, or a refusal's detail. */
  record GroupAnswer(
      long id, @Nullable ClusterStatus status, Refusal.@Nullable Code refusal, String text)
      implements Message {}

  // Takeover.

  /** Asks a node what it knows, and changes nothing. */
  @JsonTypeName("Ask")
  record AskNodeReport(long id, @Nullable Boolean withRounds) implements Message {
    public AskNodeReport(long id) {
      this(id, null);
    }
  }

  /**
   * What a node knows.
   *
   * @param silentNanos for how long it has seen no sign of a working primary
   * @param coordinated whether it reaches the coordinator, and so could take over
   * @param trouble why it stands aside or is leaving, if so
   * @param reads the formats that it reads
   * @param beforeOpening where its log ends, less any records that only open a forced epoch.
   * @param underQuota whether it has met a quota
   * @param meanWaitMillis by its {@link StallMeter}
   * @param unloggedAncestor the cluster that it has come from, unless its log names that
   * @param proposedRevision that of the last roster which it has proposed in its epoch, if any
   * @param unheard the nodes to which its link has failed, and standbys that do not answer it
   * @param rounds those of its log, if they were asked for and that is sound
   * @param unusableLog its log, if no takeover can adopt that
   */
  @JsonTypeName("Opinion")
  record NodeReport(
      long id,
      Roster roster,
      LogEnd log,
      long silentNanos,
      boolean coordinated,
      boolean shortOfDisk,
      Role role,
      boolean serving,
      long lagNanos,
      @Nullable String parent,
      @Nullable String trouble,
      Formats.Range reads,
      Health health,
      LogId beforeOpening,
      @Nullable Boolean underQuota,
      long meanWaitMillis,
      @Nullable Long unloggedAncestor,
      @Nullable Long proposedRevision,
      List<String> unheard,
      @Nullable RoundHistory rounds,
      @Nullable UnusableLog unusableLog)
      implements Message {

    /** Those of the nodes that can be counted on to answer a fence. */
    public static List<Member> witnesses(Map<Member, NodeReport> nodeReports) {
      return nodeReports.entrySet().stream()
          .filter(entry -> entry.getValue().trouble == null)
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  /**
   * A log that is damaged, or is being replaced.
   *
   * @param setAside whether its node has stopped trying to repair it
   */
  record UnusableLog(LogReach reach, boolean setAside) {}

  /** A log's last record, and the position after which its records can be read. */
  record LogEnd(LogId last, LogPosition retainedAfter) {
    public static final LogEnd NONE = new LogEnd(LogId.START, LogPosition.START);

    /** Of two that end alike, the one that reaches further back can bring more nodes level. */
    public static final Comparator<LogEnd> WORST_FIRST =
        Comparator.comparing(LogEnd::last)
            .thenComparing(LogEnd::retainedAfter, Comparator.reverseOrder());
  }

  /** A candidate asks a node to ignore older epochs, and to say where its log ends. */
  record Fence(Roster claim) implements Message {}

  /** In a partition it passes on what the node has promised to the primary's group. */
  record Fenced(LogEnd log, @Nullable Epoch oldestPrimary) implements Message {}

  /** The primary wants the receiver as its direct child, to have it as a standby. */
  record Invite(Roster roster) implements Message {}

  /** Asks the primary to hand over to this standby. */
  record HandOver(Member successor) implements Message {}

  /** The primary has stopped writing, and asks the receiver to take over. */
  @JsonTypeName("Succeed")
  record TakeOver() implements Message {}

  /** The sender is about to stop, and would rather be neither primary nor standby. */
  record Leaving() implements Message {}

  // Writes.

  /** A reading of one run's elapsed clock. Only that run can tell its age. */
  record ClockReading(long incarnation, long nanos) {
    /** For a sender that has none yet. */
    public static final ClockReading NONE = new ClockReading(0, 0);
  }

  /**
   * A client's batch, on its way to the primary.
   *
   * @param wantedAt the client was seen waiting after this.
   */
  record Forward(
      long id, byte[] body, @Nullable String key, ClockReading wantedAt, OnInvalid onInvalid)
      implements Message {
    public Forward(long id, byte[] body, @Nullable String key, ClockReading wantedAt) {
      this(id, body, key, wantedAt, OnInvalid.REFUSE);
    }
  }

  /**
   * An operator's change, on its way to the primary, which answers as it does a {@link Forward}.
   */
  record Reconfigure(long id, ConfigChange change, @Nullable String key, ClockReading wantedAt)
      implements Message {}

  /** Asks for a key's final answer, which comes as a {@link Forward}'s does. */
  record Settle(long id, String key) implements Message {}

  /**
   * One of those three, from a node that cannot reach the primary. Its receiver passes it on, and
   * answers as the primary would.
   */
  record Relay(Message request) implements Message {}

  /**
   * Asks whether the client of a {@link Forward} still waits. Until it is told so, it does nothing.
   */
  record AskWanted(long id, ClockReading asked) implements Message {}

  record Wanted(long id, ClockReading asked, boolean yes) implements Message {}

  /** The primary's answer to a {@link Forward}, with a stamp for the sender's next ones. */
  record Forwarded(long id, WriteOutcome outcome, ClockReading sentAt) implements Message {}

  /** The receiver of a {@link Forward} takes no writes just now, and did nothing with it. */
  record Bounced(long id) implements Message {}

  /** The receiver of a {@link Forward} is still at work on it. */
  record Working(long id) implements Message {}

  // Rounds, between the primary and the partitions' builders.

  /**
   * Rounds that the primary has committed, in order.
   *
   * @param builderEpoch the one epoch of the partition in which they may be taken
   */
  record Deliver(List<Round> rounds, Epoch builderEpoch) implements Message {}

  record SendAhead(List<LinesAhead> lines) implements Message {}

  record Propose(Proposal proposal) implements Message {}

  record Voted(Vote vote) implements Message {}

  /**
   * The primary's heartbeat to a builder.
   *
   * @param inOrder whether it travels behind the rounds and proposals that were sent before it
   * @param awaited an attempt whose vote the primary lacks. If that has been cast, it is sent
   *     again.
   */
  record AskProgress(long id, boolean inOrder, @Nullable Attempt awaited, @Nullable KeptBatch kept)
      implements Message {}

  record Progress(long id, PartitionReport report, boolean canCommit) implements Message {}

  // The beginning of a new cluster with partitions.

  record AskStanding(long id) implements Message {}

  /** What a builder's group has committed. */
  record Standing(long id, RoundHistory rounds, SharedState state) implements Message {}

  /** The cluster's first state, which the primary has committed. */
  record Align(SharedState first) implements Message {}
}
