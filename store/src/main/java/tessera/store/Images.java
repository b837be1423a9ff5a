package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.store.checkpoint.Backup;
import tessera.store.checkpoint.Image;
import tessera.store.file.FileLease;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;
import tessera.store.read.SnapshotState;

/** Makes whole copies of a store's state, for peers and for backups. It belongs to the loop. */
public final class Images {
  private final CurrentLog current;

  Images(CurrentLog current) {
    this.current = current;
  }

  /**
   * The blobs of the newest state that have a file of their own: worth copying before taking an
   * image.
   */
  public List<Blob> largeBlobs() {
    return current.manifestLog().committed().parts().stream()
        .map(StoredPart::part)
        .filter(part -> !part.inline())
        .map(Part::blob)
        .toList();
  }

  /**
   * Makes an image of the newest committed state, off the loop. Its blobs stay until it is
   * reclaimed.
   */
  public void image(Consumer<Optional<Image>> done) {
    current.maintenance().image(current.manifestLog().committed(), /* isForPeer= */ true, done);
  }

  /** As {@link #image}, but its blobs stay until the backup is released. */
  public void backUp(Consumer<Optional<Backup>> done) {
    backUp(current.manifestLog().committed(), done);
  }

  /** The same, of the state after a round. There is none unless a kept snapshot has it. */
  public void backUpRound(long round, Consumer<Optional<Backup>> done) {
    current.kept.states().stream()
        .map(SnapshotState::manifest)
        .filter(state -> state.round() == round)
        .reduce((_, later) -> later)
        .ifPresentOrElse(
            state -> backUp(state, done),
            () -> current.context.jobs().later(() -> done.accept(Optional.empty())));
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
                  made.filter(image -> current.blobs.holds(image.checkpoint()))
                      .map(
                          image ->
                              new Backup(
                                  current.blobs, current.identity.clusterId(), manifest, image)));
              meanwhile.release();
            });
  }
}
