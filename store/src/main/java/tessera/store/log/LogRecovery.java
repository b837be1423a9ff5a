package tessera.store.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.identity.CommitMarker;
import tessera.store.identity.LogMarker;
import tessera.store.part.RepairUnit;

/** Finds the log that a disk holds: the longest chain of sound records after the checkpoint. */
public final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** What is damaged when records have gone from before a file that is still there. */
  public static final String HOLE = "log";

  private final StoreContext context;
  private final long diskId;
  private final Map<String, DataFile> filesByName = new LinkedHashMap<>();

  /** The files that no later one wholly supersedes, oldest first. */
  private final List<LogFile> chain = new ArrayList<>();

  private final long nextFileNumber;
  private final LogMarker note;
  private final LogId markedCommitted;
  private final long markedSynced;
  private final boolean lacksNewestFile;
  private LogPosition knownCommitted = LogPosition.START;
  private long knownSynced;
  private boolean hasLostRecords;
  private boolean hasHole;
  private @Nullable LogGap gap;

  public LogRecovery(StoreContext context, long diskId, LogMarker note, CommitMarker.Mark marked) {
    this.markedCommitted = marked.committed();
    this.markedSynced = marked.synced().value();
    this.note = note;
    this.context = context;
    this.diskId = diskId;
    List<LogFile.Name> names =
        context.directory().names().stream()
            .flatMap(name -> LogFile.Name.parse(name).stream())
            .filter(name -> name.diskId() == diskId)
            .sorted(Comparator.comparingLong(LogFile.Name::number))
            .toList();
    for (LogFile.Name name : names) {
      chain.removeIf(earlier -> earlier.first() >= name.first());
      LogFile file = LogFile.open(context.directory(), name);
      chain.add(file);
      filesByName.put(name.text(), file.file());
    }
    long newest = names.isEmpty() ? 0 : names.getLast().number();
    nextFileNumber = Math.max(newest, note.newestFile()) + 1;
    lacksNewestFile =
        newest < note.newestFile()
            || (newest > 0 && newest == note.newestFile() && chain.getLast().framed().isEmpty());
  }

  /** The disk id of the log in the directory that goes furthest, unless all are new and empty. */
  public static Optional<Long> findDiskId(StoreContext context) {
    return context.directory().names().stream()
        .flatMap(name -> LogFile.Name.parse(name).stream())
        .filter(
            name -> name.first() > 1 || !LogFile.open(context.directory(), name).framed().isEmpty())
        .max(Comparator.comparingLong(LogFile.Name::first))
        .map(LogFile.Name::diskId);
  }

  /** A log file in which the checkpoint says that a part lies. */
  public DataFile file(String name) {
    DataFile file = filesByName.get(name);
    if (file == null) {
      throw new CorruptDataException(name, "it is missing");
    }
    return file;
  }

  /**
   * Reads and syncs the records after a checkpoint. A torn tail is left behind. If a synced record
   * is damaged, so that a peer's copy can repair it, this throws {@link CorruptDataException}. If
   * synced records have gone with their file, or with their frames and all after them, it notes the
   * loss and keeps those before, unless a later file would be lost by that.
   *
   * @param passedOver where a later checkpoint that is not sound was made. Records before that may
   *     have been deleted on purpose, and all later ones are then still of use with it.
   */
  public Log recover(LogId checkpoint, LogPosition passedOver) {
    Log log = read(checkpoint, Set.of());
    if (hasLostRecords && passedOver.isAfter(log.last().position())) {
      throw new CorruptDataException("the checkpoint at " + passedOver, "wrong checksum");
    }
    requireNoHole(log);
    if (hasLostRecords) {
      LOG.error(
          "The log has lost synced records after {}, so this node is no witness to what it had{}",
          log.last(),
          lacksNewestFile ? ": its newest file is missing or empty" : "");
      note.noteLoss();
    }
    chain.forEach(file -> file.writeAgainAfter(knownSynced));
    chain.forEach(this::supplyLostMark);
    log.syncNow();
    return log;
  }

  /**
   * A power cut may keep a new file's records and not its header, which {@link #lastSynced} needs.
   * And a torn header must be whole before it changes: torn again, it would match no position.
   */
  private void supplyLostMark(LogFile file) {
    LogHeader header = file.header();
    if (!header.hasLostMark()) {
      return;
    }
    if (file.number() <= note.newestFile()) {
      header.markSynced(new LogPosition(header.presumedMark()));
    } else if (file.end() > file.first()) {
      header.markSynced(new LogPosition(Math.min(knownSynced, file.first() - 1)));
    }
  }

  /**
   * Only reads, and stops short of a damaged record or a {@link LogGap} that it may give up. A sync
   * would mark that as the end, and the damage would pass for a torn tail ever after.
   */
  public Log read(LogId checkpoint, Set<String> mayGiveUp) {
    long wanted = checkpoint.position().next().value();
    while (chain.size() > 1 && chain.get(1).first() <= wanted) {
      chain.removeFirst();
    }
    if (chain.isEmpty() || chain.getFirst().first() > wanted) {
      throw new CorruptDataException("the log", "no file holds record " + wanted);
    }
    Log log =
        new Log(
            context, diskId, checkpoint, nextFileNumber, number -> note.noteFile(diskId, number));
    long reached = chain.getFirst().first();
    long synced = Math.max(checkpoint.position().value(), lastSynced());
    boolean framed = false;
    int lastScanned = 0;
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      long limit = limitOf(i);
      try {
        synced = Math.max(synced, Math.min(file.header().syncedMark(), limit - 1));
        if (file.first() != reached) {
          continue;
        }
        lastScanned = i;
        log.adopt(file);
        scan(file, limit, log);
        if (file.end() <= Math.min(synced, limit - 1)) {
          mendTrailers(i, synced);
          scan(file, limit, log);
        }
        reached = file.end();
        framed = reached < limit && file.nextIsFramed();
      } catch (CorruptDataException unreadable) {
        if (file.first() > reached || !failAtGap(i, mayGiveUp)) {
          throw unreadable;
        }
        lastScanned = i;
        reached = file.end();
        synced = Math.max(synced, reached);
        break;
      }
      if (reached < limit && file.nextIsUnshippable()) {
        // A commit needs a standby's copy, so neither it nor any later record was acknowledged.
        LOG.warn(
            "Dropping the log from record {}: it is too large to send, so was never committed",
            reached);
        synced = reached - 1;
        break;
      }
    }
    if ((reached <= synced || lacksNewestFile) && failAtGap(lastScanned, mayGiveUp)) {
      framed = false;
    }
    boolean repairable = framed && !mayGiveUp.contains(LogFile.recordName(reached));
    if (reached <= synced && (repairable || reached < wanted)) {
      gap = repairable ? chain.get(lastScanned).nextAsGap().orElse(null) : gap;
      throw new CorruptDataException(LogFile.recordName(reached), "it was synced and is lost");
    }
    knownSynced = synced;
    hasHole = reached <= synced && lastScanned < chain.size() - 1;
    hasLostRecords = reached <= synced || lacksNewestFile;
    return log;
  }

  /** Only a file that has been synced is sure to have had a header. */
  private long lastSynced() {
    long synced = markedSynced;
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      boolean isLost = file.number() <= note.newestFile() && file.header().hasLostMark();
      long mark = isLost ? file.header().presumedMark() : file.header().readableSyncedMark();
      synced = Math.max(synced, Math.min(mark, limitOf(i) - 1));
    }
    return synced;
  }

  /** Those of later files too, since a peer may need such a record before this node can go on. */
  private void mendTrailers(int firstFile, long synced) {
    for (int i = firstFile; i < chain.size(); i++) {
      chain.get(i).mendTrailersUpTo(Math.min(synced, limitOf(i) - 1));
    }
  }

  /** Throws if a later file follows the records that {@link #read} has found to be lost. */
  public void requireNoHole(Log read) {
    if (hasHole) {
      throw new CorruptDataException(HOLE, "the records after " + read.last() + " are missing");
    }
  }

  /** Throws if a file goes on after a gap, unless that may be given up. Gives whether it does. */
  private boolean failAtGap(int index, Set<String> mayGiveUp) {
    gap = chain.get(index).gap(limitOf(index)).orElse(null);
    if (gap != null && !mayGiveUp.contains(gap.blob().name())) {
      throw new CorruptDataException(gap.blob().name(), "they have lost their frames");
    }
    return gap != null;
  }

  /** The gap at which {@link #recover} has stopped, if it has. */
  public Optional<LogGap> gap() {
    return Optional.ofNullable(gap);
  }

  /** The greatest position that a recovered record, its frame or the marker says was committed. */
  public LogPosition knownCommitted() {
    return knownCommitted;
  }

  /** The records that the files seem to hold, sound or not. */
  public List<RepairUnit> framed() {
    List<RepairUnit> framed = new ArrayList<>();
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      file.framed().stream().limit(limitOf(i) - file.first()).forEach(framed::add);
    }
    return framed;
  }

  /** Whether the files may hold records after this position that are not {@link #framed}. */
  public boolean mayGoBeyond(long position) {
    return lacksNewestFile || chain.stream().anyMatch(file -> file.mayGoBeyond(position));
  }

  /** How far the records that follow a checkpoint are sound. */
  public ValidLogEnd soundEnd(LogId checkpoint) {
    long floor = checkpoint.position().value();
    NavigableMap<Long, Extent> sound = new TreeMap<>();
    for (RepairUnit record : framed()) {
      long position = LogFile.positionOfRecord(record.blob().name()).orElseThrow();
      if (position > floor) {
        if (position != floor + sound.size() + 1 || !record.extent().isSound()) {
          break;
        }
        sound.put(position, record.extent());
      }
    }
    return ValidLogEnd.of(
        sound.isEmpty() ? checkpoint : LogFile.decode(sound.lastEntry().getValue()).id(),
        checkpoint.position(),
        position -> LogFile.decode(Objects.requireNonNull(sound.get(position.value()))));
  }

  /**
   * How far the files show that the log goes, by their marks and their sound records.
   *
   * @param checkpointBegun where the last checkpoint was made, whether or not it is sound
   */
  public LogReach reach(LogId checkpoint, LogPosition checkpointBegun) {
    NavigableMap<LogPosition, Epoch> epochs = new TreeMap<>();
    epochs.put(checkpoint.position(), checkpoint.epoch());
    LogPosition committed = checkpointBegun.max(checkpoint.position());
    long synced = Math.max(committed.value(), lastSynced());
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      long limit = limitOf(i);
      for (Iterator<LogFrames.Found> sound = file.soundRecords().iterator(); sound.hasNext(); ) {
        LogFrames.Found found = sound.next();
        LogRecord record = found.record();
        if (record.id().position().value() < limit) {
          epochs.put(record.id().position(), record.id().epoch());
          committed = committed.max(committedGiven(found));
        }
      }
    }
    Map.Entry<LogPosition, Epoch> last = epochs.lastEntry();
    Map.Entry<LogPosition, Epoch> known = Objects.requireNonNull(epochs.floorEntry(committed));
    return new LogReach(
        new LogId(last.getValue(), last.getKey().max(new LogPosition(synced))),
        new LogId(known.getValue(), known.getKey()));
  }

  /** The parts that lie in its sound records, which a damaged checkpoint can no longer find. */
  public List<RepairUnit> inlineParts() {
    return chain.stream().flatMap(LogFile::inlineParts).toList();
  }

  /** The marker speaks for all earlier records of its epoch, since one leader wrote those. */
  private LogPosition committedGiven(LogFrames.Found found) {
    LogRecord record = found.record();
    if (found.isCommitted()) {
      return record.id().position();
    }
    return record.id().epoch().equals(markedCommitted.epoch())
        ? record.knownCommitted().max(markedCommitted.position().min(record.id().position()))
        : record.knownCommitted();
  }

  /** The position at which a file of the chain is superseded. */
  private long limitOf(int index) {
    return index + 1 < chain.size() ? chain.get(index + 1).first() : Long.MAX_VALUE;
  }

  private void scan(LogFile file, long limit, Log log) {
    while (file.end() <= log.retainedAfter().value()) {
      if (!file.skip()) {
        return;
      }
    }
    while (file.end() < limit && !file.nextIsUnshippable()) {
      Optional<LogFrames.Found> next = file.peek();
      if (next.isEmpty()) {
        return;
      }
      LogRecord record = next.get().record();
      if (!record.previous().equals(log.last())) {
        return;
      }
      log.advanceTo(record);
      knownCommitted = knownCommitted.max(committedGiven(next.get()));
      file.accept(record);
    }
  }
}
