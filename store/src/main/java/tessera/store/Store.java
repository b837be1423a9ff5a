package tessera.store;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.SegmentCache;
import tessera.store.blob.BlobStore;
import tessera.store.blob.DeltaCache;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.file.DataDirectory;
import tessera.store.file.Jobs;
import tessera.store.follow.FollowersFile;
import tessera.store.id.Lineage;
import tessera.store.id.Succession;
import tessera.store.id.Token;
import tessera.store.identity.CommitLimit;
import tessera.store.identity.CommitMarker;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.SeqJump;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blobs;
import tessera.store.part.PartId;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.Snapshots;
import tessera.store.read.StorageReport;
import tessera.store.recovery.StoreRecovery;
import tessera.store.round.Builders;
import tessera.store.space.DiskSpace;
import tessera.store.write.StoreWriter;
import tessera.store.write.epoch.EpochWriter;
import tessera.store.write.epoch.LogWriter;
import tessera.store.write.epoch.PartitionWriter;
import tessera.store.write.epoch.ReclaimPolicy;

/**
 * One node's log, and the index that its committed records add up to. It opens and closes them, and
 * gives out the parts that work on them. All of these belong to the loop, but for {@link
 * #snapshots()}, and none calls back before the call that caused it has returned.
 *
 * <p>A method that writes may throw {@link DiskFullException}, and has then changed nothing. Any
 * other I/O failure ends the process.
 */
public final class Store implements AutoCloseable {
  private final CurrentLog current = new CurrentLog();
  private final StoreContext context;
  private final IdentityFile identityFile;
  private final BlobStore blobs;
  private final SnapshotRegistry kept;
  private final StoreIdentity identity;
  private final StoreLog log;
  private final StoreRounds rounds;
  private final Recoverer recovery;
  private final Images images;
  private final DiskHealth disk;
  private final FollowersFile followers;

  private Store(
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Tuning tuning,
      Consumer<CorruptDataException> onDamage) {
    Jobs jobs = new Jobs(loop);
    identityFile = new IdentityFile(disk);
    CommitMarker commitMarker = identityFile.newCommitMarker(jobs);
    context =
        new StoreContext(
            jobs,
            new DataDirectory(disk, jobs),
            new DiskSpace(disk, tuning.logFileBytes()),
            tuning,
            random,
            damage -> report(damage, onDamage));
    identity = new StoreIdentity(context, identityFile, current);
    kept =
        new SnapshotRegistry(
            identityFile::clusterId,
            identityFile::groupId,
            loop::nanos,
            tuning.snapshotHeapBytes(),
            new SegmentCache(context.directory().memoryBudget()::newSharedArena));
    blobs = new BlobStore(context, () -> current.committed().parts(), kept::newestIndex);
    var opener = new StoreRecovery(context, identityFile, commitMarker, blobs, kept, random);
    recovery = new Recoverer(context, disk, identityFile, commitMarker, blobs, current, opener);
    log = new StoreLog(context, identityFile, commitMarker, blobs, current, recovery);
    rounds = new StoreRounds(context, kept, current, log);
    images = new Images(context, identityFile, blobs, kept, current);
    this.disk = new DiskHealth(context, identityFile);
    followers = new FollowersFile(disk, context, identityFile::clusterId);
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

  public StoreIdentity identity() {
    return identity;
  }

  public FollowersFile followers() {
    return followers;
  }

  public StoreLog log() {
    return log;
  }

  public StoreRounds rounds() {
    return rounds;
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

  public Blobs blobs() {
    return blobs;
  }

  public DeltaCache deltas() {
    return blobs.deltas();
  }

  /** The committed one. Any thread. */
  public Lineage lineage() {
    return current.committed().lineage();
  }

  /** The id that clients know this cluster by, and that its tokens carry. Any thread. */
  public long historyId() {
    return kept.historyId();
  }

  /** Whether this cluster's nodes can have given a reader this snapshot. Any thread. */
  public boolean isOfThisCluster(Token snapshot) {
    Succession last = lineage().succession();
    return snapshot.clusterId() == historyId()
        || (snapshot.clusterId() == last.parentId() && snapshot.seq() <= last.sharedSeq());
  }

  /** The committed configuration, once there is one. */
  public Optional<Config> config() {
    return Optional.of(current.committed()).filter(Manifest::isReadable).map(Manifest::config);
  }

  /** The configuration at {@link Snapshots#readableSeq}, once there is one. */
  public Optional<Config> readableConfig() {
    return kept.lastReadable().map(Manifest::config).filter(_ -> config().isPresent());
  }

  /** See {@link tessera.store.manifest.LogState#keysKeptMillis}. Any thread. */
  public OptionalLong keysKeptMillis() {
    return current.committed().log().keysKeptMillis();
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
    return lead(initial, List.of(), forced, null, List::of, onAppend);
  }

  /**
   * The same in a cluster that has these ancestors, which it logs unless the log has them.
   *
   * @param recorded what the coordinators know of a cluster that has, or has had, a source. A log
   *     that is before it begins to copy.
   * @param builders none, unless this is the primary's group of several partitions
   */
  public StoreWriter lead(
      Config initial,
      List<Long> ancestors,
      boolean forced,
      @Nullable Lineage recorded,
      Builders builders,
      Runnable onAppend) {
    current.requireNoWriter();
    SeqJump ifForced = identity.groupId().isPartitioned() ? SeqJump.BY_ROUND : SeqJump.BY_EPOCH;
    SeqJump jump = forced ? ifForced : SeqJump.NONE;
    LogTail tail =
        context.reportingDamage(
            () ->
                LogTail.open(
                    context,
                    current.manifestLog(),
                    identity.promised(),
                    newCommitLimit(),
                    initial,
                    ancestors,
                    jump,
                    recorded,
                    onAppend));
    LogWriter writer =
        identity.groupId().ordersWrites()
            ? new EpochWriter(
                context, tail, kept, blobs, identity.clusterId(), identity.groupId(), builders)
            : new PartitionWriter(context, tail, kept, blobs, identity.groupId());
    current.leadWith(writer);
    return writer;
  }

  /**
   * Opens the promised epoch as the first of a new cluster, under this configuration, and writes no
   * more.
   *
   * @param parent the cluster that the log is from. Without it the new one has no ancestors.
   */
  public void openRestored(Config config, OptionalLong parent) {
    current.requireNoWriter();
    parent.ifPresent(identityFile::noteAncestor);
    List<Long> ancestors = parent.stream().boxed().toList();
    LogTail tail =
        LogTail.open(
            context,
            current.manifestLog(),
            identity.promised(),
            newCommitLimit(),
            config,
            ancestors,
            SeqJump.NONE,
            null,
            () -> {});
    if (parent.isEmpty()) {
      tail.append(new Edit.Ancestors(List.of()), List.of());
    }
    Config raised = config.raisedTo(Formats.LEAST_WRITTEN);
    if (!tail.staged().config().equals(raised)) {
      tail.append(new Edit.Configure(raised), List.of());
    }
    tail.close();
  }

  /** On a replica: gives up the snapshots that are past the limits on age and bytes. */
  public void enforcePinLimits() {
    if (current.committed().isReadable()) {
      ReclaimPolicy.enforce(
          kept, current.committed(), context.space().freeBytes(), context.jobs().nanos());
    }
  }

  /** How many listings of other partitions it is known to hold. */
  public long misplacedListings() {
    return current.maintenance().misplacedListings();
  }

  public StoreStats stats() {
    Manifest newest = current.committed();
    return new StoreStats(
        newest.seq(),
        kept.oldest().orElse(newest).seq(),
        newest.listings(),
        newest.segments().size(),
        log.merges(),
        context.directory().usedBytes() + context.space().ballastBytes() + identityFile.sizeBytes(),
        current.maintenance().pinnedBytes(),
        context.space().freeBytes(),
        disk.isShort(),
        newest.versionBytes(),
        newest.isReadable() ? newest.config().limits().floor().value() : 0,
        current.writer().map(LogWriter::mergeDebt).orElse(0));
  }

  public StorageReport storage() {
    Set<PartId> merging = current.writer().map(LogWriter::merging).orElse(Set.of());
    return new StorageReport(
        current.committed().segments().stream()
            .map(segment -> StorageReport.Segment.of(segment, merging.contains(segment.id())))
            .toList(),
        kept.pins(),
        context.directory().memoryUse(current.committed().files()));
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
    identityFile.close();
  }

  private CommitLimit newCommitLimit() {
    return identityFile.newCommitLimit(context.jobs(), context.space());
  }

  /** Damage to data that has since been given up is no longer news. */
  private void report(CorruptDataException damage, Consumer<CorruptDataException> onDamage) {
    long damagedDisk = identity.diskId();
    context
        .jobs()
        .later(
            () -> {
              if (identity.diskId() == damagedDisk) {
                onDamage.accept(damage);
              }
            });
  }
}
