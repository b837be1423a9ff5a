package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.blob.DeltaCache;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.RecordReader;
import tessera.store.log.SeqJump;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Prepared;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.PartId;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.Snapshots;
import tessera.store.read.StorageReport;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.Round;
import tessera.store.write.EpochWriter;
import tessera.store.write.PartitionWriter;
import tessera.store.write.ReclaimPolicy;
import tessera.store.write.StoreWriter;

/**
 * One node's log, and the index that its committed records add up to. It belongs to the loop, but
 * for {@link #snapshots()}, and never calls back before the call that caused it has returned.
 *
 * <p>A method that writes may throw {@link DiskFullException}, and has then changed nothing. Any
 * other I/O failure ends the process.
 */
public final class Store implements AutoCloseable {
  private final CurrentLog current;
  private final StoreContext context;
  private final IdentityFile identity;
  private final BlobStore blobs;
  private final SnapshotRegistry kept;
  private final Recoverer recovery;
  private final Images images;
  private final DiskHealth disk;
  private long merges;

  private Store(
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Tuning tuning,
      Consumer<CorruptDataException> onDamage) {
    current = new CurrentLog(disk, loop, tuning, onDamage);
    context = current.context;
    identity = current.identity;
    blobs = current.blobs;
    kept = current.kept;
    recovery = new Recoverer(current, disk, random);
    images = new Images(current);
    this.disk = new DiskHealth(context, identity);
  }

  /**
   * Recovers what the disk holds, and applies the records that it knows to be committed. If damage
   * prevents that, the store {@linkplain Recoverer#isDamaged is damaged}.
   *
   * @param onDamage told when a checksum fails in the background, or in a call on the loop
   */
  public static Store open(
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Tuning tuning,
      Consumer<CorruptDataException> onDamage) {
    Store store = new Store(disk, loop, random, tuning, onDamage);
    store.recovery.startUnlessDamaged();
    return store;
  }

  /** The cluster that this disk belongs to, or 0 before {@link #join}. */
  public long clusterId() {
    return identity.clusterId();
  }

  /** The group that this disk belongs to; {@link GroupId#SOLE} before {@link #join}. Any thread. */
  public GroupId groupId() {
    return identity.groupId();
  }

  /** Durably binds the disk to one group of a cluster, before its first record. */
  public void join(long clusterId, GroupId group) {
    identity.join(clusterId, group);
  }

  /** The same for a cluster of one partition. */
  public void join(long clusterId) {
    join(clusterId, GroupId.SOLE);
  }

  /** Durably passes the disk, with its log, to a new cluster, and promises that one's epoch. */
  public void moveTo(long clusterId, Epoch epoch) {
    current.requireNoWriter();
    identity.noteAncestor(unloggedAncestor().orElse(clusterId()));
    identity.moveTo(clusterId, epoch);
  }

  /** The cluster that the log was brought from, until a committed record is known to name it. */
  public Optional<Long> unloggedAncestor() {
    return Optional.of(identity.ancestorId())
        .filter(id -> id != 0 && id != clusterId())
        .filter(id -> !current.manifestLog().committed().history().ancestorIds().contains(id));
  }

  /** A random id that lasts until the store knowingly loses records. */
  public long diskId() {
    return current.diskId();
  }

  /** The newest epoch that was promised. */
  public Epoch promised() {
    return identity.promised();
  }

  /** Durably stores a newer epoch before it returns, even on a full disk. */
  public void promise(Epoch epoch) {
    identity.promise(epoch);
  }

  /** The last record. The store holds every file that its records need. */
  public LogId last() {
    return current.log().last();
  }

  /** The log is synced up to here. */
  public LogPosition durable() {
    return current.log().durable();
  }

  /** The last record that was applied and is readable. */
  public LogId committed() {
    return current.committed();
  }

  /**
   * The last round that is committed here: as decided, or in a partition as published. Any thread.
   */
  public long committedRound() {
    return current.manifestLog().committed().round();
  }

  /** In a partition: the attempt at the next round whose {@code PREPARE} is committed, if any. */
  public Optional<Attempt> preparedAttempt() {
    return Optional.ofNullable(current.manifestLog().committed().prepared()).map(Prepared::attempt);
  }

  /** In the primary's group: the committed rounds that some partition may lack, up to the last. */
  public List<Round> untrimmedRounds() {
    return current.manifestLog().committed().log().untrimmed();
  }

  /** Every record after this one can be read, with the files that it needs. */
  public LogPosition retainedAfter() {
    return current.log().retainedAfter();
  }

  /** Whether this log has or had that very record, and so all that came before it. */
  public boolean contains(LogId record) {
    return !record.position().isAfter(last().position())
        && epochAt(record.position()).equals(record.epoch());
  }

  /** The epoch of any record up to the last, retained or not. */
  public Epoch epochAt(LogPosition position) {
    return current.manifestLog().epochAt(position);
  }

  /**
   * A record after {@link #retainedAfter}. Throws {@link CorruptDataException} if it is damaged.
   */
  public LogRecord read(LogPosition position) {
    return reportingDamage(() -> current.log().read(position));
  }

  /** The same record in pieces. Damage is for the caller to report. */
  public RecordReader reader(LogPosition position) {
    return current.log().reader(position);
  }

  /**
   * Throws {@link DiskFullException} if a quota leaves no room for this record beside that for
   * deletes and merges. Its primary may have logged it before any node knew of the quota.
   */
  public void requireRoomUnderQuota(LogRecord record) {
    if (disk.isUnderQuota()
        && (record.edit() instanceof Edit.Commit || record.edit() instanceof Edit.Prepare)
        && !current.manifestLog().fits(record.edit())) {
      context.space().refused();
      throw new DiskFullException("the log");
    }
  }

  /**
   * Appends the record that follows the last, without syncing. The blobs that it needs must be
   * held.
   */
  public void append(LogRecord record) {
    current.requireNoWriter();
    recovery.beforeAppending(record);
    current.manifestLog().append(record);
  }

  /**
   * Starts, off the loop, the slow part of applying a record that has been appended. It may be
   * committed at any time, but that is quicker once {@code done} has run.
   *
   * @return false if there is no such part, and {@code done} will not run
   */
  public boolean prepare(LogRecord record, Runnable done) {
    return record.edit() instanceof Edit.Merge merge
        && !record.needs().isEmpty()
        && blobs.applyAhead(record.needs().getFirst(), merge.changes(), done);
  }

  /** Durably drops the records after this position, none of which may be committed. */
  public void truncateAfter(LogPosition position) {
    current.requireNoWriter();
    current.manifestLog().truncateAfter(position);
  }

  /** Syncs, off the loop, at least all that is appended now. Calls that overlap share a sync. */
  public void sync(Runnable done) {
    current.log().sync(done);
  }

  /** Syncs the log before it returns. */
  public void syncNow() {
    current.log().syncNow();
  }

  /** Applies and publishes the records up to here, unless it has. Never fails for lack of room. */
  public void commit(LogPosition position) {
    if (!position.isAfter(committed().position())) {
      return;
    }
    long mergesBefore = current.manifestLog().merges();
    try {
      current.manifestLog().commit(position);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
    merges += current.manifestLog().merges() - mergesBefore;
    current.maintenance().onCommit();
    if (current.writer != null && current.writer.isOpen()) {
      current.writer.onCommit();
    }
  }

  /**
   * On a builder that has taken over: lets readers have the rounds that it has logged, though they
   * are not committed here. See {@link Snapshots#readableSeq}.
   */
  public void publishEarly() {
    try {
      current.manifestLog().publishEarly(kept::publishEarly);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
  }

  /** The configuration at {@link Snapshots#readableSeq}, once there is one. */
  public Optional<Config> readableConfig() {
    return kept.lastReadable().map(Manifest::config).filter(_ -> config().isPresent());
  }

  /** The committed configuration, once there is one. */
  public Optional<Config> config() {
    return Optional.of(current.manifestLog().committed())
        .filter(Manifest::isReadable)
        .map(Manifest::config);
  }

  /** The last group in the log, committed or not, as given to {@link StoreWriter#logGroup}. */
  public Optional<byte[]> group() {
    for (long at = last().position().value(); at > committed().position().value(); at--) {
      if (read(new LogPosition(at)).edit() instanceof Edit.Group(byte[] group)) {
        return Optional.of(group.clone());
      }
    }
    return current.manifestLog().committed().group().map(edit -> edit.group().clone());
  }

  /**
   * Begins to write in the promised epoch: appends {@code EPOCH}, and {@code CONFIG} if the log has
   * none. Until the writer is closed, nothing else may append or truncate.
   *
   * @param forced whether committed writes may have been given up, so that seq must jump. The epoch
   *     must then be one that {@link SeqJump} chose.
   * @param onAppend runs after the writer has appended any further records
   */
  public StoreWriter lead(Config initial, boolean forced, Runnable onAppend) {
    return lead(initial, List.of(), forced, List::of, onAppend);
  }

  /**
   * The same in a cluster that has these ancestors, which it logs unless the log has them.
   *
   * @param builders none, unless this is the primary's group of several partitions
   */
  public StoreWriter lead(
      Config initial, List<Long> ancestors, boolean forced, Builders builders, Runnable onAppend) {
    current.requireNoWriter();
    SeqJump ifForced = groupId().isPartitioned() ? SeqJump.BY_ROUND : SeqJump.BY_EPOCH;
    SeqJump jump = forced ? ifForced : SeqJump.NONE;
    LogTail tail =
        reportingDamage(
            () ->
                LogTail.open(
                    context,
                    current.manifestLog(),
                    promised(),
                    initial,
                    ancestors,
                    jump,
                    onAppend));
    current.writer =
        groupId().ordersWrites()
            ? new EpochWriter(context, tail, kept, blobs, clusterId(), builders)
            : new PartitionWriter(context, tail, kept, blobs, groupId());
    return current.writer;
  }

  /**
   * Opens the promised epoch as the first of a new cluster, under this configuration, and writes no
   * more.
   *
   * @param parent the cluster that the log is from. Without it the new one has no ancestors.
   */
  public void openRestored(Config config, OptionalLong parent) {
    current.requireNoWriter();
    parent.ifPresent(identity::noteAncestor);
    List<Long> ancestors = parent.stream().boxed().toList();
    LogTail tail =
        LogTail.open(
            context, current.manifestLog(), promised(), config, ancestors, SeqJump.NONE, () -> {});
    if (parent.isEmpty()) {
      tail.append(new Edit.Ancestors(List.of()), List.of());
    }
    Config raised = config.raisedTo(Formats.PREVIOUS);
    if (!tail.staged().config().equals(raised)) {
      tail.append(new Edit.Configure(raised), List.of());
    }
    tail.close();
  }

  public Recoverer recovery() {
    return recovery;
  }

  public Images images() {
    return images;
  }

  public DiskHealth disk() {
    return disk;
  }

  public Snapshots snapshots() {
    return kept;
  }

  /** On a replica: gives up the snapshots that are past the limits on age and bytes. */
  public void enforcePinLimits() {
    if (current.manifestLog().committed().isReadable()) {
      ReclaimPolicy.enforce(
          kept, current.manifestLog().committed(), context.space(), context.jobs().nanos());
    }
  }

  public Blobs blobs() {
    return blobs;
  }

  public DeltaCache deltas() {
    return blobs.deltas();
  }

  /** Frees the room of all other blobs that were fetched ahead, and that nothing has named yet. */
  public void dropSparesOtherThan(List<Blob> wanted) {
    blobs.dropSparesOtherThan(wanted);
  }

  /** Whether files that were found on the disk are still being checked, and so are not held yet. */
  public boolean isSurveying() {
    return blobs.isSurveying();
  }

  /** Whether the segments that it last recovered are still being loaded. Any thread. */
  public boolean isLoading() {
    return current.maintenance().isLoading();
  }

  public StoreStats stats() {
    Manifest newest = current.manifestLog().committed();
    return new StoreStats(
        newest.seq(),
        kept.oldest().orElse(newest).seq(),
        newest.listings(),
        newest.segments().size(),
        merges,
        context.directory().usedBytes() + context.space().ballastBytes() + identity.sizeBytes(),
        current.maintenance().pinnedBytes(),
        context.space().freeBytes(),
        disk.isShort(),
        newest.versionBytes(),
        newest.isReadable() ? newest.config().limits().floor().value() : 0,
        current.writer == null ? 0 : current.writer.mergeDebt());
  }

  public StorageReport storage() {
    Set<PartId> merging = current.writer == null ? Set.of() : current.writer.merging();
    return new StorageReport(
        current.manifestLog().committed().segments().stream()
            .map(segment -> StorageReport.Segment.of(segment, merging.contains(segment.id())))
            .toList(),
        kept.pins(),
        context.directory().memoryUse(current.manifestLog().committed().files()));
  }

  /** Releases files and memory without writing anything, as the end of the process would. */
  @Override
  public void close() {
    if (context.jobs().isStopped()) {
      return;
    }
    current.maintenance().stop();
    kept.revokeAll();
    context.jobs().stop(context.directory()::close);
    context.space().close();
    identity.close();
  }

  private <T> T reportingDamage(Supplier<T> action) {
    try {
      return action.get();
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
      throw damage;
    }
  }
}
