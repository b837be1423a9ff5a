package tessera.store.log;

import java.util.Arrays;
import java.util.zip.CRC32C;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Extent;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * Gives the bytes of one record in pieces, and holds none of them. The log must still have that
 * record at each call.
 */
public final class RecordReader {
  private final Log log;
  private final LogId id;
  private final int lengthBytes;
  private final CRC32C crc = new CRC32C();
  private int offset;
  private boolean skipped;

  RecordReader(Log log, LogPosition position) {
    this.log = log;
    this.lengthBytes = (int) log.extentOf(position).lengthBytes() + LogRecord.TRAILER_BYTES;
    this.id = new LogId(log.epochAt(position), position);
  }

  public LogId id() {
    return id;
  }

  public int lengthBytes() {
    return lengthBytes;
  }

  /** Where the next piece starts. */
  public int offset() {
    return offset;
  }

  /** See {@link LogRecord#needs}. */
  public boolean needsFiles() {
    return log.needsFiles(id.position());
  }

  /** Passes over what the receiver has already. Only the receiver can then check the record. */
  public void skipTo(int later) {
    if (later > offset && later < lengthBytes) {
      offset = later;
      skipped = true;
    }
  }

  /**
   * The next piece, of about this size. In place of the last it throws {@link CorruptDataException}
   * if the pieces do not add up to the record.
   */
  public byte[] next(int aboutBytes) {
    Extent extent = log.extentOf(id.position());
    boolean last = (long) offset + aboutBytes >= extent.lengthBytes();
    int from = offset;
    int to = last ? lengthBytes : from + aboutBytes;
    byte[] piece =
        log.cached(id.position())
            .map(record -> Arrays.copyOfRange(record.bytes(), from, to))
            .orElseGet(() -> extent.file().salvage(extent.offset() + from, to - from));
    offset = to;
    int checkedBytes = Math.max(0, piece.length - (last ? LogRecord.TRAILER_BYTES : 0));
    crc.update(piece, 0, checkedBytes);
    if (last && !skipped) {
      byte[] trailer = Arrays.copyOfRange(piece, checkedBytes, piece.length);
      if (!Arrays.equals(trailer, LogRecord.trailer((int) crc.getValue()))) {
        throw new CorruptDataException(
            LogFile.recordName(id.position().value()), "it has changed in " + extent.file().name());
      }
    }
    return piece;
  }
}
