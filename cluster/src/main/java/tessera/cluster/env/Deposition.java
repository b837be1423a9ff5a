package tessera.cluster.env;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.Store;
import tessera.store.id.Lineage;

/**
 * Whether another cluster has taken this one's place by force. A node acts on the first word of
 * that, since its cluster may need a takeover before it can log it.
 */
public final class Deposition {
  public static final String NOTICE =
      "this cluster has been deposed by its follower, which has gone on without it";

  /** A node may move to a new cluster, which nobody has deposed. */
  private record News(long ofClusterId, FollowMessage.Depose message) {}

  private final Store store;
  private volatile @Nullable News heard;

  Deposition(Store store) {
    this.store = store;
  }

  /** Any thread. */
  public boolean hasHappened() {
    return store.lineage().role() == Lineage.Role.DEPOSED || unlogged().isPresent();
  }

  public void hear(FollowMessage.Depose message) {
    if (message.lineage().outranks(store.lineage())) {
      heard = new News(store.identity().clusterId(), message);
    }
  }

  /** A log that was behind may since have shown that this cluster ranks higher. Any thread. */
  public Optional<FollowMessage.Depose> unlogged() {
    News news = heard;
    return news != null
            && news.ofClusterId == store.identity().clusterId()
            && store.lineage().role() != Lineage.Role.DEPOSED
            && news.message.lineage().outranks(store.lineage())
        ? Optional.of(news.message)
        : Optional.empty();
  }
}
