package tessera.store.log;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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
  private interface Bytes {
    byte[] between(int from, int to);
  }

  private final Bytes bytes;
  private final BooleanSupplier needsFiles;
  private final Supplier<String> place;
  private final LogId id;
  private final int lengthBytes;
  private final CRC32C crc = new CRC32C();
  private int offset;
  private boolean skipped;

  RecordReader(Log log, LogPosition position) {
    this.bytes =
        (from, to) ->
            log.cached(position)
                .map(record -> Arrays.copyOfRange(record.bytes(), from, to))
                .orElseGet(() -> salvage(log.extentOf(position), from, to));
    this.needsFiles = () -> log.needsFiles(position);
    this.place = () -> log.extentOf(position).file().name();
    this.lengthBytes = (int) log.extentOf(position).lengthBytes() + LogRecord.TRAILER_BYTES;
    this.id = new LogId(log.epochAt(position), position);
  }

  /** Of a record that is in no log here. */
  public RecordReader(LogRecord record) {
    this.bytes = (from, to) -> Arrays.copyOfRange(record.bytes(), from, to);
    this.needsFiles = () -> !record.needs().isEmpty();
    this.place = () -> "memory";
    this.lengthBytes = record.bytes().length;
    this.id = record.id();
  }

  private static byte[] salvage(Extent extent, int from, int to) {
    return extent.file().salvage(extent.offset() + from, to - from);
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
    return needsFiles.getAsBoolean();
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
    boolean last = (long) offset + aboutBytes >= lengthBytes - LogRecord.TRAILER_BYTES;
    int from = offset;
    int to = last ? lengthBytes : from + aboutBytes;
    byte[] piece = bytes.between(from, to);
    offset = to;
    int checkedBytes = Math.max(0, piece.length - (last ? LogRecord.TRAILER_BYTES : 0));
    crc.update(piece, 0, checkedBytes);
    if (last && !skipped) {
      byte[] trailer = Arrays.copyOfRange(piece, checkedBytes, piece.length);
      if (!Arrays.equals(trailer, LogRecord.trailer((int) crc.getValue()))) {
        throw new CorruptDataException(
            LogFile.recordName(id.position().value()), "it has changed in " + place.get());
      }
    }
    return piece;
  }
}
