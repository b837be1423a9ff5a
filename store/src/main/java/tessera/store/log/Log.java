package tessera.store.log;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.env.SlowSteps;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.RepairUnit;

/** The records after the checkpoint, in a chain of files. */
public final class Log {
  /** About half a second of a busy log, which is as far as healthy children trail. */
  public static final long MAX_CACHED_BYTES = 16 << 20;

  /**
   * Enough for a node whose children, if it has any, are level. Each collection copies the cache.
   */
  private static final long LEAST_CACHED_BYTES = 2 << 20;

  private static final int MAX_CACHED_RECORDS = 1024;

  private static final Duration SLOW_SYNC = Duration.ofMillis(50);

  private final StoreContext context;
  private final SlowSteps slowSyncs;
  private final long diskId;

  /** Told, on the thread that synced it, the number of the newest file that has a record. */
  private final LongConsumer onSynced;

  private final List<LogFile> files = new ArrayList<>();
  private final NavigableMap<LogPosition, Epoch> epochStarts = new TreeMap<>();
  private final NavigableMap<LogPosition, List<Blob>> needs = new TreeMap<>();
  private final NavigableMap<LogPosition, LogRecord> cache = new TreeMap<>();
  private long cachedBytes;
  private long recordsSinceMiss = Integer.MAX_VALUE;
  private long nextFileNumber;
  private LogPosition retainedAfter;
  private LogId last;
  private LogPosition durable;
  private LogPosition framedAsCommitted = LogPosition.START;
  private List<Runnable> awaitingSync = new ArrayList<>();
  private boolean syncing;
  private long truncations;

  Log(
      StoreContext context,
      long diskId,
      LogId checkpoint,
      long nextFileNumber,
      LongConsumer onSynced) {
    this.onSynced = onSynced;
    this.context = context;
    this.slowSyncs = new SlowSteps("syncs of the log", SLOW_SYNC, context.jobs()::nanos);
    this.diskId = diskId;
    this.nextFileNumber = nextFileNumber;
    this.retainedAfter = checkpoint.position();
    this.last = checkpoint;
    this.durable = checkpoint.position();
    epochStarts.put(checkpoint.position(), checkpoint.epoch());
  }

  /** Durably creates the empty log of a new disk id, for {@link LogRecovery} to find. */
  public static void create(StoreContext context, long diskId, LogId after) {
    Log log = new Log(context, diskId, after, 1, _ -> {});
    log.startFile(after.position().next());
    log.syncNow();
  }

  /** A log with no records and no file, which can take none. */
  public static Log none(StoreContext context) {
    return new Log(context, 0, LogId.START, 1, _ -> {});
  }

  public LogId last() {
    return last;
  }

  public LogPosition durable() {
    return durable;
  }

  public LogPosition retainedAfter() {
    return retainedAfter;
  }

  /** The epoch of a record from {@link #retainedAfter} on. */
  public Epoch epochAt(LogPosition position) {
    return Objects.requireNonNull(epochStarts.floorEntry(position)).getValue();
  }

  public LogRecord read(LogPosition position) {
    LogFile file = fileOf(position);
    return cached(position).orElseGet(() -> file.read(position.value()));
  }

  public RecordReader reader(LogPosition position) {
    return new RecordReader(this, position);
  }

  /** Where an inline part of one of its records lies. */
  public Extent locate(LogRecord record, Part part) {
    Extent whole = extentOf(record.id().position());
    return part.at(whole.file(), whole.offset() + record.offsetOf(part));
  }

  /** The last record that it was given as committed, which a recovery that finds it will know. */
  public LogPosition framedAsCommitted() {
    return framedAsCommitted;
  }

  public void append(LogRecord record, boolean isCommitted) {
    if (!record.previous().equals(last) || last.epoch().isAfter(record.id().epoch())) {
      throw new IllegalArgumentException("record " + record.id() + " does not follow " + last);
    }
    leaveFileOver(context.space().largestLogFileBytes());
    if (!files.getLast().hasRoomFor(record)) {
      startFile(record.id().position());
    }
    files.getLast().append(record, isCommitted, context.tuning().logFileBytes());
    if (isCommitted) {
      framedAsCommitted = record.id().position();
    }
    advanceTo(record);
    cache.put(record.id().position(), record);
    cachedBytes += record.heapBytes();
    long mostBytes =
        recordsSinceMiss++ < MAX_CACHED_RECORDS ? MAX_CACHED_BYTES : LEAST_CACHED_BYTES;
    while (cache.size() > MAX_CACHED_RECORDS || (cachedBytes > mostBytes && cache.size() > 1)) {
      cachedBytes -= cache.pollFirstEntry().getValue().heapBytes();
    }
  }

  /**
   * Has the next record begin a new file, if the present one is so large. A file can be deleted
   * only once the log has left it.
   */
  public void leaveFileOver(long sizeBytes) {
    LogFile file = files.getLast();
    if (file.end() > file.first() && file.file().usedBytes() > sizeBytes) {
      file.seal();
    }
  }

  /** Whether the next record may go into this file. */
  public boolean isWritingTo(DataFile file) {
    return files.getLast().file().equals(file) && !files.getLast().isSealed();
  }

  /** One atomic step, the creation of a file, drops the records. Jobs may go on reading them. */
  public void truncateAfter(LogPosition position) {
    LogPosition first = position.next();
    syncNow();
    LogFile successor = createFile(first);
    files.removeIf(file -> file.first() >= first.value());
    if (!files.isEmpty()) {
      files.getLast().endAt(first.value());
    }
    files.add(successor);
    last = new LogId(epochAt(position), position);
    durable = position;
    framedAsCommitted = framedAsCommitted.min(position);
    truncations++;
    epochStarts.tailMap(first).clear();
    needs.tailMap(first).clear();
    cache.clear();
    cachedBytes = 0;
    syncNow();
  }

  /** Lets go of the records that a durable checkpoint has made needless. */
  public void release(LogPosition checkpoint) {
    retainedAfter = checkpoint;
    needs.headMap(checkpoint, true).clear();
    while (files.size() > 1
        && files.get(1).isListed
        && files.get(1).first() <= checkpoint.next().value()) {
      files.removeFirst();
    }
  }

  /** Puts right what stands between the records, in those of these files that are the log's. */
  public void restoreFraming(Collection<DataFile> damaged) {
    files.stream().filter(file -> damaged.contains(file.file())).forEach(LogFile::restoreFraming);
  }

  /** The files that hold its records. */
  public List<DataFile> files() {
    return files.stream().map(LogFile::file).toList();
  }

  /** The blobs that its records name. */
  public Collection<Blob> needs() {
    return needsAfter(LogPosition.START);
  }

  public Collection<Blob> needsAfter(LogPosition position) {
    return needs.tailMap(position, false).values().stream().flatMap(List::stream).toList();
  }

  /** Those after a position that its files still hold, which may be some that it has released. */
  public List<RepairUnit> recordsAfter(LogPosition position) {
    return files.stream()
        .flatMap(
            file ->
                file.records().stream().skip(Math.max(0, position.next().value() - file.first())))
        .toList();
  }

  /** The record that a piece's name stands for, if its files still hold it. */
  public Optional<RepairUnit> record(String name) {
    return LogFile.positionOfRecord(name)
        .flatMap(
            position ->
                files.stream()
                    .filter(file -> file.first() <= position && position < file.end())
                    .findFirst()
                    .map(file -> RepairUnit.of(name, file.extentOf(position))));
  }

  /** Syncs off the loop. Calls that arrive during one sync share the next. */
  public void sync(Runnable done) {
    awaitingSync.add(done);
    if (!syncing) {
      startSync();
    }
  }

  public void syncNow() {
    Sync sync = planSync();
    sync.run(context, onSynced);
    finish(sync);
  }

  /** Stops syncing, once another log has replaced this one. Those who wait are let go. */
  public void abandon() {
    awaitingSync.forEach(context.jobs()::later);
    awaitingSync.clear();
    truncations++;
  }

  /** During recovery: takes in a file, whose records are then given to {@link #advanceTo}. */
  void adopt(LogFile file) {
    files.add(file);
  }

  void advanceTo(LogRecord record) {
    LogPosition position = record.id().position();
    if (record.id().epoch().isAfter(last.epoch())) {
      epochStarts.put(position, record.id().epoch());
    }
    if (!record.needs().isEmpty()) {
      needs.put(position, record.needs());
    }
    last = record.id();
  }

  /** Tells of each file what it holds of records that were dropped. */
  public void forEachDropped(ObjLongConsumer<DataFile> action) {
    files.forEach(file -> action.accept(file.file(), file.droppedBytes()));
  }

  /** Where a record lies, less its trailer. */
  Extent extentOf(LogPosition position) {
    return fileOf(position).extentOf(position.value());
  }

  Optional<LogRecord> cached(LogPosition position) {
    LogRecord record = cache.get(position);
    if (record == null) {
      recordsSinceMiss = 0;
    }
    return Optional.ofNullable(record);
  }

  boolean needsFiles(LogPosition position) {
    return needs.containsKey(position);
  }

  private void startSync() {
    List<Runnable> served = awaitingSync;
    awaitingSync = new ArrayList<>();
    Sync sync = planSync();
    SlowSteps.Step timing = slowSyncs.start();
    syncing = true;
    context
        .jobs()
        .runOrDie(
            Lane.SYNC,
            sync.files.stream().map(LogFile::file).toList(),
            () -> sync.run(context, onSynced),
            () -> {
              timing.endAfter(sync.directory ? "a new file" : "the file");
              syncing = false;
              finish(sync);
              if (!awaitingSync.isEmpty()) {
                startSync();
              }
              served.forEach(Runnable::run);
            });
  }

  private Sync planSync() {
    List<LogFile> dirty =
        files.stream().filter(file -> !file.isListed || file.end() > durable.value() + 1).toList();
    boolean unlisted = dirty.stream().anyMatch(file -> !file.isListed);
    long newestFile =
        dirty.stream()
            .filter(file -> file.end() > file.first())
            .mapToLong(LogFile::number)
            .max()
            .orElse(0);
    return new Sync(dirty, unlisted, newestFile, last.position(), truncations);
  }

  private void finish(Sync sync) {
    sync.files.forEach(file -> file.isListed = true);
    if (sync.truncations == truncations && sync.upTo.isAfter(durable)) {
      durable = sync.upTo;
      files.getLast().header().markSynced(durable);
    }
  }

  private void startFile(LogPosition first) {
    files.add(createFile(first));
  }

  private LogFile createFile(LogPosition first) {
    LogFile.Name name = new LogFile.Name(diskId, nextFileNumber++, first.value());
    LogFile file = LogFile.create(context.directory(), name);
    file.header().markSynced(durable.min(new LogPosition(first.value() - 1)));
    return file;
  }

  private LogFile fileOf(LogPosition position) {
    if (!position.isAfter(retainedAfter) || position.isAfter(last.position())) {
      throw new IllegalArgumentException(
          "record " + position + " is not after " + retainedAfter + " and up to " + last);
    }
    int index = files.size() - 1;
    while (files.get(index).first() > position.value()) {
      index--;
    }
    return files.get(index);
  }

  private record Sync(
      List<LogFile> files, boolean directory, long newestFile, LogPosition upTo, long truncations) {
    void run(StoreContext context, LongConsumer onSynced) {
      files.forEach(file -> file.file().sync());
      if (directory) {
        context.directory().sync();
      }
      onSynced.accept(newestFile);
    }
  }
}
