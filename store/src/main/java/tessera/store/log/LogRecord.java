package tessera.store.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import tessera.index.io.CorruptDataException;
import tessera.store.config.Formats;
import tessera.store.file.Checksums;
import tessera.store.file.UnknownFormatException;
import tessera.store.file.ValueLayouts;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffsets;
import tessera.store.part.Blob;
import tessera.store.part.Part;

/**
 * One record as it is stored and shipped: the same bytes on every node. Immutable.
 *
 * <pre>
 * record = version:i8 epoch position previousEpoch knownCommitted edit part... crc32c:i32 magic:i32
 * </pre>
 *
 * The magic number comes last, so that a write which stopped short can never be completed by the
 * zeros that were already in the file.
 */
public final class LogRecord {
  static final int TRAILER_BYTES = 2 * Integer.BYTES;

  static final int MAGIC = 0x43525354; // "TSRC"

  private static final long HEAP_BYTES_PER_OFFSET = 48;

  private final byte[] bytes;
  private final LogId id;
  private final Epoch previousEpoch;
  private final LogPosition knownCommitted;
  private final Edit edit;
  private final int partsOffset;

  private LogRecord(byte[] bytes) throws IOException {
    ByteArrayDataInput in = new ByteArrayDataInput(bytes);
    byte version = in.readByte();
    if (version < Formats.FIRST_LOG || version > Formats.LOG) {
      throw new UnknownFormatException("a log record", version, Formats.LOG);
    }
    this.bytes = bytes;
    this.id = readId(in);
    this.previousEpoch = new Epoch(in.readVLong());
    this.knownCommitted = new LogPosition(in.readVLong());
    this.edit = EditCodec.read(in);
    this.partsOffset = in.getPosition();
    long partsBytes = edit.parts().stream().filter(Part::inline).mapToLong(Part::lengthBytes).sum();
    if (partsOffset + partsBytes + TRAILER_BYTES != bytes.length) {
      throw new IOException("its parts do not fill it");
    }
  }

  /**
   * Takes over the array, or throws {@link CorruptDataException} if its checksum is wrong and
   * {@link UnknownFormatException} if its version is.
   */
  public static LogRecord decode(byte[] bytes) {
    int checked = bytes.length - TRAILER_BYTES;
    ByteBuffer in = ValueLayouts.wrap(bytes);
    if (checked <= 0
        || in.getInt(checked + Integer.BYTES) != MAGIC
        || in.getInt(checked) != Checksums.of(bytes, checked)) {
      throw new CorruptDataException("a log record", "wrong checksum");
    }
    try {
      return new LogRecord(bytes);
    } catch (IOException | IndexOutOfBoundsException malformed) {
      throw new CorruptDataException("a log record", malformed.toString());
    }
  }

  /** The id with which a damaged record begins, which may be wrong. */
  static Optional<LogId> claimedId(byte[] start) {
    try {
      ByteArrayDataInput in = new ByteArrayDataInput(start);
      in.readByte();
      return Optional.of(readId(in));
    } catch (IOException | IndexOutOfBoundsException malformed) {
      return Optional.empty();
    }
  }

  private static LogId readId(DataInput in) throws IOException {
    return new LogId(new Epoch(in.readVLong()), new LogPosition(in.readVLong()));
  }

  /** Encodes the record after {@code previous}, with the bytes of the edit's inline parts. */
  public static LogRecord of(
      LogId previous, Epoch epoch, LogPosition knownCommitted, Edit edit, List<byte[]> parts) {
    try {
      ByteBuffersDataOutput head = new ByteBuffersDataOutput();
      head.writeByte((byte) edit.logFormat());
      head.writeVLong(epoch.value());
      head.writeVLong(previous.position().next().value());
      head.writeVLong(previous.epoch().value());
      head.writeVLong(knownCommitted.value());
      EditCodec.write(head, edit);
      long partsBytes = parts.stream().mapToLong(part -> part.length).sum();
      byte[] bytes = new byte[Math.toIntExact(head.size() + partsBytes + TRAILER_BYTES)];
      ByteBuffer out = ValueLayouts.wrap(bytes);
      head.toBufferList().forEach(out::put);
      parts.forEach(out::put);
      out.putInt(Checksums.of(bytes, out.position())).putInt(MAGIC);
      return new LogRecord(bytes);
    } catch (IOException inconsistent) {
      throw new UncheckedIOException(inconsistent);
    }
  }

  /** The encoded record itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }

  public LogId id() {
    return id;
  }

  /** The id of the record before it. */
  public LogId previous() {
    return new LogId(previousEpoch, new LogPosition(id.position().value() - 1));
  }

  /** The files that a node must hold before it appends this record. */
  public List<Blob> needs() {
    return edit.parts().stream().filter(part -> !part.inline()).map(Part::blob).toList();
  }

  /** What its primary knew to be committed when it wrote it. */
  public LogPosition knownCommitted() {
    return knownCommitted;
  }

  public Edit edit() {
    return edit;
  }

  public boolean carriesData() {
    return edit.carriesData();
  }

  /** How a record with this checksum ends. */
  static byte[] trailer(int checksum) {
    return ValueLayouts.wrap(new byte[TRAILER_BYTES]).putInt(checksum).putInt(MAGIC).array();
  }

  /** The checksum of all but its trailer. */
  int checksum() {
    return ValueLayouts.wrap(bytes).getInt(bytes.length - TRAILER_BYTES);
  }

  /** Its bytes, and its offsets, which take up to fifteen times theirs once they are decoded. */
  long heapBytes() {
    int offsets = edit instanceof Edit.Offsets(SourceOffsets reached) ? reached.all().size() : 0;
    return bytes.length + HEAP_BYTES_PER_OFFSET * offsets;
  }

  /** A copy of one of its inline parts. */
  public byte[] bytesOf(Part part) {
    int from = Math.toIntExact(offsetOf(part));
    return Arrays.copyOfRange(bytes, from, from + Math.toIntExact(part.lengthBytes()));
  }

  /** Where one of its inline parts starts. */
  long offsetOf(Part part) {
    return partsOffset
        + edit.parts().stream()
            .takeWhile(earlier -> !earlier.equals(part))
            .filter(Part::inline)
            .mapToLong(Part::lengthBytes)
            .sum();
  }
}
