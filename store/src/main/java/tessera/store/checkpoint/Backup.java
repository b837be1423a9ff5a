package tessera.store.checkpoint;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.store.blob.BlobStore;
import tessera.store.file.Extent;
import tessera.store.file.FileLease;
import tessera.store.id.Token;
import tessera.store.manifest.EpochHistory;
import tessera.store.manifest.Manifest;

/**
 * An image that stays readable until it is released. It is no pin: its snapshot is reclaimed like
 * any other, and only this node keeps only these files, so the disk that it holds never grows.
 * Belongs to the loop.
 */
public final class Backup {
  private final BlobStore blobs;
  private final Contents contents;
  private final Map<String, Extent> files = new LinkedHashMap<>();
  private final FileLease lease;

  /** What a backup holds. */
  public record Contents(
      Token snapshot, long round, EpochHistory history, long listings, Image image) {}

  public Backup(BlobStore blobs, long clusterId, Manifest manifest, Image image) {
    this.blobs = blobs;
    this.contents =
        new Contents(
            manifest.token(clusterId, manifest.seq()),
            manifest.round(),
            manifest.history(),
            manifest.listings(),
            image);
    manifest.parts().forEach(stored -> files.put(stored.id().name(), stored.extent()));
    files.put(image.checkpoint().name(), blobs.locate(image.checkpoint()));
    this.lease = new FileLease(files.values().stream().map(Extent::file).toList());
  }

  public Contents contents() {
    return contents;
  }

  /** Reads a range of one of its blobs off the loop, or gives nothing if there is no such range. */
  public void read(String blob, long offset, int length, Consumer<Optional<byte[]>> done) {
    blobs.read(files.get(blob), offset, length, done);
  }

  public void release() {
    files.clear();
    lease.release();
  }
}
