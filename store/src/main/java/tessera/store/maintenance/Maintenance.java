package tessera.store.maintenance;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.Backup;
import tessera.store.checkpoint.Checkpoint;
import tessera.store.checkpoint.Checkpointer;
import tessera.store.checkpoint.Image;
import tessera.store.checkpoint.ImageCache;
import tessera.store.checkpoint.WholeLogBackup;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataFile;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.part.Blob;
import tessera.store.part.PartId;
import tessera.store.part.RepairUnit;
import tessera.store.part.StoredPart;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.SnapshotState;
import tessera.store.repair.ExpectedData;
import tessera.store.repair.Scrubber;
import tessera.store.residency.SegmentResidency;

/**
 * The background work on one manifest log, and the policy of which files are needed.
 *
 * <p>Every kept state is the checkpoint plus some records after it. So whatever recovery needs
 * covers the kept states too, and only readers of revoked states need anything more.
 */
public final class Maintenance implements ExpectedData {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int TICKS_PER_SWEEP = 4;

  /** With this share of the open files taken, those that no snapshot needs go at once. */
  private static final double CROWDED = 0.75;

  private final StoreContext context;
  private final ManifestLog manifestLog;
  private final SnapshotRegistry kept;
  private final BlobStore blobs;
  private final Checkpointer checkpointer;
  private final ImageCache images;
  private final Scrubber scrubber;
  private final SegmentResidency residency;
  private final DiskMonitor diskMonitor;
  private final MisplacedListings misplaced;
  private long ticks;
  private volatile boolean stopped;

  public Maintenance(
      StoreContext context,
      long diskId,
      ManifestLog manifestLog,
      Checkpoint checkpoint,
      SnapshotRegistry kept,
      BlobStore blobs) {
    this.context = context;
    this.manifestLog = manifestLog;
    this.kept = kept;
    this.blobs = blobs;
    this.checkpointer =
        new Checkpointer(context, diskId, manifestLog.log(), checkpoint, this::checkpointed);
    this.images = new ImageCache(context, blobs);
    this.scrubber =
        new Scrubber(context, () -> durablePieces().stream().map(RepairUnit::extent).toList());
    this.residency = new SegmentResidency(context, manifestLog, kept);
    this.diskMonitor = new DiskMonitor(context, manifestLog);
    this.misplaced = new MisplacedListings(context);
  }

  public ManifestLog manifestLog() {
    return manifestLog;
  }

  /**
   * Starts the work. A node that {@code leads} frees room by reclaiming, not by dropping states.
   */
  public void start(BooleanSupplier leads) {
    sweep();
    diskMonitor.measure(checkpointer.durable().manifest(), true);
    scrubber.start();
    residency.review();
    context.jobs().after(TICK, () -> tick(leads));
  }

  /** Whether the segments that it started with are still being loaded. Any thread. */
  public boolean isLoading() {
    return !residency.hasCaughtUp();
  }

  /** How many listings of other partitions it has found. */
  public long misplacedListings() {
    return misplaced.count();
  }

  /** The manifest log has committed further records. */
  public void onCommit() {
    kept.oldest().ifPresent(oldest -> checkpointer.consider(oldest, kept.pinnedBytes(), false));
  }

  /** The files that neither the newest state nor a backup needs, whatever else keeps them. */
  public long pinnedBytes() {
    return kept.pinnedBytes()
        + kept.oldest().map(checkpointer::garbageBytes).orElse(0L)
        + images.bytesBefore(manifestLog.committed().position());
  }

  public void image(Manifest state, boolean isForPeer, Consumer<Optional<Image>> done) {
    images.make(state, isForPeer, done);
  }

  public void backUpWholeLog(long clusterId, Consumer<Optional<Backup>> done) {
    new WholeLogBackup(context, manifestLog, blobs, clusterId, () -> stopped, done).start();
  }

  /**
   * Small parts count by themselves too: a peer may have one, and no longer the record around it.
   */
  @Override
  public List<RepairUnit> pieces() {
    Stream<RepairUnit> ofStates = kept.parts().stream().map(RepairUnit::of);
    return Stream.concat(durablePieces().stream(), ofStates).distinct().toList();
  }

  /** A copy often asks for a file that is gone, so the cost must not follow how much is kept. */
  @Override
  public Optional<RepairUnit> offered(Blob blob) {
    return Stream.of(
            PartId.parse(blob.name()).flatMap(kept::part).map(RepairUnit::of).stream(),
            manifestLog.log().record(blob.name()).stream(),
            checkpointPieces().stream())
        .flatMap(pieces -> pieces)
        .filter(piece -> piece.blob().equals(blob))
        .findFirst();
  }

  @Override
  public List<RepairUnit> records(List<String> names) {
    return names.stream().flatMap(name -> manifestLog.log().record(name).stream()).toList();
  }

  @Override
  public void restoreOwnBytes(Collection<DataFile> files) {
    try {
      manifestLog.log().restoreFraming(files);
    } catch (DiskFullException full) {
      context.absorb(full);
    }
  }

  @Override
  public boolean doWithout(Collection<RepairUnit> damaged) {
    Manifest newest = manifestLog.committed();
    Set<Blob> needed = new HashSet<>(manifestLog.log().needsAfter(newest.position()));
    newest.parts().forEach(stored -> needed.add(stored.part().blob()));
    manifestLog.log().recordsAfter(newest.position()).forEach(record -> needed.add(record.blob()));
    if (damaged.stream().map(RepairUnit::blob).anyMatch(needed::contains)) {
      return false;
    }
    damaged.forEach(piece -> blobs.dropIfSpare(piece.blob()));
    images.dropAll();
    sweep();
    if (!Collections.disjoint(pieces(), damaged)) {
      kept.revokeBefore(newest.position());
      checkpointer.force(newest);
    }
    return true;
  }

  /** Ends all work on the manifest log, because another replaces it or the store closes. */
  public void stop() {
    stopped = true;
    checkpointer.stop();
    images.stop();
    scrubber.stop();
    residency.stop();
    manifestLog.log().abandon();
  }

  private void tick(BooleanSupplier leads) {
    if (stopped) {
      return;
    }
    context.jobs().after(TICK, () -> tick(leads));
    residency.review();
    misplaced.review(manifestLog.committed(), kept.group());
    double crowding =
        context.directory().crowdingBeside(Set.copyOf(manifestLog.committed().files()).size());
    context.directory().setHurried(context.space().isWanted() || crowding > CROWDED);
    boolean settled = !checkpointer.isWriting() && !context.directory().isSweeping();
    // Or the ballast could take back the room that it gave to the checkpoint.
    diskMonitor.measure(checkpointer.durable().manifest(), !checkpointer.isWriting());
    boolean wanted = settled && context.space().takeWanted();
    if (wanted || ++ticks % TICKS_PER_SWEEP == 0) {
      sweep();
    }
    boolean isCheckpointed = kept.oldest().map(checkpointer::garbageBytes).orElse(1L) == 0;
    // The record that would free room may lie behind ones that need it, so replay makes its own.
    if (wanted && !leads.getAsBoolean() && isCheckpointed) {
      dropOlderHalf();
    } else if (settled && crowding > 1 && kept.pinnedBytes() > 0) {
      LOG.warn("Giving up old snapshots, which keep too many files open; raise `ulimit -Hn`");
      dropOlderHalf();
    } else if (residency.hasLostJournals()) {
      LOG.warn("Giving up old snapshots, whose journals were damaged on the disk");
      kept.revokeBefore(manifestLog.committed().position());
    } else if (settled && residency.isOverdrawn() && isCheckpointed && kept.pinnedBytes() > 0) {
      LOG.warn("Giving up old snapshots, whose journals fit neither in memory nor on the disk");
      dropOlderHalf();
    }
    boolean urgent =
        wanted
            || (settled
                && (context.space().isCramped() || crowding > CROWDED || residency.isOverdrawn()))
            || kept.oldest().filter(checkpointer::holdsMemory).isPresent();
    kept.oldest().ifPresent(oldest -> checkpointer.consider(oldest, kept.pinnedBytes(), urgent));
  }

  private void dropOlderHalf() {
    long keptBytes = kept.pinnedBytes() / 2;
    long newestBytes = manifestLog.committed().turnoverBytes();
    kept.states().stream()
        .map(SnapshotState::manifest)
        .filter(manifest -> newestBytes - manifest.turnoverBytes() <= keptBytes)
        .findFirst()
        .ifPresent(manifest -> kept.revokeBefore(manifest.position()));
  }

  private void checkpointed() {
    // A write that lacked room before now is no reason to drop more.
    context.space().takeWanted();
    sweep();
  }

  private void sweep() {
    LogPosition oldest = kept.oldest().map(Manifest::position).orElse(LogPosition.START);
    Set<DataFile> needed = new HashSet<>(manifestLog.log().files());
    Set<String> named =
        new HashSet<>(images.retainFrom(oldest, manifestLog.committed().position()));
    for (DataFile file : checkpointer.durable().files()) {
      needed.add(file);
      named.add(file.name());
    }
    manifestLog.log().needs().forEach(blob -> named.add(blob.name()));
    blobs.prune(named, needed);
    needed.addAll(kept.filesOfRevoked());
    if (kept.pinnedBytes() == 0) {
      filesPastTheirSegments().forEach(DataFile::dropSwap);
    }
    context.directory().sweep(needed);
  }

  /** Files that the log has left, and which an idle store may keep for good for other parts. */
  private Set<DataFile> filesPastTheirSegments() {
    Checkpoint checkpoint = checkpointer.durable();
    Set<DataFile> files = new HashSet<>(checkpoint.files());
    manifestLog.log().files().forEach(files::remove);
    kept.filesOfRevoked().forEach(files::remove);
    checkpoint.manifest().allSegments().forEach(segment -> files.remove(segment.extent().file()));
    checkpoint.manifest().parts().stream()
        .filter(part -> part.id().kind().isSegment())
        .forEach(part -> files.remove(part.extent().file()));
    return files;
  }

  /** All that recovery would rest on, with no byte twice. */
  private List<RepairUnit> durablePieces() {
    List<RepairUnit> pieces =
        new ArrayList<>(manifestLog.log().recordsAfter(manifestLog.log().retainedAfter()));
    pieces.addAll(checkpointPieces());
    pieces.addAll(blobs.pieces());
    return pieces;
  }

  /** The checkpoint's own file, and those of its parts that lie in the log. */
  private List<RepairUnit> checkpointPieces() {
    List<RepairUnit> pieces = new ArrayList<>();
    Checkpoint checkpoint = checkpointer.durable();
    checkpoint.file().ifPresent(own -> pieces.add(RepairUnit.of(own.file().name(), own)));
    for (StoredPart part : checkpoint.manifest().parts()) {
      if (!part.hasOwnFile()) {
        pieces.add(RepairUnit.of(part));
      }
    }
    return pieces;
  }
}
