package tessera.cluster.env;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.store.checkpoint.Image;
import tessera.store.config.Formats;
import tessera.store.follow.KnownCluster;
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.id.Ownership;
import tessera.store.id.StreamPosition;
import tessera.store.id.Token;
import tessera.store.part.Blob;

/**
 * What a follower cluster and its source say to each other, besides the records, files and writes
 * that travel as they do within a cluster.
 */
public sealed interface FollowMessage extends Message {
  /**
   * Every message between two clusters travels in one of these, which names its addressee's cluster
   * and its sender's history.
   */
  record Across(long clusterId, long historyId, Message message) implements FollowMessage {}

  /** Asks any node who takes the writes. */
  record AskOwner(boolean withMembers) implements FollowMessage {}

  /** Its cluster's primary as far as it knows, and whether that is itself and takes writes. */
  record Owner(@Nullable Member primary, boolean takesWrites, List<Member> members)
      implements FollowMessage {}

  /** Asks the owner's primary for all that it has acknowledged. */
  record AskNewest(long id) implements FollowMessage {}

  /** The end of its committed log, at a time after it was asked. */
  record Newest(long id, Token token, StreamPosition end) implements FollowMessage {}

  /**
   * Asks a node to hold its group's image of this round, or else its newest. It is repeated for as
   * long as that is needed.
   */
  record AskCopy(long session, @Nullable Long round, boolean hasImage) implements FollowMessage {}

  record Copy(long session, Image image) implements FollowMessage {}

  /**
   * Asks for the committed records after a position. It is repeated as the stream's heartbeat.
   *
   * @param needed the files of the records after this are still wanted, if it is an earlier one
   */
  record Pull(long session, StreamPosition position, @Nullable LogPosition needed)
      implements FollowMessage {}

  /** Says where the timeline begins, to one that has pulled from the fence before it. */
  record Start(long session, StreamPosition position) implements FollowMessage {}

  /** The answer to a heartbeat, with the merges' outputs that can be copied ahead. */
  record Exporting(long session, List<Blob> offers, @Nullable Outlook outlook)
      implements FollowMessage {}

  /** Within a split: asks the builder that pulls for all about these files of the source. */
  record AskLoan(List<Blob> files) implements FollowMessage {}

  /** Those of them that it has, and those that it will not fetch. */
  record Loan(List<Blob> held, List<Blob> declined) implements FollowMessage {}

  /**
   * Within a follower: tells its primary that an operator wants it to end this timeline.
   *
   * @param givenUpId the heir whose writes the operator gives up, if any
   */
  record Promote(long timeline, PromotionTerms terms, @Nullable Long givenUpId)
      implements FollowMessage {}

  /** See {@link tessera.store.follow.Promotion.Ask}. The owner will follow the one that asks. */
  record AskTurn(Source follower, Lineage copied) implements FollowMessage {}

  /** The old owner has committed and recorded this, and will never take writes of that timeline. */
  record Released(Lineage release) implements FollowMessage {}

  /** A follower tells its source HOST:PORT of the nodes that can be its own primary. */
  record Follower(List<String> peers) implements FollowMessage {}

  /**
   * Asks any node of another cluster. It is answered with an {@link Account} in the same history,
   * with a {@link Depose} from a later one, or not at all.
   *
   * @param clusterId that of the node that asks, which is in this history and at {@code replyTo}
   * @param id absent from a node of 0.6.0, which cannot read an account
   */
  record AskIfDeposed(
      long clusterId, long historyId, String replyTo, boolean wasPassedOn, @Nullable Long id)
      implements FollowMessage {
    public AskIfDeposed passedOn() {
      return new AskIfDeposed(clusterId, historyId, replyTo, true, id);
    }
  }

  /**
   * A primary's account of its cluster.
   *
   * @param owner itself, or the heir to which it has last handed over
   * @param leaseNanos it is not promoted by force until this long after it was asked
   * @param reads the newest formats that all its nodes are known to read
   */
  record Account(
      long id,
      List<String> peers,
      @Nullable Ownership owner,
      long leaseNanos,
      Formats reads,
      List<KnownCluster> known)
      implements FollowMessage {}

  /**
   * Within a cluster, to its primary and from it: what a node knows of the others.
   *
   * @param silent the ids of those from which it has no lease
   */
  record KnownClusters(List<KnownCluster> known, List<Long> silent, @Nullable Ownership otherOwner)
      implements FollowMessage {}

  /**
   * A cluster that was promoted by force tells its rival so. Any node passes it on to its primary.
   *
   * @param replyTo HOST:PORT of the sender
   */
  record Depose(Source winner, Lineage lineage, String replyTo) implements FollowMessage {}

  /**
   * The sender's cluster has committed and recorded that it never takes writes again.
   *
   * @param successor the cluster that took them after it: its heir, or else the first to depose it
   */
  record Deposed(Source successor) implements FollowMessage {}
}
