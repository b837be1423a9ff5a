package tessera.store;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.index.segment.SegmentCache;
import tessera.store.blob.BlobStore;
import tessera.store.blob.DeltaCache;
import tessera.store.checkpoint.Backup;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.file.DataDirectory;
import tessera.store.file.FileLease;
import tessera.store.file.Jobs;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.identity.CommitLimit;
import tessera.store.identity.CommitMarker;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogReach;
import tessera.store.log.LogRecord;
import tessera.store.log.LogRecovery;
import tessera.store.log.RecordReader;
import tessera.store.log.SeqJump;
import tessera.store.log.ValidLogEnd;
import tessera.store.maintenance.Maintenance;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.manifest.Prepared;
import tessera.store.manifest.RoundReader;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.SnapshotState;
import tessera.store.read.Snapshots;
import tessera.store.read.StorageReport;
import tessera.store.recovery.DamagedStore;
import tessera.store.recovery.DoubtedCopies;
import tessera.store.recovery.Repartition;
import tessera.store.recovery.StoreRecovery;
import tessera.store.repair.Repairer;
import tessera.store.round.Attempt;
import tessera.store.round.Builders;
import tessera.store.round.Round;
import tessera.store.space.DiskCapacity;
import tessera.store.space.DiskSpace;
import tessera.store.write.StoreWriter;
import tessera.store.write.epoch.EpochWriter;
import tessera.store.write.epoch.LogWriter;
import tessera.store.write.epoch.PartitionWriter;
import tessera.store.write.epoch.ReclaimPolicy;

/**
 * One node's log, and the index that its committed records add up to. It belongs to the loop, but
 * for {@link #snapshots()}, and never calls back before the call that caused it has returned.
 *
 * <p>A method that writes may throw {@link DiskFullException}, and has then changed nothing. Any
 * other I/O failure ends the process.
 */
public final class Store implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);
  private static final Duration HUNG = Duration.ofSeconds(5);

  private final StoreContext context;
  private final IdentityFile identity;
  private final CommitMarker commitMarker;
  private final BlobStore blobs;
  private final SnapshotRegistry kept;
  private final StoreRecovery recovery;
  private final Repairer repairs;
  private final DoubtedCopies doubtedCopies;
  private volatile Maintenance maintenance;

  /**
   * What the disk holds, while damage keeps it from being recovered. The store then seems empty.
   */
  private @Nullable DamagedStore damagedStore;

  /**
   * The log that the store can go back to.
   *
   * @param since the forced epoch for which it was left, if it was
   */
  private record Fallback(ValidLogEnd end, LogReach reach, @Nullable Epoch since) {}

  private @Nullable Fallback fallback;
  private ValidLogEnd validEnd = new ValidLogEnd(LogId.START, LogId.START);
  private @Nullable LogWriter writer;
  private long merges;

  private Store(
      Disk disk,
      Loop loop,
      RandomGenerator random,
      Tuning tuning,
      Consumer<CorruptDataException> onDamage) {
    Jobs jobs = new Jobs(loop);
    identity = new IdentityFile(disk);
    commitMarker = identity.newCommitMarker(jobs);
    context =
        new StoreContext(
            jobs,
            new DataDirectory(disk, jobs),
            new DiskSpace(disk, tuning.logFileBytes()),
            tuning,
            damage -> report(damage, onDamage));
    kept =
        new SnapshotRegistry(
            identity::clusterId,
            identity::groupId,
            loop::nanos,
            tuning.snapshotHeapBytes(),
            new SegmentCache(context.directory().memoryBudget()::newSharedArena));
    blobs = new BlobStore(context, () -> manifestLog().committed().parts(), kept::newestIndex);
    recovery = new StoreRecovery(context, identity, commitMarker, blobs, kept, random);
    doubtedCopies = new DoubtedCopies(context, disk);
    recovery.switchToFallback();
    context.directory().spareNone();
    if (identity.diskId() == 0) {
      LogRecovery.findDiskId(context)
          .ifPresentOrElse(identity::adoptOrphan, recovery::switchToEmpty);
    }
    repairs =
        new Repairer(
            context, disk, blobs, () -> damagedStore != null ? damagedStore : maintenance());
    maintenance = recover();
  }

  /**
   * Recovers what the disk holds, and applies the records that it knows to be committed. If damage
   * prevents that, the store {@linkplain #isDamaged is damaged}.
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
    store.startUnlessDamaged();
    return store;
  }

  /**
   * Whether recovery waits for {@link #repairs}. Until then the store seems empty, though it keeps
   * its disk id and its files, and nothing may be appended or installed.
   */
  public boolean isDamaged() {
    return damagedStore != null;
  }

  /** Whether it {@linkplain #isDamaged is damaged}, and its log ends before any write. */
  public boolean isDamagedBeforeAnyWrite() {
    return damagedStore != null && damagedStore.holdsNoWrite(repairs.wanted());
  }

  /**
   * Recovers a damaged store again, once nothing is wanted for its repair. It may find more damage.
   */
  public void reopen() {
    maintenance = recover();
    startUnlessDamaged();
  }

  public Repairer repairs() {
    return repairs;
  }

  public DoubtedCopies doubtedCopies() {
    return doubtedCopies;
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
    requireNoWriter();
    identity.noteAncestor(unloggedAncestor().orElse(clusterId()));
    identity.moveTo(clusterId, epoch);
  }

  /** The cluster that the log was brought from, until a committed record is known to name it. */
  public Optional<Long> unloggedAncestor() {
    return Optional.of(identity.ancestorId())
        .filter(id -> id != 0 && id != clusterId())
        .filter(id -> !manifestLog().committed().history().ancestorIds().contains(id));
  }

  /** A random id that lasts until the store knowingly loses records. */
  public long diskId() {
    return identity.diskId() + identity.logMarker().losses();
  }

  /** The newest epoch that was promised. */
  public Epoch promised() {
    return identity.promised();
  }

  /** Durably stores a newer epoch before it returns, even on a full disk. */
  public void promise(Epoch epoch) {
    identity.promise(epoch);
  }

  /** In a partition: no rounds are taken from the primaries before this epoch. */
  public Epoch oldestPrimary() {
    return identity.oldestPrimary();
  }

  /** Durably raises that before it returns, even on a full disk. */
  public void fencePrimariesBefore(Epoch epoch) {
    identity.fencePrimariesBefore(epoch);
  }

  /** The last revision of the roster that this node has proposed in the promised epoch, or 0. */
  public long proposedRevision() {
    return identity.proposedRevision();
  }

  /** Durably raises that, off the loop, and then says whether it could. */
  public void noteProposal(long revision, Consumer<Boolean> done) {
    Epoch epoch = promised();
    context
        .jobs()
        .run(
            Loop.Lane.SYNC,
            List.of(),
            Executors.callable(() -> identity.noteProposal(epoch, revision)),
            _ -> done.accept(true),
            failure -> {
              context.absorb(failure);
              done.accept(false);
            });
  }

  /** The last record. The store holds every file that its records need. */
  public LogId last() {
    return log().last();
  }

  /** The log is synced up to here. */
  public LogPosition durable() {
    return log().durable();
  }

  /** The last record that was applied and is readable. */
  public LogId committed() {
    return manifestLog().committed().id();
  }

  /**
   * The last round that is committed here: as decided, or in a partition as published. Any thread.
   */
  public long committedRound() {
    return manifestLog().committed().round();
  }

  /** In a partition: the attempt at the next round whose {@code PREPARE} is committed, if any. */
  public Optional<Attempt> preparedAttempt() {
    return Optional.ofNullable(manifestLog().committed().prepared()).map(Prepared::attempt);
  }

  /** In the primary's group: the committed rounds that some partition may lack, up to the last. */
  public List<Round> untrimmedRounds() {
    return manifestLog().committed().log().untrimmed();
  }

  /** See {@link tessera.store.manifest.LogState#keysKeptMillis}. Any thread. */
  public OptionalLong keysKeptMillis() {
    return manifestLog().committed().log().keysKeptMillis();
  }

  public RoundReader rounds() {
    return new RoundReader(manifestLog(), this::read);
  }

  /** Every record after this one can be read, with the files that it needs. */
  public LogPosition retainedAfter() {
    return log().retainedAfter();
  }

  /** Whether this log has or had that very record, and so all that came before it. */
  public boolean contains(LogId record) {
    return !record.position().isAfter(last().position())
        && epochAt(record.position()).equals(record.epoch());
  }

  /** The epoch of any record up to the last, retained or not. */
  public Epoch epochAt(LogPosition position) {
    return manifestLog().epochAt(position);
  }

  /**
   * A record after {@link #retainedAfter}. Throws {@link CorruptDataException} if it is damaged.
   */
  public LogRecord read(LogPosition position) {
    return reportingDamage(() -> log().read(position));
  }

  /** The same record in pieces. Damage is for the caller to report. */
  public RecordReader reader(LogPosition position) {
    return log().reader(position);
  }

  /**
   * Throws {@link DiskFullException} if a quota leaves no room for this record beside that for
   * deletes and merges. Its primary may have logged it before any node knew of the quota.
   */
  public void requireRoomUnderQuota(LogRecord record) {
    if (isUnderQuota()
        && (record.edit() instanceof Edit.Commit || record.edit() instanceof Edit.Prepare)
        && !manifestLog().fits(record.edit())) {
      context.space().refused();
      throw new DiskFullException("the log");
    }
  }

  /**
   * Appends the record that follows the last, without syncing. The blobs that it needs must be
   * held.
   */
  public void append(LogRecord record) {
    append(record, /* isCommitted= */ false);
  }

  /**
   * The same. If the record is committed, the store knows that for as long as it has the record.
   */
  public void append(LogRecord record, boolean isCommitted) {
    requireNoWriter();
    if (fallback != null
        && fallback.since() != null
        && !fallback.since().isAfter(record.id().epoch())
        && !(record.edit() instanceof Edit.Lead
            || record.edit() instanceof Edit.Configure
            || record.edit() instanceof Edit.Ancestors)) {
      // It is past the opening of its epoch, and may be acknowledged.
      dropFallback();
    }
    manifestLog().append(record, isCommitted && barEarlierReleasesIfDue());
  }

  /**
   * Gives whether they are barred. 0.4.0 takes the frame of a record that came committed for a
   * damaged one, and would mend it before it met the newer format.
   */
  private boolean barEarlierReleasesIfDue() {
    Manifest committed = manifestLog().committed();
    return committed.isReadable()
        && committed.config().formats().hasLog(Formats.FIFTH_LOG)
        && identity.barEarlierReleases();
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
    requireNoWriter();
    manifestLog().truncateAfter(position);
  }

  /**
   * The last record of which a commit can have counted this copy. Any later ones it logged as their
   * leader, past its {@link CommitLimit}.
   */
  public LogId lastCounted() {
    return identity
        .commitLimitIn(last().epoch())
        .filter(limit -> last().position().isAfter(limit) && !committed().position().isAfter(limit))
        .map(limit -> new LogId(last().epoch(), limit))
        .orElse(last());
  }

  /** Syncs, off the loop, at least all that is appended now. Calls that overlap share a sync. */
  public void sync(Runnable done) {
    log().sync(done);
  }

  /** Syncs the log before it returns. */
  public void syncNow() {
    log().syncNow();
  }

  /** Applies and publishes the records up to here, unless it has. Never fails for lack of room. */
  public void commit(LogPosition position) {
    if (!position.isAfter(committed().position())) {
      return;
    }
    if (fallback == null && position.isAfter(log().framedAsCommitted())) {
      commitMarker.note(identity.diskId(), new LogId(epochAt(position), position), durable());
    }
    long mergesBefore = manifestLog().merges();
    try {
      manifestLog().commit(position);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
    barEarlierReleasesIfDue();
    merges += manifestLog().merges() - mergesBefore;
    maintenance.onCommit();
    if (writer != null && writer.isOpen()) {
      writer.onCommit();
    }
  }

  /**
   * On a builder that has taken over: lets readers have the rounds that it has logged, though they
   * are not committed here. See {@link Snapshots#readableSeq}.
   */
  public void publishEarly() {
    try {
      manifestLog().publishEarly(kept::publishEarly);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
  }

  /**
   * Whether one of those has been given up since. That is reported as damage, and needs a {@link
   * #reset}.
   */
  public boolean hasShownGivenUpRound() {
    return manifestLog().hasShownGivenUpRound();
  }

  /** The configuration at {@link Snapshots#readableSeq}, once there is one. */
  public Optional<Config> readableConfig() {
    return kept.lastReadable().map(Manifest::config).filter(_ -> config().isPresent());
  }

  /** The committed configuration, once there is one. */
  public Optional<Config> config() {
    return Optional.of(manifestLog().committed())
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
    return manifestLog().committed().group().map(edit -> edit.group().clone());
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
    requireNoWriter();
    SeqJump ifForced = groupId().isPartitioned() ? SeqJump.BY_ROUND : SeqJump.BY_EPOCH;
    SeqJump jump = forced ? ifForced : SeqJump.NONE;
    LogTail tail =
        reportingDamage(
            () ->
                LogTail.open(
                    context,
                    manifestLog(),
                    promised(),
                    newCommitLimit(),
                    initial,
                    ancestors,
                    jump,
                    onAppend));
    writer =
        groupId().ordersWrites()
            ? new EpochWriter(context, tail, kept, blobs, clusterId(), builders)
            : new PartitionWriter(context, tail, kept, blobs, groupId());
    return writer;
  }

  /**
   * Opens the promised epoch as the first of a new cluster, under this configuration, and writes no
   * more.
   *
   * @param parent the cluster that the log is from. Without it the new one has no ancestors.
   */
  public void openRestored(Config config, OptionalLong parent) {
    requireNoWriter();
    parent.ifPresent(identity::noteAncestor);
    List<Long> ancestors = parent.stream().boxed().toList();
    LogTail tail =
        LogTail.open(
            context,
            manifestLog(),
            promised(),
            newCommitLimit(),
            config,
            ancestors,
            SeqJump.NONE,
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

  public Snapshots snapshots() {
    return kept;
  }

  /** On a replica: gives up the snapshots that are past the limits on age and bytes. */
  public void enforcePinLimits() {
    if (manifestLog().committed().isReadable()) {
      ReclaimPolicy.enforce(
          kept, manifestLog().committed(), context.space().freeBytes(), context.jobs().nanos());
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

  /** The blobs of the newest state that have a file of their own. */
  public List<Blob> largeBlobs() {
    return largeBlobs(0);
  }

  /** Those of {@linkplain SnapshotRegistry#back a snapshot}: worth copying before its image. */
  public List<Blob> largeBlobs(int percentBack) {
    return kept.back(percentBack).orElse(manifestLog().committed()).parts().stream()
        .map(StoredPart::part)
        .filter(part -> !part.inline())
        .map(Part::blob)
        .toList();
  }

  /** All that a copy of that snapshot must write to reach the newest: log, and further files. */
  public long replayBytes(int percentBack) {
    Manifest newest = manifestLog().committed();
    long turnoverBytes =
        newest.turnoverBytes() - kept.back(percentBack).orElse(newest).turnoverBytes();
    // The turnover has the files that were retired, of which the copy brings some.
    return turnoverBytes + largeBytes(0) - largeBytes(percentBack);
  }

  private long largeBytes(int percentBack) {
    return largeBlobs(percentBack).stream().mapToLong(Blob::lengthBytes).sum();
  }

  /**
   * Makes an image of the newest committed state, off the loop. Its blobs stay until it is
   * reclaimed.
   */
  public void image(Consumer<Optional<Image>> done) {
    maintenance.image(manifestLog().committed(), /* isForPeer= */ true, done);
  }

  /** The same of {@linkplain SnapshotRegistry#back a snapshot}, which is in use meanwhile. */
  public void image(int percentBack, Consumer<Optional<Image>> done) {
    Optional<Manifest> state = kept.back(percentBack);
    if (state.isEmpty()) {
      image(done);
      return;
    }
    Snapshot meanwhile = kept.at(state.get().seq());
    maintenance.image(state.get(), /* isForPeer= */ true, done.andThen(_ -> meanwhile.close()));
  }

  /** As {@link #image}, but its blobs stay until the backup is released. */
  public void backUp(Consumer<Optional<Backup>> done) {
    backUp(manifestLog().committed(), done);
  }

  /** The same, of the state after a round. There is none unless a kept snapshot has it. */
  public void backUpRound(long round, Consumer<Optional<Backup>> done) {
    kept.states().stream()
        .map(SnapshotState::manifest)
        .filter(state -> state.round() == round)
        .reduce((_, later) -> later)
        .ifPresentOrElse(
            state -> backUp(state, done),
            () -> context.jobs().later(() -> done.accept(Optional.empty())));
  }

  /** The same, of the state after the last record, committed or not. */
  public void backUpWholeLog(Consumer<Optional<Backup>> done) {
    maintenance.backUpWholeLog(clusterId(), done);
  }

  private void backUp(Manifest manifest, Consumer<Optional<Backup>> done) {
    FileLease meanwhile = new FileLease(manifest.files());
    maintenance.image(
        manifest,
        /* isForPeer= */ false,
        made -> {
          done.accept(
              made.filter(image -> blobs.holds(image.checkpoint()))
                  .map(image -> new Backup(blobs, clusterId(), manifest, image)));
          meanwhile.release();
        });
  }

  /**
   * Durably replaces log and state with an image, whose blobs must all be held and which is after
   * {@link #committed}. Revokes older snapshots and renews the disk id. A blob that was held before
   * may prove to be {@linkplain #isDamaged damaged}.
   */
  public void install(Image image) {
    requireNoWriter();
    if (!image.at().position().isAfter(committed().position())) {
      throw new IllegalArgumentException("image " + image.at() + " is not after " + committed());
    }
    recovery.switchTo(image);
    maintenance.stop();
    maintenance = recover();
    if (!isDamaged()) {
      maintenance.start(this::leads);
    }
  }

  /** Durably gives a new store its group's share of a backup, whose files are in its directory. */
  public void install(Repartition share) {
    requireNoWriter();
    recovery.switchTo(share);
    maintenance.stop();
    maintenance = recovery.recover();
    maintenance.start(this::leads);
  }

  /**
   * Gives up the log and every snapshot, after damage, and renews the disk id. Keeps the cluster
   * id, the promise, and as blobs the files that prove to be sound. No writer may be open.
   */
  public void reset() {
    requireNoWriter();
    recovery.switchToEmpty();
    maintenance.stop();
    damagedStore = null;
    repairs.forget();
    maintenance = recovery.recover();
    blobs.survey();
    maintenance.start(this::leads);
  }

  /** How far the log is sound, even while the store is damaged. With a fallback, that log. */
  public ValidLogEnd validEnd() {
    if (fallback != null) {
      return fallback.end();
    }
    if (damagedStore != null) {
      return damagedStore.validEnd();
    }
    if (!validEnd.last().equals(last())) {
      try {
        validEnd = ValidLogEnd.of(last(), committed().position(), log()::read);
      } catch (CorruptDataException damaged) {
        return new ValidLogEnd(last(), last());
      }
    }
    return validEnd;
  }

  /** How far that same log goes, past any damage. */
  public LogReach reach() {
    if (fallback != null) {
      return fallback.reach();
    }
    return damagedStore != null ? damagedStore.reach() : new LogReach(last(), committed());
  }

  /**
   * Keeps the present log and its files through any {@link #reset} or {@link #install}, unless one
   * is kept already. The store goes back to it at {@link #fallBack}, or when it is next opened. It
   * is dropped on request, or when a record is appended that follows the promised epoch's opening.
   */
  public void keepFallback() {
    if (fallback == null) {
      identity.keepFallback();
      context.directory().spareAll();
      fallback = new Fallback(validEnd(), reach(), promised());
    }
  }

  /** The same, but from now on it is dropped only on request. */
  public void setLogAside() {
    keepFallback();
    fallback = new Fallback(validEnd(), reach(), null);
  }

  /** Whether it has, so that nothing which is appended now would be there after a restart. */
  public boolean isLogSetAside() {
    return fallback != null && fallback.since() == null;
  }

  public boolean hasFallback() {
    return fallback != null;
  }

  /** Durably gives up the fallback, and frees its room. */
  public void dropFallback() {
    identity.dropFallback();
    if (!isDamaged()) {
      commitMarker.note(identity.diskId(), committed(), durable());
    }
    context.directory().spareNone();
    fallback = null;
  }

  /** Goes back to the fallback and its disk id, as a restart would. It may then be damaged. */
  public void fallBack() {
    requireNoWriter();
    maintenance.stop();
    repairs.forget();
    recovery.switchToFallback();
    context.directory().spareNone();
    fallback = null;
    reopen();
  }

  /**
   * Goes on without those of the named pieces that are damaged, as a new history of the promised
   * epoch, with a new disk id, and {@linkplain #keepFallback keeps a fallback}. If it meets other
   * damage it gives up nothing, and is damaged.
   *
   * @return whether it did
   */
  public boolean salvage(Set<String> mayGiveUp) {
    requireNoWriter();
    boolean isFirst = fallback == null;
    keepFallback();
    boolean switched = switchToSalvage(mayGiveUp);
    if (isFirst && !switched) {
      dropFallback();
    }
    return switched;
  }

  private boolean switchToSalvage(Set<String> mayGiveUp) {
    boolean givesUpAll =
        repairs.wanted().contains(Repairer.CHECKPOINT)
            && mayGiveUp.contains(Repairer.CHECKPOINT.name());
    maintenance.stop();
    repairs.forget();
    boolean switched = false;
    try {
      if (givesUpAll) {
        recovery.switchToEmpty();
      } else {
        recovery.switchToSalvage(mayGiveUp, promised());
      }
      switched = true;
    } catch (CorruptDataException damage) {
      damagedStore = recovery.damagedStore();
      if (damage.source().equals(LogRecovery.HOLE)) {
        repairs.lackOwnFile(damage);
      }
      if (!repairs.wanted().isEmpty() || repairs.examineNow(damage)) {
        maintenance = recovery.placeholder();
        return false;
      }
      LOG.error("Cannot go on without {}: {}", mayGiveUp, damage.getMessage());
    } catch (DiskFullException full) {
      LOG.error("No room to go on without {}", mayGiveUp);
    }
    reopen();
    return switched;
  }

  /** Whether files that were found on the disk are still being checked, and so are not held yet. */
  public boolean isSurveying() {
    return blobs.isSurveying();
  }

  /** For how long the oldest sync that is under way has taken, or zero. */
  public Duration syncingFor() {
    return context.jobs().syncingFor().orElse(Duration.ZERO);
  }

  /** Whether a sync has been under way for this long. */
  public boolean isSyncingFor(Duration time) {
    return syncingFor().compareTo(time) >= 0;
  }

  /** On a leader, the size of the records that it has logged and not committed. */
  public long uncommittedBytes() {
    return manifestLog().stagedBytes();
  }

  public boolean isDiskHung() {
    return isSyncingFor(HUNG);
  }

  /** Starts a sync unless one is under way, so that a disk which hangs is seen to. */
  public void probeDisk() {
    if (context.jobs().syncingFor().isEmpty()) {
      context
          .jobs()
          .run(
              Loop.Lane.SYNC,
              List.of(),
              Executors.callable(identity::touch),
              _ -> {},
              context::absorb);
    }
  }

  /** Whether a primary on this disk would refuse all writes but deletes. */
  public boolean isShortOfDisk() {
    return context.space().isShort();
  }

  /**
   * Whether it does so as the primary, for its own disk or for what it takes its standbys' to be.
   */
  public boolean takesOnlyDeletes() {
    return context.space().takesOnlyDeletes();
  }

  /** Whether a write has met a quota, so that the ballast is lent to deletes and merges. */
  public boolean isUnderQuota() {
    return context.space().hasQuota();
  }

  public DiskCapacity capacity() {
    return context.space().capacity();
  }

  /** Whether the segments that it last recovered are still being loaded. Any thread. */
  public boolean isLoading() {
    return maintenance.isLoading();
  }

  /** How many listings of other partitions it is known to hold. */
  public long misplacedListings() {
    return maintenance.misplacedListings();
  }

  public StoreStats stats() {
    Manifest newest = manifestLog().committed();
    return new StoreStats(
        newest.seq(),
        kept.oldest().orElse(newest).seq(),
        newest.listings(),
        newest.segments().size(),
        merges,
        context.directory().usedBytes() + context.space().ballastBytes() + identity.sizeBytes(),
        maintenance.pinnedBytes(),
        context.space().freeBytes(),
        isShortOfDisk(),
        newest.versionBytes(),
        newest.isReadable() ? newest.config().limits().floor().value() : 0,
        writer == null ? 0 : writer.mergeDebt());
  }

  public StorageReport storage() {
    Set<PartId> merging = writer == null ? Set.of() : writer.merging();
    return new StorageReport(
        manifestLog().committed().segments().stream()
            .map(segment -> StorageReport.Segment.of(segment, merging.contains(segment.id())))
            .toList(),
        kept.pins(),
        context.directory().memoryUse(manifestLog().committed().files()));
  }

  /** Releases files and memory without writing anything, as the end of the process would. */
  @Override
  public void close() {
    if (context.jobs().isStopped()) {
      return;
    }
    maintenance.stop();
    kept.revokeAll();
    context.jobs().stop(context.directory()::close);
    context.space().close();
    identity.close();
  }

  private Maintenance recover() {
    damagedStore = null;
    try {
      return recovery.recover();
    } catch (CorruptDataException damage) {
      damagedStore = recovery.damagedStore();
      if (repairs.examineNow(damage)) {
        LOG.error("Recovery waits for a repair: {}", damage.getMessage());
        return recovery.placeholder();
      }
      if (PartId.parse(damage.source()).isPresent()) {
        throw new UnknownFormatException(
            damage.source() + " is sound, but of a format that this release does not read");
      }
      LOG.error("This log cannot be recovered: {}", damage.getMessage());
      repairs.lackOwnFile(damage);
      if (repairs.wanted().contains(Repairer.CHECKPOINT)) {
        damagedStore = damagedStore.withoutLog();
      }
      return recovery.placeholder();
    }
  }

  private void startUnlessDamaged() {
    if (damagedStore == null) {
      blobs.survey();
      maintenance.start(this::leads);
    } else {
      context.space().refresh(/* mayGrow= */ false);
    }
  }

  private CommitLimit newCommitLimit() {
    return identity.newCommitLimit(context.jobs(), context.space());
  }

  private Maintenance maintenance() {
    return maintenance;
  }

  private ManifestLog manifestLog() {
    return maintenance.manifestLog();
  }

  private Log log() {
    return manifestLog().log();
  }

  private boolean leads() {
    return writer != null && writer.isOpen();
  }

  private void requireNoWriter() {
    if (leads()) {
      throw new IllegalStateException("a writer is open");
    }
  }

  private <T> T reportingDamage(Supplier<T> action) {
    try {
      return action.get();
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
      throw damage;
    }
  }

  /** Damage to data that has since been given up is no longer news. */
  private void report(CorruptDataException damage, Consumer<CorruptDataException> onDamage) {
    long damagedDisk = diskId();
    context
        .jobs()
        .later(
            () -> {
              if (diskId() == damagedDisk) {
                onDamage.accept(damage);
              }
            });
  }
}
