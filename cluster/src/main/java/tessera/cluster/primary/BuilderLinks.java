package tessera.cluster.primary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.group.Member;
import tessera.store.round.Builders;
import tessera.store.round.KeptBatch;

/**
 * The primary's links to the builders of all partitions, for one epoch. Other leaders have none.
 */
final class BuilderLinks implements Builders {
  private final List<BuilderLink> links;
  private Runnable onNews = () -> {};
  private @Nullable KeptBatch kept;

  BuilderLinks(LocalNode self, Freshness freshness) {
    links =
        self.group().holdsListings()
            ? List.of()
            : self.group().partitionGroups().stream()
                .map(group -> new BuilderLink(self, freshness, group))
                .toList();
  }

  @Override
  public List<BuilderLink> all() {
    return links;
  }

  @Override
  public void listen(Runnable listener) {
    onNews = listener;
  }

  @Override
  public void keep(KeptBatch batch) {
    kept = batch;
  }

  void tick() {
    links.forEach(link -> link.tick(kept));
    onNews.run();
  }

  /** The primary has committed further records. */
  void onCommit() {
    links.forEach(BuilderLink::deliver);
  }

  void onMessage(Member from, Message message) {
    if (!links.isEmpty() && from.group().holdsListings()) {
      links.get(from.group().partition()).onMessage(from, message);
      onNews.run();
    }
  }
}
