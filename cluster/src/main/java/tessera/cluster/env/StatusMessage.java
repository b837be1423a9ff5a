package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Role;
import tessera.cluster.env.HeartbeatMessage.Condition;
import tessera.cluster.env.TakeoverMessage.LogEnd;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.config.Formats;
import tessera.store.id.LogId;
import tessera.store.log.LogReach;
import tessera.store.round.RoundHistory;

/** What nodes say of themselves, for an operator or for a node that may take over. */
public sealed interface StatusMessage extends Message {
  /** Asks after a node and all below it, but for the subtrees of those that were {@code asked}. */
  @JsonTypeName("Count")
  record AskStatus(long id, List<String> asked, long patienceNanos) implements StatusMessage {}

  @JsonTypeName("Counted")
  record StatusReply(long id, List<ClusterStatus.Entry> nodes) implements StatusMessage {}

  /**
   * Asks a node what it knows, and changes nothing.
   *
   * @param comparing whether the asker will go on comparing its pace with this node's
   */
  @JsonTypeName("Ask")
  record AskNodeReport(long id, @Nullable Boolean withRounds, @Nullable Boolean comparing)
      implements StatusMessage {
    public AskNodeReport(long id) {
      this(id, null, null);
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
   * @param meanWaitMillis its pace, for a leader of 0.5.0
   * @param unloggedAncestor the cluster that it has come from, unless its log names that
   * @param proposedRevision that of the last roster which it has proposed in its epoch, if any
   * @param unheard the nodes to which its link has failed, and standbys that do not answer it
   * @param rounds those of its log, if they were asked for and that is sound
   * @param unusableLog its log, if no takeover can adopt that
   * @param sharesHistory true if its identity says that another cluster has this one's history
   * @param historyId what the tokens of its state carry, unless it runs 0.6.0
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
      @Nullable UnusableLog unusableLog,
      @Nullable Boolean sharesHistory,
      @Nullable Long historyId)
      implements StatusMessage {

    /** Those of the nodes that can be counted on to answer a fence. */
    public static List<Member> witnesses(Map<Member, NodeReport> nodeReports) {
      return nodeReports.entrySet().stream()
          .filter(entry -> entry.getValue().trouble == null)
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  /**
   * A node's condition.
   *
   * @param unready why it is not ready for shoppers, if so
   * @param hardship what keeps it from doing its role's work, if anything does
   * @param remark what else an operator should know, though the node works
   * @param pace unless it runs 0.5.0
   * @param slow true if it is so much slower than its peers that it should not lead
   * @param gaveWay whether it has lately handed over for being slow
   */
  record Health(
      Condition condition,
      @Nullable String unready,
      @Nullable String hardship,
      @Nullable String remark,
      @Nullable Pace pace,
      @Nullable Boolean slow,
      @Nullable Boolean gaveWay) {}

  /**
   * A log that is damaged, or is being replaced.
   *
   * @param setAside whether its node has stopped trying to repair it
   */
  record UnusableLog(LogReach reach, boolean setAside) {}
}
