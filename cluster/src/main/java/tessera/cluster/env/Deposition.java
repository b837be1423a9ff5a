package tessera.cluster.env;

import java.util.Optional;
import tessera.store.Store;
import tessera.store.id.Lineage;
import tessera.store.id.Ownership;

/**
 * Whether another cluster has taken this one's place, by the node's log and by the {@link
 * Ownership} in its identity. A node acts on the first word of that, since its cluster may need a
 * takeover before it can log it.
 */
public final class Deposition {
  public static final String NOTICE =
      "this cluster has been deposed by its follower, which has gone on without it";

  private final Store store;

  Deposition(Store store) {
    this.store = store;
  }

  /** A log that was behind may since have shown that this cluster ranks higher. Any thread. */
  public boolean hasHappened() {
    Lineage own = store.lineage();
    Ownership other = otherOwner();
    return own.role() == Lineage.Role.DEPOSED
        || (other.outranks(clusterId(), own) && store.config().isPresent());
  }

  /**
   * On a primary, whose log is not behind: the same, or that log has lost a release of the writes.
   */
  public boolean isDisplaced() {
    return hasHappened() || otherOwner().displaces(clusterId(), store.lineage());
  }

  /** A cluster that has taken the writes in a later timeline than this node's log has reached. */
  public Optional<Long> heirId() {
    return Optional.of(otherOwner())
        .filter(other -> other.succeeds(clusterId(), store.lineage()))
        .map(Ownership::ownerId);
  }

  /** The last that this node has heard of. Any thread. */
  public Ownership otherOwner() {
    return store.identity().otherOwner().orElse(Ownership.UNNAMED);
  }

  /** Takes the word of a cluster that has committed and recorded it. */
  public void hear(Ownership news) {
    if (news.ownerId() != clusterId()) {
      store.identity().noteOtherOwner(news);
    }
  }

  private long clusterId() {
    return store.identity().clusterId();
  }
}
