package tessera.cluster.primary;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.store.round.Builders;
import tessera.store.round.KeptBatch;
import tessera.store.write.StoreWriter;

/**
 * The primary's links to the builders of all partitions, for one epoch. Other leaders have none.
 */
final class BuilderLinks implements Builders {
  private final List<BuilderLink> links;
  private final @Nullable GroupAligner aligner;
  private Runnable onNews = () -> {};
  private @Nullable KeptBatch kept;

  BuilderLinks(LocalNode self, ClusterRecord record, PrimaryLease lease, LongSupplier confirmedAt) {
    boolean isNew =
        !self.group().holdsListings()
            && record.awaitsAlignment(self.store().rounds().reader().logged().lastEpoch());
    aligner = isNew ? new GroupAligner(self, Objects.requireNonNull(record.origin())) : null;
    links =
        self.group().holdsListings()
            ? List.of()
            : self.group().partitionGroups().stream()
                .map(group -> new BuilderLink(self, group, lease, confirmedAt))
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

  /** The primary does not vouch either, while there is one. */
  @Override
  public Optional<String> obstacle() {
    return unaligned()
        .or(() -> links.stream().flatMap(link -> link.contradiction().stream()).findFirst());
  }

  Optional<String> hardship() {
    return unaligned()
        .or(() -> links.stream().flatMap(link -> link.loss().stream()).findFirst())
        .map(why -> "cannot go on: " + why);
  }

  private Optional<String> unaligned() {
    return aligner == null ? Optional.empty() : aligner.obstacle();
  }

  void tick(StoreWriter writer) {
    if (aligner != null) {
      aligner.tick(writer);
    }
    if (unaligned().isEmpty()) {
      links.forEach(link -> link.tick(kept));
    }
    onNews.run();
  }

  /** The primary has committed further records. */
  void onCommit() {
    links.forEach(BuilderLink::deliver);
  }

  void onMessage(Member from, Message message) {
    if (aligner != null && message instanceof RoundMessage.Standing standing) {
      aligner.onStanding(from, standing);
    } else if (!links.isEmpty() && from.group().holdsListings()) {
      links.get(from.group().partition()).onMessage(from, message);
      onNews.run();
    }
  }
}
