package tessera.store.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.config.SizeLimits;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.ValueLayouts;

/**
 * The frames of one {@link LogFile}: it makes them, finds the records in them, also behind damage,
 * and mends them. It keeps nothing of what it finds.
 */
final class LogFrames {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);

  static final int FRAME_BYTES = 2 * Integer.BYTES;
  private static final int SEARCH_BYTES = 64 << 10;
  private static final int COMMITTED_MASK = 0x4d435354; // "TSCM"

  private final LogFile.Name name;
  private final DataFile file;

  record Found(long frameOffset, LogRecord record, boolean isCommitted) {
    long endOffset() {
      return frameOffset + FRAME_BYTES + record.bytes().length;
    }
  }

  LogFrames(LogFile.Name name, DataFile file) {
    this.name = name;
    this.file = file;
  }

  byte[] frame(long offset, int length, boolean isCommitted) {
    return ValueLayouts.wrap(new byte[FRAME_BYTES])
        .putInt(length)
        .putInt(check(offset, length) ^ (isCommitted ? COMMITTED_MASK : 0))
        .array();
  }

  /** The length of the record framed here, or 0. Not through the mapping, which may be a hole. */
  int frameLength(long offset) {
    long left = file.length() - offset - FRAME_BYTES;
    if (left <= 0) {
      return 0;
    }
    ByteBuffer frame = ValueLayouts.wrap(file.read(offset, FRAME_BYTES));
    int length = frame.getInt();
    return length > LogRecord.TRAILER_BYTES
            && length <= left
            && isCheck(frame.getInt(), offset, length)
        ? length
        : 0;
  }

  /** Not for finding where the log ends: a frame that cannot be read is no sign of that. */
  int readableFrameLength(long offset) {
    try {
      return frameLength(offset);
    } catch (CorruptDataException unreadable) {
      return 0;
    }
  }

  /** The same, once it has put right the frame of a sound record that had lost it. */
  int repairedFrameLength(long offset) {
    int framed = readableFrameLength(offset);
    int length = framed > 0 ? 0 : lengthOfSoundRecord(offset + FRAME_BYTES);
    if (length > 0) {
      try {
        file.overwrite(offset, frame(offset, length, /* isCommitted= */ false));
        LOG.warn("Mended the frame at byte {} of {}", offset, file.name());
      } catch (DiskFullException neverWritten) {
        return 0;
      }
    }
    return Math.max(framed, length);
  }

  /** The record in a frame, with the checksum that its trailer gives. */
  Extent unread(long frameOffset, int length) {
    long offset = frameOffset + FRAME_BYTES;
    int checkedBytes = length - LogRecord.TRAILER_BYTES;
    int checksum = ValueLayouts.wrap(file.salvage(offset + checkedBytes, Integer.BYTES)).getInt();
    return new Extent(file, offset, checkedBytes, checksum);
  }

  Optional<Found> recordAt(long frameOffset, int length) {
    try {
      return length == 0
          ? Optional.empty()
          : Optional.of(
              new Found(
                  frameOffset,
                  LogRecord.decode(file.read(frameOffset + FRAME_BYTES, length)),
                  isFramedAsCommitted(frameOffset, length)));
    } catch (CorruptDataException tornOrDamaged) {
      return Optional.empty();
    }
  }

  Optional<Found> soundRecordAt(long frameOffset) {
    return recordAt(frameOffset, readableFrameLength(frameOffset));
  }

  Optional<Found> soundRecordFrom(long from) {
    Optional<Found> found = soundRecordAt(from);
    for (long at = from; found.isEmpty() && at + FRAME_BYTES <= file.length(); at += SEARCH_BYTES) {
      byte[] bytes =
          file.salvage(at, (int) Math.min(SEARCH_BYTES + FRAME_BYTES - 1, file.length() - at));
      ByteBuffer words = ValueLayouts.wrap(bytes);
      for (int i = 0; found.isEmpty() && i + FRAME_BYTES <= bytes.length; i++) {
        if (isCheck(words.getInt(i + Integer.BYTES), at + i, words.getInt(i))) {
          found = soundRecordAt(at + i);
        }
      }
    }
    return found;
  }

  Stream<Found> soundRecordsFrom(long offset) {
    return Stream.iterate(
            soundRecordFrom(offset),
            Optional::isPresent,
            found -> soundRecordFrom(found.orElseThrow().endOffset()))
        .map(Optional::orElseThrow);
  }

  void restoreFraming(List<Extent> ofRecords) {
    for (Extent record : ofRecords) {
      long frameOffset = record.offset() - FRAME_BYTES;
      int length = (int) record.lengthBytes() + LogRecord.TRAILER_BYTES;
      restore(frameOffset, frame(frameOffset, length, isFramedAsCommitted(frameOffset, length)));
      restore(record.offset() + record.lengthBytes(), LogRecord.trailer(record.checksum()));
    }
  }

  void mendTrailer(Extent record) {
    try {
      int checksum = record.presentChecksum();
      if (bytesInCommon(checksum, record.checksum()) >= Integer.BYTES - 1) {
        restore(record.offset() + record.lengthBytes(), LogRecord.trailer(checksum));
      }
    } catch (CorruptDataException | DiskFullException failure) {
      LOG.warn("Cannot mend the record at byte {} of {}", record.offset(), file.name());
    }
  }

  static long bytesInCommon(int one, int other) {
    return IntStream.range(0, Integer.BYTES)
        .filter(i -> (byte) ((one ^ other) >> (Byte.SIZE * i)) == 0)
        .count();
  }

  private void restore(long offset, byte[] right) {
    if (file.length() >= offset + right.length
        && !Arrays.equals(right, file.salvage(offset, right.length))) {
      file.overwrite(offset, right);
    }
  }

  private boolean isFramedAsCommitted(long offset, int length) {
    return Arrays.equals(
        frame(offset, length, /* isCommitted= */ true), file.salvage(offset, FRAME_BYTES));
  }

  /** Finds where a record ends by its trailer, which has the checksum of all before it; or 0. */
  private int lengthOfSoundRecord(long start) {
    long end = Math.min(file.length(), start + SizeLimits.FRAME_BYTES);
    if (start >= end || file.salvage(start, 1)[0] == 0) {
      return 0; // A record begins with its version.
    }
    CRC32C crc = new CRC32C();
    for (long at = start; at + LogRecord.TRAILER_BYTES <= end; at += SEARCH_BYTES) {
      byte[] bytes =
          file.salvage(at, (int) Math.min(SEARCH_BYTES + LogRecord.TRAILER_BYTES - 1, end - at));
      ByteBuffer words = ValueLayouts.wrap(bytes);
      for (int i = 0; i + LogRecord.TRAILER_BYTES <= bytes.length; i++) {
        if (words.getInt(i + Integer.BYTES) == LogRecord.MAGIC
            && words.getInt(i) == (int) crc.getValue()) {
          return (int) (at + i - start) + LogRecord.TRAILER_BYTES;
        }
        crc.update(bytes[i]);
      }
    }
    return 0;
  }

  private boolean isCheck(int found, long offset, int length) {
    int mask = found ^ check(offset, length);
    return mask == 0 || mask == COMMITTED_MASK;
  }

  private int check(long offset, int length) {
    long place = name.diskId() ^ (name.number() << 40) ^ offset;
    return Long.hashCode(place * 0x9e3779b97f4a7c15L) ^ length;
  }
}
