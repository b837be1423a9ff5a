package tessera.store.checkpoint;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.store.blob.BlobStore;
import tessera.store.file.Extent;
import tessera.store.file.FileLease;
import tessera.store.id.Token;
import tessera.store.manifest.EpochHistory;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.round.RoundHistory;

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

  /**
   * What a backup holds.
   *
   * @param logFormat that of its files, unless a node of 0.6.0 holds them
   */
  public record Contents(
      Token snapshot,
      long round,
      EpochHistory history,
      long listings,
      Image image,
      @Nullable BestEffort bestEffort,
      @Nullable Integer logFormat) {}

  /**
   * What a backup adds that has whole logs, and not one committed state.
   *
   * @param schemas the one in force, and then any other for which it is indexed
   * @param firstTornSeq see {@link tessera.store.round.Alignment#firstTornSeq}
   */
  public record BestEffort(RoundHistory rounds, List<String> schemas, long firstTornSeq) {}

  public Backup(BlobStore blobs, long clusterId, Manifest manifest, Image image) {
    this(blobs, clusterId, manifest, image, blobs.locate(image.checkpoint()), null);
  }

  private Backup(
      BlobStore blobs,
      long clusterId,
      Manifest manifest,
      Image image,
      Extent checkpoint,
      @Nullable BestEffort bestEffort) {
    this.blobs = blobs;
    this.contents =
        new Contents(
            manifest.token(clusterId, manifest.seq()),
            manifest.round(),
            manifest.history(),
            manifest.listings(),
            image,
            bestEffort,
            manifest.config().formats().log());
    manifest.parts().forEach(stored -> files.put(stored.id().name(), stored.extent()));
    files.put(image.checkpoint().name(), checkpoint);
    this.lease = new FileLease(files.values().stream().map(Extent::file).toList());
  }

  static Backup ofWholeLog(BlobStore blobs, long clusterId, Manifest last, Extent checkpoint) {
    Image image =
        ImageCache.imageOf(last, Part.filling(ImageCache.idOf(last.id()), checkpoint).blob());
    List<String> schemas =
        last.isIndexedForNextSchema()
            ? List.of(last.config().schema(), Objects.requireNonNull(last.config().nextSchema()))
            : List.of(last.config().schema());
    return new Backup(
        blobs, clusterId, last, image, checkpoint, new BestEffort(last.rounds(), schemas, 0));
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
