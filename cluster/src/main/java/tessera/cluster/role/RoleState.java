package tessera.cluster.role;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.cluster.api.Role;
import tessera.cluster.env.Message;
import tessera.cluster.group.Member;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.replication.LogSource;
import tessera.store.part.Blob;

/**
 * What a node is doing about the log: following it, claiming it or writing it. A role state hears
 * only messages of the node's own epoch, and ignores those that are not its business.
 */
public interface RoleState extends LogSource, BlobFetcher.Listener {
  Role role();

  void tick();

  void onMessage(Member from, Message message);

  /** A child has reported, perhaps that it holds a merge's output. */
  default void onReport() {}

  /** The node has promised a newer epoch. */
  void onNewEpoch();

  /** Sends a question whose answer goes to {@link LatestTokenQueries#answered}. */
  default void askLatest(long id) {}

  /**
   * On a primary that neither awaits nor holds a vote of this partition: the last round that its
   * builder has said it committed.
   */
  default OptionalLong publishedByIdleBuilder(int partition) {
    return OptionalLong.empty();
  }

  /** Whether it is known to have its group's best log, and cannot vouch for want of the others. */
  default boolean awaitsOnlyOtherGroups() {
    return false;
  }

  /** The node that this one takes the log from. */
  default Optional<Member> parent() {
    return Optional.empty();
  }

  /** Whether there is reason to give this node more time though no primary vouches. */
  default boolean isMakingHeadway() {
    return false;
  }

  /**
   * What keeps the node from doing this role state's work, though it takes part in the protocol.
   */
  default Optional<String> hardship() {
    return Optional.empty();
  }

  /** Whether this node may take the log from here. */
  default boolean admits(Member child) {
    return true;
  }

  /** Whether it could hear the evidence for a takeover, as far as it knows. */
  default boolean hearsTheGroup() {
    return true;
  }

  /** On a standby: the names of the others that have not answered it lately. */
  default List<String> unheardStandbys() {
    return List.of();
  }

  @Override
  default void fetched() {}

  @Override
  default void missing(Blob blob) {}

  @Override
  default void spoiled(Blob blob) {}

  /** The node has left the role state, which must do nothing more. */
  void close();
}
