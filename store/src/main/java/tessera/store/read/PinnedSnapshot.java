package tessera.store.read;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.store.config.Config;
import tessera.store.id.Token;
import tessera.store.manifest.Manifest;
import tessera.store.segment.StoredSegment;

/** One reader's hold on a state. Any thread may close it, and only the first time counts. */
final class PinnedSnapshot implements Snapshot {
  private final SnapshotState state;
  private final long pinnedInCluster;
  private final Consumer<SnapshotState> onClose;
  private final AtomicBoolean closed = new AtomicBoolean();

  PinnedSnapshot(SnapshotState state, long pinnedInCluster, Consumer<SnapshotState> onClose) {
    this.state = state;
    this.pinnedInCluster = pinnedInCluster;
    this.onClose = onClose;
  }

  @Override
  public Token token() {
    return state.manifest().token(pinnedInCluster, state.manifest().seq());
  }

  @Override
  public boolean hasAncestors() {
    return !state.manifest().history().ancestors().isEmpty();
  }

  @Override
  public IndexView index() {
    return state.index();
  }

  @Override
  public Optional<Manifest> manifest() {
    return Optional.of(state.manifest());
  }

  @Override
  public Config config() {
    return state.manifest().config();
  }

  @Override
  public long deletesKeptFromMillis() {
    return state.manifest().deletesKeptFromMillis();
  }

  @Override
  public List<LiveSegment> versions() {
    return state.manifest().versions().stream().map(StoredSegment::live).toList();
  }

  @Override
  public long listingsToIndex() {
    return state.manifest().awaitingNextSchema().stream()
        .mapToLong(each -> each.live().liveCount())
        .sum();
  }

  @Override
  public boolean isRevoked() {
    return state.isRevoked();
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      onClose.accept(state);
    }
  }
}
