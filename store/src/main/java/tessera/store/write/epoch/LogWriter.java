package tessera.store.write.epoch;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.index.schema.Schema;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.follow.SourceStream;
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.merge.MergeScheduler;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.read.SnapshotRegistry;
import tessera.store.round.SharedState;
import tessera.store.segment.StoredSegment;
import tessera.store.space.NodeRoom;
import tessera.store.write.StoreWriter;
import tessera.store.write.bulk.BulkFlusher;
import tessera.store.write.copy.Copier;
import tessera.store.write.version.VersionFloorKeeper;
import tessera.store.write.version.VersionSweeper;

/**
 * What the leader of any group logs in its epoch, whoever orders the writes: merges, sweeps of
 * forgotten versions, reclaim points and groups.
 */
public abstract sealed class LogWriter implements StoreWriter permits EpochWriter, PartitionWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  static final Duration TICK = Duration.ofMillis(250);

  /** Longer than a standby takes to delete the log files that the primary has just deleted. */
  private static final Duration UNFIT_OFFERS_WAIT = Duration.ofSeconds(10);

  private static final Duration IDLE_AFTER = Duration.ofSeconds(2);

  enum Phase {
    WAITING,
    SERVING,
    CLOSED
  }

  final StoreContext context;
  final LogTail tail;
  final VersionSweeper sweeper;
  final VersionFloorKeeper floorKeeper;
  final BulkFlusher bulkFlusher;
  final BlobStore blobs;
  MergeScheduler merges;
  Phase phase = Phase.WAITING;
  private final SnapshotRegistry kept;
  private final int partitions;

  /** While it serves a cluster that follows. */
  private @Nullable Copier copier;

  /** The record of its {@link NamesakeRepair}, once it has looked whether one is due. */
  private @Nullable LogPosition repairedAt;

  private boolean follows;
  private boolean forcingReclaims;
  private Edit.@Nullable Group unloggedGroup;
  private long lastRequestNanos;
  private long offersFittedNanos;

  /** As of the last commit, since every request asks for it. */
  private long meanListingBytes;

  /** Its group gets one in so many {@code partitions} of the cluster's writes. */
  LogWriter(
      StoreContext context, LogTail tail, SnapshotRegistry kept, BlobStore blobs, int partitions) {
    this.context = context;
    this.tail = tail;
    this.kept = kept;
    this.blobs = blobs;
    this.partitions = partitions;
    this.merges = new MergeScheduler(context, tail, blobs, partitions, this::advance);
    this.sweeper = new VersionSweeper(context, tail, this::advance);
    this.bulkFlusher = new BulkFlusher(context, tail, blobs, this::servedMillis, this::advance);
    this.floorKeeper = new VersionFloorKeeper(context, sweeper);
    measureListings();
    context.jobs().after(TICK, this::tick);
  }

  /** Logs and starts whatever is due. */
  abstract void advance();

  /** Gives the answers that waited for a commit. */
  abstract void release();

  abstract void onTick();

  /** The clock and this group's versions call for a higher version floor. */
  abstract void onFloorDue(long floor);

  /** The epoch has ended. */
  abstract void endWork();

  abstract long servedMillis();

  abstract Copier newCopier();

  /** Whether it may log what a follower would copy. */
  boolean isOwnWriter() {
    return tail.staged().lineage().takesWrites();
  }

  Optional<Copier> copier() {
    return Optional.ofNullable(copier);
  }

  /** Begins or ends copying, as the last record says. No merge outlasts that. */
  void takeUpRole() {
    Lineage lineage = tail.staged().lineage();
    if (lineage.follows() != follows || lineage.copies() != (copier != null)) {
      follows = lineage.follows();
      copier().ifPresent(Copier::close);
      copier = lineage.copies() ? newCopier() : null;
      merges.close();
      merges = new MergeScheduler(context, tail, blobs, partitions, this::advance);
    }
  }

  @Override
  public List<SourceStream> streams() {
    return copier == null ? List.of() : copier.streams();
  }

  @Override
  public long meanListingBytes() {
    return meanListingBytes;
  }

  private void measureListings() {
    long bytes = 0;
    long listings = 0;
    for (StoredSegment stored : tail.committed().segments()) {
      bytes += stored.live().segment().sizeBytes();
      listings += stored.live().segment().size();
    }
    meanListingBytes = bytes / Math.max(1, listings);
  }

  @Override
  public void start() {
    if (phase == Phase.WAITING) {
      phase = Phase.SERVING;
      takeUpRole();
      repairNamesakes();
      noteRequest();
      planMerges();
    }
  }

  @Override
  public void align(SharedState first) {
    Manifest staged = tail.staged();
    if (phase != Phase.SERVING || !tail.isSound() || staged.seq() >= first.seq()) {
      return;
    }
    String schema = first.config().schema();
    if (staged.isIndexedFor(Schema.parse(schema))) {
      tryToLog(new Edit.Align(first));
      takeUpRole();
    } else if (!schema.equals(staged.config().nextSchema())) {
      // It has lost the rounds in which the schema changed.
      tryToLog(new Edit.Configure(staged.config().withNextSchema(schema)));
    }
  }

  @Override
  public boolean areMergesBehind() {
    return merges.isBehind();
  }

  @Override
  public List<Blob> offers() {
    if (copier != null) {
      return copier.offers();
    }
    List<Blob> offers = new ArrayList<>(merges.offers());
    bulkFlusher.offer().ifPresent(offers::add);
    return offers;
  }

  @Override
  public void logMerge(Blob offer) {
    copier().ifPresent(own -> own.approve(offer));
    merges.approve(offer);
    bulkFlusher.approve(offer);
  }

  @Override
  public List<Blob> pendingFiles() {
    Set<Blob> files = new LinkedHashSet<>(offers());
    files.addAll(blobs.pending());
    return List.copyOf(files);
  }

  @Override
  public void fitRoomTo(OptionalLong standbyBytes) {
    context.space().fitTo(standbyBytes);
  }

  @Override
  public void noteLeastRoom(@Nullable NodeRoom replica) {
    merges.noteLeastRoom(replica);
  }

  @Override
  public LogPosition allowCommit(LogPosition acknowledged, Runnable onRaised) {
    return tail.commitLimit().allow(acknowledged, onRaised);
  }

  @Override
  public boolean wouldFitIn(long standbyBytes) {
    return context.space().wouldFitIn(standbyBytes);
  }

  @Override
  public void logGroup(byte[] group) {
    unloggedGroup = new Edit.Group(group.clone());
    logPendingGroup();
  }

  @Override
  public void reclaim(LogPosition unused) {
    if (phase == Phase.CLOSED || !tail.committed().isReadable()) {
      return;
    }
    ReclaimPolicy policy = reclaimPolicy();
    Edit.Reclaim last = tail.staged().reclaimed();
    Optional<Manifest> chosen =
        policy.choose(
            kept.states(), tail.committed(), unused, context.jobs().nanos(), servedMillis());
    if (chosen.isEmpty() && unused.isAfter(last.position())) {
      // It lies before all of this node's states. The nodes that have it know its seq.
      tryToLog(new Edit.Reclaim(unused, last.seq()));
    }
    chosen
        .filter(point -> point.position().isAfter(last.position()))
        .ifPresent(
            point -> {
              explainIfForced(point, unused, policy);
              tryToLog(new Edit.Reclaim(point.position(), point.seq()));
            });
  }

  @Override
  public LogPosition reclaimPoint() {
    return tail.staged().reclaimed().position();
  }

  public int mergeDebt() {
    return isOpen() ? merges.debt() : 0;
  }

  /** The parts that are being merged. */
  public Set<PartId> merging() {
    return merges.inputs();
  }

  /** A limit that binds does so at every tick, so only the first reclaim of a spell is logged. */
  private void explainIfForced(Manifest point, LogPosition unused, ReclaimPolicy policy) {
    boolean forced = point.position().isAfter(unused);
    if (forced && !forcingReclaims) {
      boolean tooLarge = kept.pinnedBytes() > policy.maxSnapshotBytes();
      LOG.warn(
          "Expiring pins: snapshots before {} are still leased, but {}",
          point.seq(),
          tooLarge
              ? "hold more than the limit of " + (policy.maxPinnedBytes() >> 20) + " MiB"
              : "are older than the limit of " + policy.maxAge().toSeconds() + " s");
    }
    forcingReclaims = forced;
  }

  @Override
  public void close() {
    if (phase != Phase.CLOSED) {
      phase = Phase.CLOSED;
      copier().ifPresent(Copier::close);
      copier = null;
      endWork();
      merges.close();
      fitRoomTo(OptionalLong.empty());
      tail.close();
    }
  }

  public boolean isOpen() {
    return phase != Phase.CLOSED;
  }

  /** The store has committed further records. */
  public void onCommit() {
    measureListings();
    release();
    planMerges();
    advance();
  }

  /** Only between rounds and flushes. It comes before this leader's first write and merge. */
  void repairNamesakes() {
    Manifest staged = tail.staged();
    if (repairedAt != null || !isOwnWriter() || !tail.isSound() || staged.prepared() != null) {
      return;
    }
    try {
      NamesakeRepair repair = NamesakeRepair.of(staged);
      if (repair.replaced().isEmpty()) {
        repairedAt = LogPosition.START;
      } else if (tryToLog(VersionSweeper.withoutBatch(staged, servedMillis(), repair.replaced()))) {
        repairedAt = tail.staged().position();
      } else {
        return;
      }
      repair.report();
    } catch (CorruptDataException damage) {
      context.absorb(damage);
    }
  }

  /** A merge of two listings with one id would hide which was replaced. */
  private boolean awaitsRepair() {
    return repairedAt == null
        ? tail.committed().allSegments().stream().anyMatch(each -> each.id().isRenamed())
        : repairedAt.isAfter(tail.committed().position());
  }

  /** The store is not idle. */
  void noteRequest() {
    lastRequestNanos = context.jobs().nanos();
  }

  private void tick() {
    if (phase == Phase.CLOSED) {
      return;
    }
    onTick();
    copier().ifPresent(Copier::tick);
    logPendingGroup();
    giveUpOffersThatCannotFit();
    tail.limitCommitsIfShort();
    reviewVersions();
    planMerges();
    advance();
    context.jobs().after(TICK, this::tick);
  }

  /**
   * A standby's room can turn out less than it was when a file was begun, as under a quota. The
   * file would wait for ever, and keep the room and the parts that smaller merges need.
   */
  private void giveUpOffersThatCannotFit() {
    long now = context.jobs().nanos();
    long offeredBytes = offers().stream().mapToLong(Blob::lengthBytes).sum();
    if (offeredBytes == 0 || context.space().standbyCouldHold(offeredBytes)) {
      offersFittedNanos = now;
    } else if (now - offersFittedNanos >= UNFIT_OFFERS_WAIT.toNanos()) {
      offersFittedNanos = now;
      merges.giveUpOffers();
      bulkFlusher.giveUpOffer(
          UNAVAILABLE.because("the standbys' disks have no room for this batch"));
    }
  }

  private void reviewVersions() {
    if (phase == Phase.SERVING && tail.committed().isReadable() && isOwnWriter()) {
      sweeper.plan();
      floorKeeper.review(tail.staged()).ifPresent(this::onFloorDue);
    }
  }

  private void planMerges() {
    // Merges read the committed state.
    if (phase == Phase.SERVING
        && tail.committed().isReadable()
        && isOwnWriter()
        && !tail.committed().lineage().follows()
        && !awaitsRepair()) {
      boolean idle = context.jobs().nanos() - lastRequestNanos >= IDLE_AFTER.toNanos();
      merges.plan(reclaimPolicy().maxPinnedBytes(), idle && isDrained());
    }
  }

  private ReclaimPolicy reclaimPolicy() {
    return ReclaimPolicy.of(
        tail.committed().config().limits(), context.space().spareBytes(), kept.pinnedBytes());
  }

  private void logPendingGroup() {
    if (phase != Phase.CLOSED && unloggedGroup != null && tryToLog(unloggedGroup)) {
      unloggedGroup = null;
    }
  }

  boolean tryToLog(Edit edit) {
    try {
      tail.append(edit, List.of());
      return true;
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
  }
}
