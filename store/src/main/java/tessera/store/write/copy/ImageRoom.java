package tessera.store.write.copy;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.part.Blob;
import tessera.store.space.DiskSpace;

/**
 * Judges whether the images that a group copies fit beside its old state. One that does not is not
 * fetched, and is soon given up: the source may have shrunk since, and keeps its files meanwhile.
 */
final class ImageRoom {
  private static final Logger LOG = LoggerFactory.getLogger(ImageRoom.class);

  /** Old snapshots and spare files may yet free the room. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final StoreContext context;
  private final BlobStore blobs;
  private OptionalLong shortSince = OptionalLong.empty();
  private long lackingBytes;

  ImageRoom(StoreContext context, BlobStore blobs) {
    this.context = context;
    this.blobs = blobs;
  }

  /** How much more room the latest images needed, until the group goes on by records. */
  long lackingBytes() {
    return lackingBytes;
  }

  void forget() {
    lackingBytes = 0;
    shortSince = OptionalLong.empty();
  }

  /** Takes the files of the images that have come, and says whether to give those up. */
  boolean hasRunOut(List<Blob> files) {
    long dueBytes =
        files.stream()
            .filter(file -> !blobs.holds(file))
            .mapToLong(file -> file.lengthBytes() - blobs.received(file))
            .sum();
    DiskSpace space = context.space();
    long lackedByStandbyBytes = space.capacity().totalBytes() - space.sharedCapacityBytes();
    lackingBytes = Math.max(0, dueBytes - Math.max(0, space.freeBytes() - lackedByStandbyBytes));
    if (lackingBytes == 0) {
      forget();
      return false;
    }
    long now = context.jobs().nanos();
    shortSince = OptionalLong.of(shortSince.orElse(now));
    if (now - shortSince.getAsLong() < PATIENCE.toNanos()) {
      blobs.dropSparesOtherThan(files);
      return false;
    }
    LOG.error(
        "A copy of the source needs {} MiB more room beside the old data; asking for a newer one",
        Math.ceilDiv(lackingBytes, 1 << 20));
    blobs.dropSparesOtherThan(List.of());
    shortSince = OptionalLong.empty();
    return true;
  }
}
