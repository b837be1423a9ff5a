package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.Backup;
import tessera.store.checkpoint.Image;
import tessera.store.context.StoreContext;
import tessera.store.file.FileLease;
import tessera.store.id.GroupId;
import tessera.store.identity.IdentityFile;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.SnapshotState;

/** Copies of a store's state, for peers and for backups, and the large files that they need. */
public final class Images {
  private final StoreContext context;
  private final IdentityFile identity;
  private final BlobStore blobs;
  private final SnapshotRegistry kept;
  private final CurrentLog current;

  Images(
      StoreContext context,
      IdentityFile identity,
      BlobStore blobs,
      SnapshotRegistry kept,
      CurrentLog current) {
    this.context = context;
    this.identity = identity;
    this.blobs = blobs;
    this.kept = kept;
    this.current = current;
  }

  /** The blobs of the newest state that have a file of their own. */
  public List<Blob> largeBlobs() {
    return largeBlobs(0);
  }

  /** Those of {@linkplain SnapshotRegistry#back a snapshot}: worth copying before its image. */
  public List<Blob> largeBlobs(int percentBack) {
    return kept.back(percentBack).orElse(current.committed()).parts().stream()
        .map(StoredPart::part)
        .filter(part -> !part.inline())
        .map(Part::blob)
        .toList();
  }

  /** All that a copy of that snapshot must write to reach the newest: log, and further files. */
  public long replayBytes(int percentBack) {
    Manifest newest = current.committed();
    long turnoverBytes =
        newest.turnoverBytes() - kept.back(percentBack).orElse(newest).turnoverBytes();
    // The turnover has the files that were retired, of which the copy brings some.
    return turnoverBytes + largeBytes(0) - largeBytes(percentBack);
  }

  private long largeBytes(int percentBack) {
    return largeBlobs(percentBack).stream().mapToLong(Blob::lengthBytes).sum();
  }

  /** Frees the room of all other blobs that were fetched ahead, and that nothing has named yet. */
  public void dropSparesOtherThan(List<Blob> wanted) {
    blobs.dropSparesOtherThan(wanted);
  }

  /**
   * Makes an image of the newest committed state, off the loop. Its blobs stay until it is
   * reclaimed.
   */
  public void image(Consumer<Optional<Image>> done) {
    current.maintenance().image(current.committed(), /* isForPeer= */ true, done);
  }

  /** The same of {@linkplain SnapshotRegistry#back a snapshot}, which is in use meanwhile. */
  public void image(int percentBack, Consumer<Optional<Image>> done) {
    Optional<Manifest> state = kept.back(percentBack);
    if (state.isEmpty()) {
      image(done);
      return;
    }
    Snapshot meanwhile = kept.at(state.get().seq());
    current
        .maintenance()
        .image(state.get(), /* isForPeer= */ true, done.andThen(_ -> meanwhile.close()));
  }

  /** As {@link #image}, but its blobs stay until the backup is released. */
  public void backUp(Consumer<Optional<Backup>> done) {
    backUp(current.committed(), done);
  }

  private void backUp(Manifest manifest, Consumer<Optional<Backup>> done) {
    FileLease meanwhile = new FileLease(manifest.files());
    current
        .maintenance()
        .image(
            manifest,
            /* isForPeer= */ false,
            made -> {
              done.accept(
                  made.filter(image -> blobs.holds(image.checkpoint()))
                      .map(image -> new Backup(blobs, identity.clusterId(), manifest, image)));
              meanwhile.release();
            });
  }

  /** The same, of the state after a round. There is none unless a kept snapshot has it. */
  public void backUpRound(long round, Consumer<Optional<Backup>> done) {
    kept.states().stream()
        .map(SnapshotState::manifest)
        .filter(state -> state.round() == round)
        .reduce((_, later) -> later)
        .ifPresentOrElse(
            state -> backUp(state, done),
            () -> context.jobs().later(() -> done.accept(Optional.empty())));
  }

  /** The same for a follower: after a round or of the newest state, and with nothing prepared. */
  public void forFollower(OptionalLong round, Consumer<Optional<Backup>> done) {
    kept.states().stream()
        .map(SnapshotState::manifest)
        .filter(state -> round.isEmpty() || round.getAsLong() == roundOf(state, identity.groupId()))
        .filter(state -> state.prepared() == null && !state.lineage().follows())
        .reduce((_, later) -> later)
        .ifPresentOrElse(
            state -> backUp(state, done),
            () -> context.jobs().later(() -> done.accept(Optional.empty())));
  }

  /** The same, of the state after the last record, committed or not. */
  public void backUpWholeLog(Consumer<Optional<Backup>> done) {
    current.maintenance().backUpWholeLog(identity.clusterId(), done);
  }

  /** With one partition each record counts as a round. */
  static long roundOf(Manifest state, GroupId group) {
    return group.isPartitioned() ? state.round() : state.position().value();
  }
}
