package tessera.store.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.Host;
import tessera.store.file.LogNote;
import tessera.store.part.Piece;

/** Finds the log that a disk holds: the longest chain of sound records after the checkpoint. */
public final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  private final Host host;
  private final long diskId;
  private final Map<String, DataFile> filesByName = new LinkedHashMap<>();

  /** The files that no later one wholly supersedes, oldest first. */
  private final List<LogFile> chain = new ArrayList<>();

  private final long nextFileNumber;
  private final LogNote note;
  private final boolean lacksNewestFile;
  private Position knownCommitted = Position.START;

  public LogRecovery(Host host, long diskId, LogNote note) {
    this.note = note;
    this.host = host;
    this.diskId = diskId;
    List<LogFile.Name> names =
        host.directory().names().stream()
            .flatMap(name -> LogFile.Name.parse(name).stream())
            .filter(name -> name.diskId() == diskId)
            .sorted(Comparator.comparingLong(LogFile.Name::number))
            .toList();
    for (LogFile.Name name : names) {
      chain.removeIf(earlier -> earlier.first() >= name.first());
      LogFile file = LogFile.open(host.directory(), name);
      chain.add(file);
      filesByName.put(name.text(), file.file());
    }
    long newest = names.isEmpty() ? 0 : names.getLast().number();
    nextFileNumber = Math.max(newest, note.newestFile()) + 1;
    lacksNewestFile =
        newest < note.newestFile()
            || (newest > 0 && newest == note.newestFile() && chain.getLast().framed().isEmpty());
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
   * is damaged, so that a peer's copy can mend it, this throws {@link CorruptDataException}. If
   * synced records have gone with their frames or their file, it notes the loss and keeps those
   * before. So it does for a damaged record that it may give up.
   */
  public Log recover(LogId checkpoint, Set<String> mayGiveUp) {
    long wanted = checkpoint.position().next().value();
    while (chain.size() > 1 && chain.get(1).first() <= wanted) {
      chain.removeFirst();
    }
    if (chain.isEmpty() || chain.getFirst().first() > wanted) {
      throw new CorruptDataException("the log", "no file holds record " + wanted);
    }
    Log log =
        new Log(host, diskId, checkpoint, nextFileNumber, number -> note.noteFile(diskId, number));
    long reached = chain.getFirst().first();
    long synced = checkpoint.position().value();
    boolean framed = false;
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      long limit = limitOf(i);
      synced = Math.max(synced, Math.min(file.syncedMark(), limit - 1));
      if (file.first() == reached) {
        scan(file, limit, log);
        reached = file.end();
        framed = reached < limit && file.nextIsFramed();
        if (reached < limit && file.nextIsUnshippable()) {
          // A commit needs a standby's copy, so neither it nor any later record was acknowledged.
          LOG.warn(
              "Dropping the log from record {}: it is too large to send, so was never committed",
              reached);
          synced = reached - 1;
          break;
        }
      }
    }
    boolean mendable = framed && !mayGiveUp.contains(LogFile.recordName(reached));
    if (reached <= synced && (mendable || reached < wanted)) {
      throw new CorruptDataException(LogFile.recordName(reached), "it was synced and is lost");
    }
    if (reached <= synced || lacksNewestFile) {
      LOG.error(
          "The log has lost synced records after {}, so this node is no witness to what it had{}",
          log.last(),
          lacksNewestFile ? ": its newest file is missing or empty" : "");
      note.noteLoss();
    }
    log.syncNow();
    return log;
  }

  /** The greatest position that a recovered record says was committed. */
  public Position knownCommitted() {
    return knownCommitted;
  }

  /** The records that the files seem to hold, sound or not. */
  public List<Piece> framed() {
    List<Piece> framed = new ArrayList<>();
    for (int i = 0; i < chain.size(); i++) {
      LogFile file = chain.get(i);
      file.framed().stream().limit(limitOf(i) - file.first()).forEach(framed::add);
    }
    return framed;
  }

  /** How far the records that follow a checkpoint are sound. */
  public SoundEnd soundEnd(LogId checkpoint) {
    long floor = checkpoint.position().value();
    NavigableMap<Long, Extent> sound = new TreeMap<>();
    for (Piece record : framed()) {
      long position = LogFile.positionOfRecord(record.blob().name()).orElseThrow();
      if (position > floor) {
        if (position != floor + sound.size() + 1 || !record.extent().isSound()) {
          break;
        }
        sound.put(position, record.extent());
      }
    }
    return SoundEnd.of(
        sound.isEmpty() ? checkpoint : decode(sound.lastEntry().getValue()).id(),
        checkpoint.position(),
        position -> decode(Objects.requireNonNull(sound.get(position.value()))));
  }

  private static LogRecord decode(Extent sound) {
    int length = (int) sound.lengthBytes();
    byte[] bytes =
        Arrays.copyOf(sound.file().read(sound.offset(), length), length + LogRecord.TRAILER_BYTES);
    System.arraycopy(
        LogRecord.trailer(sound.checksum()), 0, bytes, length, LogRecord.TRAILER_BYTES);
    return LogRecord.decode(bytes);
  }

  /** The position at which a file of the chain is superseded. */
  private long limitOf(int index) {
    return index + 1 < chain.size() ? chain.get(index + 1).first() : Long.MAX_VALUE;
  }

  private void scan(LogFile file, long limit, Log log) {
    log.adopt(file);
    while (file.end() <= log.retainedAfter().value()) {
      if (!file.skip()) {
        return;
      }
    }
    while (file.end() < limit && !file.nextIsUnshippable()) {
      Optional<LogRecord> next = file.peek();
      if (next.isEmpty()) {
        return;
      }
      LogRecord record = next.get();
      if (!record.previous().equals(log.last())) {
        return;
      }
      log.advanceTo(record);
      knownCommitted = knownCommitted.max(record.knownCommitted());
      file.accept(record);
    }
  }
}
