package tessera.store.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import tessera.store.file.Extent;
import tessera.store.file.ValueLayouts;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.RepairUnit;

/**
 * Records in the midst of a log file that have lost their frames or trailers, so that a peer cannot
 * be asked for them by length and checksum. It is asked for those numbers first, and they are then
 * ordinary damaged records.
 *
 * <p>The sound record that follows them gives the id of the last. Any log with that record has the
 * same ones before it.
 *
 * <pre>
 * name = "records-" firstPosition "-" lastPosition "-" lastEpoch
 * blob = (length:i32 crc32c:i32)...      of each record less its trailer
 * </pre>
 */
public final class LogGap {
  private static final int ENTRY_BYTES = 2 * Integer.BYTES;
  private static final int MOST_RECORDS = Blobs.CHUNK_BYTES / ENTRY_BYTES;

  /** Which records are meant. */
  public record Span(long first, LogId last) {
    private static final Pattern FORM =
        Pattern.compile("records-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

    static Optional<Span> of(long first, LogId last) {
      long count = last.position().value() - first + 1;
      return count > 0 && count <= MOST_RECORDS
          ? Optional.of(new Span(first, last))
          : Optional.empty();
    }

    public static Optional<Span> parse(String name) {
      Matcher match = FORM.matcher(name);
      if (!match.matches()) {
        return Optional.empty();
      }
      var epoch = new Epoch(Long.parseLong(match.group(3)));
      var last = new LogPosition(Long.parseLong(match.group(2)));
      return of(Long.parseLong(match.group(1)), new LogId(epoch, last));
    }

    public List<String> recordNames() {
      return LongStream.rangeClosed(first, last.position().value())
          .mapToObj(LogFile::recordName)
          .toList();
    }

    /** The blob's bytes, if these are those very records, and sound. Reads them all. */
    public Optional<byte[]> describe(List<Extent> records) {
      if (records.size() != count()
          || !records.stream().allMatch(Extent::isSound)
          || !LogFile.decode(records.getLast()).id().equals(last)) {
        return Optional.empty();
      }
      byte[] bytes = new byte[count() * ENTRY_BYTES];
      ByteBuffer out = ValueLayouts.wrap(bytes);
      records.forEach(record -> out.putInt((int) record.lengthBytes()).putInt(record.checksum()));
      return Optional.of(bytes);
    }

    private int count() {
      return (int) (last.position().value() - first + 1);
    }
  }

  private final LogFile file;
  private final Span span;
  private final long fromOffset;
  private final long toOffset;

  LogGap(LogFile file, Span span, long fromOffset, long toOffset) {
    this.file = file;
    this.span = span;
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
  }

  /** What to ask a peer for. It has no checksum. */
  public Blob blob() {
    String name =
        "records-" + span.first + "-" + span.last.position().value() + "-" + span.last.epoch();
    return new Blob(name, (long) span.count() * ENTRY_BYTES, 0);
  }

  /** Whether {@link #frame} has given this piece another checksum. */
  public boolean hasOutdated(RepairUnit piece) {
    return span.recordNames().contains(piece.blob().name()) && !file.framed().contains(piece);
  }

  /** All that {@link #frame} may write to. It has no checksum. */
  public Extent place() {
    return new Extent(file.file(), 0, toOffset, 0);
  }

  /**
   * Durably writes the frames and trailers, unless a peer's numbers do not fill the gap exactly.
   */
  public boolean frame(byte[] described) {
    if (described.length != blob().lengthBytes()) {
      return false;
    }
    ByteBuffer in = ValueLayouts.wrap(described);
    Extent[] records = new Extent[span.count()];
    long offset = fromOffset;
    for (int i = 0; i < records.length; i++) {
      int length = in.getInt();
      if (length <= 0) {
        return false;
      }
      records[i] = new Extent(file.file(), offset + LogFrames.FRAME_BYTES, length, in.getInt());
      offset = records[i].offset() + length + LogRecord.TRAILER_BYTES;
    }
    if (offset != toOffset) {
      return false;
    }
    file.header().restoreMark();
    file.file().sync();
    file.frames().restoreFraming(List.of(records));
    file.file().sync();
    return true;
  }
}
