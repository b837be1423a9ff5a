package tessera.store.log;

import static tessera.store.log.LogFrames.FRAME_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.io.CorruptDataException;
import tessera.store.config.SizeLimits;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.ValueLayouts;
import tessera.store.log.LogFrames.Found;
import tessera.store.part.Part;
import tessera.store.part.RepairUnit;

/**
 * One file of the log. No byte of a record is ever changed or cut off: a file ends where the name
 * of a later one says that that one begins.
 *
 * <pre>
 * name   = "log-" diskId:hex "-" number "-" firstPosition
 * file   = header frame... zeros
 * header = stamp(synced)                 rewritten after each sync, and itself synced by the next
 * frame  = length:i32 check:i32 record
 * </pre>
 *
 * The header tells a torn tail from damage: the log must reach the position that it names. A
 * frame's check depends on its place, so that a record's content cannot pass for a frame. It also
 * says whether the record was committed when it came, so no power cut leaves the record without
 * that.
 */
final class LogFile {
  private static final Pattern RECORD_NAME = Pattern.compile("record-(\\d{1,18})");
  private static final int BLOCK_BYTES = 4096;
  private static final long UNSIZED = -1;
  private static final long SEALED = 0;

  private final Name name;
  private final DataFile file;
  private final LogHeader header;
  private final LogFrames frames;
  private final List<Extent> records = new ArrayList<>();
  private long endOffset = LogHeader.BYTES;
  private long capacityBytes = UNSIZED;

  /** Whether its name is sure to survive a power cut. */
  boolean isListed;

  record Name(long diskId, long number, long first) {
    private static final Pattern FORM =
        Pattern.compile("log-([0-9a-f]{1,16})-([0-9]{1,18})-([0-9]{1,18})");

    static Optional<Name> parse(String text) {
      Matcher match = FORM.matcher(text);
      if (!match.matches()) {
        return Optional.empty();
      }
      return Optional.of(
          new Name(
              Long.parseUnsignedLong(match.group(1), 16),
              Long.parseLong(match.group(2)),
              Long.parseLong(match.group(3))));
    }

    String text() {
      return "log-" + Long.toHexString(diskId) + "-" + number + "-" + first;
    }
  }

  private LogFile(Name name, DataFile file) {
    this.name = name;
    this.file = file;
    this.frames = new LogFrames(name, file);
    this.header = new LogHeader(file, name.first, this::lastFound);
  }

  /** Creates a file that takes no room until it is written. */
  static LogFile create(DataDirectory directory, Name name) {
    return new LogFile(name, directory.create(name.text()));
  }

  /**
   * Opens a file for reading, and puts right the frames of sound records. What follows its last
   * record is unknown, so it takes no more.
   */
  static LogFile open(DataDirectory directory, Name name) {
    LogFile found = new LogFile(name, directory.open(name.text()));
    long offset = found.endOffset;
    for (int length; (length = found.frames.repairedFrameLength(offset)) > 0; ) {
      offset += FRAME_BYTES + length;
    }
    found.file.usedUpTo(Math.min(offset, found.file.length()));
    found.capacityBytes = SEALED;
    return found;
  }

  DataFile file() {
    return file;
  }

  LogHeader header() {
    return header;
  }

  LogFrames frames() {
    return frames;
  }

  long number() {
    return name.number;
  }

  long first() {
    return name.first;
  }

  /** The position after its last record. */
  long end() {
    return name.first + records.size();
  }

  /** Each record that was accepted, less its trailer. */
  List<RepairUnit> records() {
    return pieces(records);
  }

  /** What its frames say that it holds, whether or not that is sound. */
  List<RepairUnit> framed() {
    List<Extent> framed = new ArrayList<>();
    long offset = LogHeader.BYTES;
    for (int length;
        (length = frames.readableFrameLength(offset)) > 0;
        offset += FRAME_BYTES + length) {
      framed.add(frames.unread(offset, length));
    }
    return pieces(framed);
  }

  /** What a record is called when it is damaged, or asked for. */
  static String recordName(long position) {
    return "record-" + position;
  }

  static Optional<Long> positionOfRecord(String recordName) {
    Matcher match = RECORD_NAME.matcher(recordName);
    return match.matches() ? Optional.of(Long.parseLong(match.group(1))) : Optional.empty();
  }

  Extent extentOf(long position) {
    return records.get(Math.toIntExact(position - name.first));
  }

  boolean hasRoomFor(LogRecord record) {
    return capacityBytes == UNSIZED
        || endOffset + FRAME_BYTES + record.bytes().length <= capacityBytes;
  }

  /** The first record fixes the file's length, so that one mapping serves for all of them. */
  void append(LogRecord record, boolean isCommitted, long usualBytes) {
    header.beforeAppend();
    int length = record.bytes().length;
    if (capacityBytes == UNSIZED) {
      long wanted = Math.max(usualBytes, endOffset + FRAME_BYTES + length);
      file.extendSparsely(wanted);
      capacityBytes = wanted;
    }
    try {
      file.overwrite(endOffset, frames.frame(endOffset, length, isCommitted));
      file.write(endOffset + FRAME_BYTES, record.bytes());
    } catch (DiskFullException full) {
      if (full.isQuota()) {
        freeTornRecord();
      }
      throw full;
    }
    accept(record);
  }

  /** A quota cannot be seen beforehand, so the record that meets it may have taken much room. */
  private void freeTornRecord() {
    try {
      file.freeFrom(Math.ceilDiv(endOffset + FRAME_BYTES, BLOCK_BYTES) * BLOCK_BYTES);
    } catch (DiskFullException full) {
      seal(); // It may have been left short.
      return;
    }
    try {
      // Or the next start would count the hole as taken. See LogFrames for the last byte.
      file.overwrite(endOffset, new byte[FRAME_BYTES + 1]);
    } catch (DiskFullException neverWritten) {
      // Then there is no frame either.
    }
  }

  /** Puts right the frames and trailers, which belong to no piece that a peer could supply. */
  void restoreFraming() {
    frames.restoreFraming(records);
  }

  LogRecord read(long position) {
    Extent extent = extentOf(position);
    int length = (int) extent.lengthBytes() + LogRecord.TRAILER_BYTES;
    try {
      return LogRecord.decode(file.read(extent.offset(), length));
    } catch (CorruptDataException damage) {
      throw new CorruptDataException(recordName(position), "it has changed in " + file.name());
    }
  }

  /** A record whose bytes, less the trailer, are known to be sound. */
  static LogRecord decode(Extent sound) {
    int length = (int) sound.lengthBytes();
    byte[] bytes =
        Arrays.copyOf(sound.file().read(sound.offset(), length), length + LogRecord.TRAILER_BYTES);
    System.arraycopy(
        LogRecord.trailer(sound.checksum()), 0, bytes, length, LogRecord.TRAILER_BYTES);
    return LogRecord.decode(bytes);
  }

  /**
   * During recovery: the gap that follows the records accepted so far, if the next has lost its
   * frame or its trailer and a sound one lies further on, before this position. Reads that far.
   */
  Optional<LogGap> gap(long limit) {
    int length = frames.readableFrameLength(endOffset);
    long magicOffset = endOffset + FRAME_BYTES + length - Integer.BYTES;
    if (length > 0
        && ValueLayouts.wrap(file.salvage(magicOffset, Integer.BYTES)).getInt()
            == LogRecord.MAGIC) {
      return Optional.empty();
    }
    return frames
        .soundRecordFrom(endOffset + 1)
        .flatMap(
            next ->
                LogGap.Span.of(end(), next.record().previous())
                    .filter(span -> span.last().position().value() < limit)
                    .map(span -> new LogGap(this, span, endOffset, next.frameOffset())));
  }

  /** The position of its last record that is framed or sound, or 0. */
  private long lastFound() {
    int framed = framed().size();
    return soundRecords()
        .mapToLong(found -> found.record().id().position().value())
        .reduce(framed == 0 ? 0 : first() + framed - 1, Math::max);
  }

  /**
   * During recovery: puts right the trailers of the records up to this position, if their content
   * has all of the checksum but one byte. Not for a torn tail, whose trailer may be missing because
   * the write was refused.
   */
  void mendTrailersUpTo(long synced) {
    framed().stream()
        .limit(Math.max(0, synced - first() + 1))
        .skip(records.size())
        .forEach(record -> frames.mendTrailer(record.extent()));
  }

  /**
   * During recovery: the next record, which is framed and damaged, as a gap. Its checksum may be
   * what is damaged, and no peer would then know it by that.
   */
  Optional<LogGap> nextAsGap() {
    int length = frames.readableFrameLength(endOffset);
    long after = endOffset + FRAME_BYTES + length;
    return frames
        .soundRecordAt(after)
        .map(next -> next.record().previous())
        .or(
            () ->
                LogRecord.claimedId(
                    file.salvage(endOffset + FRAME_BYTES, Math.min(length, BLOCK_BYTES))))
        .filter(id -> id.position().value() == end())
        .map(id -> new LogGap(this, new LogGap.Span(end(), id), endOffset, after));
  }

  /** Whether its header, or a sound record behind a lost frame, shows that it goes further. */
  boolean mayGoBeyond(long position) {
    long framedEnd =
        LogHeader.BYTES
            + framed().stream()
                .mapToLong(
                    record -> FRAME_BYTES + record.extent().lengthBytes() + LogRecord.TRAILER_BYTES)
                .sum();
    try {
      return first() > position + 1
          || header.syncedMark() > position
          || frames.soundRecordFrom(framedEnd).isPresent();
    } catch (CorruptDataException unreadable) {
      return true;
    }
  }

  /** Every sound record, those behind damage too. Reads the whole file. */
  Stream<Found> soundRecords() {
    return frames.soundRecordsFrom(LogHeader.BYTES);
  }

  /** The parts that lie in those. */
  Stream<RepairUnit> inlineParts() {
    return soundRecords().flatMap(this::inlineParts);
  }

  private Stream<RepairUnit> inlineParts(Found found) {
    long start = found.frameOffset() + FRAME_BYTES;
    return found.record().edit().parts().stream()
        .filter(Part::inline)
        .map(
            part ->
                new RepairUnit(part.blob(), part.at(file, start + found.record().offsetOf(part))));
  }

  /** During recovery: the sound record that follows those accepted so far, if there is one. */
  Optional<Found> peek() {
    return frames.recordAt(endOffset, frames.frameLength(endOffset));
  }

  /** During recovery: whether a record is framed next, sound or not. */
  boolean nextIsFramed() {
    return frames.frameLength(endOffset) > 0;
  }

  /** During recovery: whether the next record is too large ever to have been sent to a standby. */
  boolean nextIsUnshippable() {
    return frames.frameLength(endOffset) > SizeLimits.FIRST_RELEASE_FRAME_BYTES;
  }

  /** During recovery: passes over a record that nothing needs, if it is framed. */
  boolean skip() {
    int length = frames.frameLength(endOffset);
    if (length > 0) {
      records.add(frames.unread(endOffset, length));
      endOffset += FRAME_BYTES + length;
    }
    return length > 0;
  }

  /** Counts in the record that stands after the last. */
  void accept(LogRecord record) {
    int length = record.bytes().length;
    long offset = endOffset + FRAME_BYTES;
    records.add(new Extent(file, offset, length - LogRecord.TRAILER_BYTES, record.checksum()));
    endOffset = offset + length;
  }

  /** During recovery: see {@link DataFile#writeAgain}. */
  void writeAgainAfter(long position) {
    long from = Math.max(position + 1, name.first);
    if (from < end()) {
      file.writeAgain(extentOf(from).offset() - FRAME_BYTES, endOffset);
    }
  }

  /** Forgets the records from this position on, and takes no more. */
  void endAt(long position) {
    records.subList(Math.toIntExact(position - name.first), records.size()).clear();
    seal();
  }

  /** What it holds beyond its last record, as when the later ones were dropped. */
  long droppedBytes() {
    if (records.isEmpty()) {
      return 0;
    }
    Extent last = records.getLast();
    return Math.max(
        0, file.usedBytes() - last.offset() - last.lengthBytes() - LogRecord.TRAILER_BYTES);
  }

  /** Takes no more records. */
  void seal() {
    capacityBytes = SEALED;
  }

  boolean isSealed() {
    return capacityBytes == SEALED;
  }

  private List<RepairUnit> pieces(List<Extent> extents) {
    return IntStream.range(0, extents.size())
        .mapToObj(i -> RepairUnit.of(recordName(name.first + i), extents.get(i)))
        .toList();
  }
}
