package tessera.store.identity;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.env.Disk;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;

/** Names an earlier log that the store is to go back to. It lies in the file {@code identity}. */
final class FallbackMarker {
  private static final HeaderFormat SLOT = new HeaderFormat(0x42465354, 1, 3); // "TSFB"

  /** In the block of the identity's first slot, so that writing it needs no room. */
  private static final int OFFSET = 256;

  /** A log's disk id, and what its {@link LogMarker} said. */
  record EarlierLog(long diskId, long losses, long newestFile) {}

  private final Disk.File file;
  private final FileSyncer syncer;
  private @Nullable EarlierLog noted;

  FallbackMarker(Disk.File file, FileSyncer syncer) {
    this.file = file;
    this.syncer = syncer;
    this.noted =
        SLOT.decodeAt(file, OFFSET)
            .map(values -> new EarlierLog(values[0], values[1], values[2]))
            .orElse(null);
  }

  Optional<EarlierLog> noted() {
    return Optional.ofNullable(noted);
  }

  void note(EarlierLog log) {
    write(SLOT.encode(log.diskId, log.losses, log.newestFile));
    noted = log;
  }

  void clear() {
    write(new byte[SLOT.sizeBytes()]);
    noted = null;
  }

  private void write(byte[] bytes) {
    BadSectors.overwrite(file, OFFSET, bytes);
    syncer.run();
  }
}
