package tessera.store.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.config.SizeLimits;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.HeaderFormat;
import tessera.store.file.ValueLayouts;
import tessera.store.id.LogPosition;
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
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final Pattern RECORD_NAME = Pattern.compile("record-(\\d{1,18})");
  private static final HeaderFormat HEADER = new HeaderFormat(0x474c5354, 1, 1); // "TSLG"
  private static final int HEADER_CHECKSUM_OFFSET = HEADER.sizeBytes() - Integer.BYTES;

  /** A new file's header may name a position so far before its first. */
  private static final int MOST_UNSYNCED_RECORDS = 1 << 16;

  static final int FRAME_BYTES = 2 * Integer.BYTES;
  private static final int BLOCK_BYTES = 4096;
  private static final int SEARCH_BYTES = 64 << 10;
  private static final int COMMITTED_MASK = 0x4d435354; // "TSCM"
  private static final long UNSIZED = -1;
  private static final long SEALED = 0;

  private final Name name;
  private final DataFile file;
  private final List<Extent> records = new ArrayList<>();
  private long endOffset = HEADER.sizeBytes();
  private long capacityBytes = UNSIZED;

  /** What the header is to say, if there was no room for one. */
  private @Nullable LogPosition unwrittenMark;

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
    for (int length; (length = found.repairedFrameLength(offset)) > 0; ) {
      offset += FRAME_BYTES + length;
    }
    found.file.usedUpTo(Math.min(offset, found.file.length()));
    found.capacityBytes = SEALED;
    return found;
  }

  DataFile file() {
    return file;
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
    long offset = HEADER.sizeBytes();
    for (int length; (length = readableFrameLength(offset)) > 0; offset += FRAME_BYTES + length) {
      framed.add(unread(offset, length));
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
    if (unwrittenMark != null) {
      // In a synced file without a header, a torn record would pass for a damaged one.
      writeMark(unwrittenMark);
    }
    int length = record.bytes().length;
    if (capacityBytes == UNSIZED) {
      long wanted = Math.max(usualBytes, endOffset + FRAME_BYTES + length);
      file.extendSparsely(wanted);
      capacityBytes = wanted;
    }
    try {
      file.overwrite(endOffset, frame(endOffset, length, isCommitted));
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
      // Or the next start would count the hole as taken. See lengthOfSoundRecord for the last byte.
      file.overwrite(endOffset, new byte[FRAME_BYTES + 1]);
    } catch (DiskFullException neverWritten) {
      // Then there is no frame either.
    }
  }

  /** Puts right the frames and trailers, which belong to no piece that a peer could supply. */
  void restoreFraming() {
    restoreFraming(records);
  }

  void restoreFraming(List<Extent> ofRecords) {
    for (Extent record : ofRecords) {
      long frameOffset = record.offset() - FRAME_BYTES;
      int length = (int) record.lengthBytes() + LogRecord.TRAILER_BYTES;
      restore(frameOffset, frame(frameOffset, length, isFramedAsCommitted(frameOffset, length)));
      restore(record.offset() + record.lengthBytes(), LogRecord.trailer(record.checksum()));
    }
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
    int length = readableFrameLength(endOffset);
    long magicOffset = endOffset + FRAME_BYTES + length - Integer.BYTES;
    if (length > 0
        && ValueLayouts.wrap(file.salvage(magicOffset, Integer.BYTES)).getInt()
            == LogRecord.MAGIC) {
      return Optional.empty();
    }
    return soundRecordFrom(endOffset + 1)
        .flatMap(
            next ->
                LogGap.Span.of(end(), next.record.previous())
                    .filter(span -> span.last().position().value() < limit)
                    .map(span -> new LogGap(this, span, endOffset, next.frameOffset)));
  }

  /** Replaces a header that is lost. */
  void restoreMark() {
    if (hasLostMark()) {
      file.overwrite(0, HEADER.encode(presumedMark()));
    }
  }

  boolean hasLostMark() {
    return file.length() < HEADER.sizeBytes()
        || HEADER.decode(file.salvage(0, HEADER.sizeBytes())).isEmpty();
  }

  /**
   * What a header that fails its checksum stands for. One that is torn or slightly damaged still
   * has a true position's checksum, or that position with some of it. Otherwise any record may have
   * been synced. Reads the whole file.
   */
  long presumedMark() {
    long last = lastFound();
    ByteBuffer header =
        ValueLayouts.wrap(
            Arrays.copyOf(
                file.salvage(0, (int) Math.min(file.length(), HEADER.sizeBytes())),
                HEADER.sizeBytes()));
    int checksum = header.getInt(HEADER_CHECKSUM_OFFSET);
    long named = header.getLong(HEADER_CHECKSUM_OFFSET - Long.BYTES);
    return LongStream.rangeClosed(Math.max(0, first() - MOST_UNSYNCED_RECORDS), last)
        .filter(position -> headerChecksum(position) == checksum)
        .findAny()
        .orElse(
            0 <= named && named <= last && bytesInCommon(headerChecksum(named), checksum) > 0
                ? named
                : last);
  }

  private static int headerChecksum(long synced) {
    return ValueLayouts.wrap(HEADER.encode(synced)).getInt(HEADER_CHECKSUM_OFFSET);
  }

  private static long bytesInCommon(int one, int other) {
    return IntStream.range(0, Integer.BYTES)
        .filter(i -> (byte) ((one ^ other) >> (Byte.SIZE * i)) == 0)
        .count();
  }

  /** The position of its last record that is framed or sound, or 0. */
  private long lastFound() {
    int framed = framed().size();
    return soundRecords()
        .mapToLong(found -> found.record.id().position().value())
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
        .forEach(record -> mendTrailer(record.extent()));
  }

  private void mendTrailer(Extent record) {
    try {
      int checksum = record.presentChecksum();
      if (bytesInCommon(checksum, record.checksum()) >= Integer.BYTES - 1) {
        restore(record.offset() + record.lengthBytes(), LogRecord.trailer(checksum));
      }
    } catch (CorruptDataException | DiskFullException failure) {
      LOG.warn("Cannot mend the record at byte {} of {}", record.offset(), file.name());
    }
  }

  /**
   * During recovery: the next record, which is framed and damaged, as a gap. Its checksum may be
   * what is damaged, and no peer would then know it by that.
   */
  Optional<LogGap> nextAsGap() {
    int length = readableFrameLength(endOffset);
    long after = endOffset + FRAME_BYTES + length;
    return soundRecordAt(after)
        .map(next -> next.record.previous())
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
        HEADER.sizeBytes()
            + framed().stream()
                .mapToLong(
                    record -> FRAME_BYTES + record.extent().lengthBytes() + LogRecord.TRAILER_BYTES)
                .sum();
    try {
      return first() > position + 1
          || syncedMark() > position
          || soundRecordFrom(framedEnd).isPresent();
    } catch (CorruptDataException unreadable) {
      return true;
    }
  }

  /** Every sound record, those behind damage too. Reads the whole file. */
  Stream<Found> soundRecords() {
    return soundRecordsFrom(HEADER.sizeBytes());
  }

  /** The parts that lie in those. */
  Stream<RepairUnit> inlineParts() {
    return soundRecords().flatMap(this::inlineParts);
  }

  private Stream<RepairUnit> inlineParts(Found found) {
    long start = found.frameOffset + FRAME_BYTES;
    return found.record.edit().parts().stream()
        .filter(Part::inline)
        .map(
            part ->
                new RepairUnit(part.blob(), part.at(file, start + found.record.offsetOf(part))));
  }

  private Stream<Found> soundRecordsFrom(long offset) {
    return Stream.iterate(
            soundRecordFrom(offset),
            Optional::isPresent,
            found -> soundRecordFrom(found.orElseThrow().endOffset()))
        .map(Optional::orElseThrow);
  }

  record Found(long frameOffset, LogRecord record, boolean isCommitted) {
    long endOffset() {
      return frameOffset + FRAME_BYTES + record.bytes().length;
    }
  }

  private Optional<Found> soundRecordFrom(long from) {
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

  private Optional<Found> soundRecordAt(long frameOffset) {
    return recordAt(frameOffset, readableFrameLength(frameOffset));
  }

  /** During recovery: the sound record that follows those accepted so far, if there is one. */
  Optional<Found> peek() {
    return recordAt(endOffset, frameLength(endOffset));
  }

  private Optional<Found> recordAt(long frameOffset, int length) {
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

  /** During recovery: whether a record is framed next, sound or not. */
  boolean nextIsFramed() {
    return frameLength(endOffset) > 0;
  }

  /** During recovery: whether the next record is too large ever to have been sent to a standby. */
  boolean nextIsUnshippable() {
    return frameLength(endOffset) > SizeLimits.FIRST_RELEASE_FRAME_BYTES;
  }

  /** During recovery: passes over a record that nothing needs, if it is framed. */
  boolean skip() {
    int length = frameLength(endOffset);
    if (length > 0) {
      records.add(unread(endOffset, length));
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

  /** Takes no more records. */
  void seal() {
    capacityBytes = SEALED;
  }

  boolean isSealed() {
    return capacityBytes == SEALED;
  }

  /** The position that the header says was synced, or 0. */
  long syncedMark() {
    if (file.length() < HEADER.sizeBytes()) {
      return 0;
    }
    return HEADER.decode(file.read(0, HEADER.sizeBytes())).map(values -> values[0]).orElse(0L);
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

  private void writeMark(LogPosition synced) {
    file.overwrite(0, HEADER.encode(synced.value()));
    unwrittenMark = null;
  }

  private List<RepairUnit> pieces(List<Extent> extents) {
    return IntStream.range(0, extents.size())
        .mapToObj(i -> RepairUnit.of(recordName(name.first + i), extents.get(i)))
        .toList();
  }

  /** The record in a frame, with the checksum that its trailer gives. */
  private Extent unread(long frameOffset, int length) {
    long offset = frameOffset + FRAME_BYTES;
    int checkedBytes = length - LogRecord.TRAILER_BYTES;
    int checksum = ValueLayouts.wrap(file.salvage(offset + checkedBytes, Integer.BYTES)).getInt();
    return new Extent(file, offset, checkedBytes, checksum);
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

  private byte[] frame(long offset, int length, boolean isCommitted) {
    return ValueLayouts.wrap(new byte[FRAME_BYTES])
        .putInt(length)
        .putInt(check(offset, length) ^ (isCommitted ? COMMITTED_MASK : 0))
        .array();
  }

  private int repairedFrameLength(long offset) {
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

  /** Not for finding where the log ends: a frame that cannot be read is no sign of that. */
  private int readableFrameLength(long offset) {
    try {
      return frameLength(offset);
    } catch (CorruptDataException unreadable) {
      return 0;
    }
  }

  /** The length of the record framed here, or 0. Not through the mapping, which may be a hole. */
  private int frameLength(long offset) {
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

  private boolean isCheck(int found, long offset, int length) {
    int mask = found ^ check(offset, length);
    return mask == 0 || mask == COMMITTED_MASK;
  }

  private int check(long offset, int length) {
    long place = name.diskId ^ (name.number << 40) ^ offset;
    return Long.hashCode(place * 0x9e3779b97f4a7c15L) ^ length;
  }
}
