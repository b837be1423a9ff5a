package tessera.store.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataFile;
import tessera.store.file.HeaderFormat;
import tessera.store.file.ValueLayouts;
import tessera.store.id.LogPosition;

/** The header of one {@link LogFile}, whose <i>mark</i> says how far the log was synced. */
final class LogHeader {
  private static final HeaderFormat HEADER = new HeaderFormat(0x474c5354, 1, 1); // "TSLG"

  private static final int HEADER_CHECKSUM_OFFSET = HEADER.sizeBytes() - Integer.BYTES;

  static final int BYTES = HEADER.sizeBytes();

  /** A new file's header may name a position so far before its first. */
  private static final int MOST_UNSYNCED_RECORDS = 1 << 16;

  private final DataFile file;
  private final long first;
  private final LongSupplier lastFound;

  /** What the header is to say, if there was no room for one. */
  private @Nullable LogPosition unwrittenMark;

  /** The file begins at {@code first}, and {@code lastFound} reads it to see how far it goes. */
  LogHeader(DataFile file, long first, LongSupplier lastFound) {
    this.file = file;
    this.first = first;
    this.lastFound = lastFound;
  }

  /** The position that the header says was synced, or 0. */
  long syncedMark() {
    if (file.length() < BYTES) {
      return 0;
    }
    return HEADER.decode(file.read(0, BYTES)).map(values -> values[0]).orElse(0L);
  }

  /** The same, or 0 if the header cannot be read. */
  long readableSyncedMark() {
    try {
      return syncedMark();
    } catch (CorruptDataException unreadable) {
      return 0;
    }
  }

  void markSynced(LogPosition synced) {
    try {
      writeMark(synced);
    } catch (DiskFullException full) {
      // Only a file with no record yet can lack the room, and the mark before it still stands.
      unwrittenMark = synced;
    }
  }

  /** In a synced file without a header, a torn record would pass for a damaged one. */
  void beforeAppend() {
    if (unwrittenMark != null) {
      writeMark(unwrittenMark);
    }
  }

  boolean hasLostMark() {
    return file.length() < BYTES || HEADER.decode(file.salvage(0, BYTES)).isEmpty();
  }

  /** Replaces a header that is lost. */
  void restoreMark() {
    if (hasLostMark()) {
      file.overwrite(0, HEADER.encode(presumedMark()));
    }
  }

  /**
   * What a header that fails its checksum stands for. One that is torn or slightly damaged still
   * has a true position's checksum, or that position with some of it. Otherwise any record may have
   * been synced. Reads the whole file.
   */
  long presumedMark() {
    long last = lastFound.getAsLong();
    ByteBuffer header =
        ValueLayouts.wrap(
            Arrays.copyOf(file.salvage(0, (int) Math.min(file.length(), BYTES)), BYTES));
    int checksum = header.getInt(HEADER_CHECKSUM_OFFSET);
    long named = header.getLong(HEADER_CHECKSUM_OFFSET - Long.BYTES);
    return LongStream.rangeClosed(Math.max(0, first - MOST_UNSYNCED_RECORDS), last)
        .filter(position -> headerChecksum(position) == checksum)
        .findAny()
        .orElse(
            0 <= named
                    && named <= last
                    && LogFrames.bytesInCommon(headerChecksum(named), checksum) > 0
                ? named
                : last);
  }

  private void writeMark(LogPosition synced) {
    file.overwrite(0, HEADER.encode(synced.value()));
    unwrittenMark = null;
  }

  private static int headerChecksum(long synced) {
    return ValueLayouts.wrap(HEADER.encode(synced)).getInt(HEADER_CHECKSUM_OFFSET);
  }
}
