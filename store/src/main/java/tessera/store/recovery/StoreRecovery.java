package tessera.store.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.Checkpoint;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.checkpoint.Image;
import tessera.store.checkpoint.ImageCache;
import tessera.store.context.StoreContext;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.identity.CommitMarker;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Log;
import tessera.store.log.LogRecovery;
import tessera.store.maintenance.Maintenance;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.RepairUnit;
import tessera.store.part.StoredPart;
import tessera.store.read.SnapshotRegistry;
import tessera.store.residency.JournalSwapper;
import tessera.store.segment.StoredSegment;
import tessera.store.write.version.FilterRepair;

/**
 * Builds a manifest log from the disk. Log files and checkpoints are named after a disk id, so
 * starting afresh, from nothing or from an image, is: write those of a new id, store the id, and
 * recover.
 */
public final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  private final StoreContext context;
  private final IdentityFile identity;
  private final CommitMarker commitMarker;
  private final BlobStore blobs;
  private final SnapshotRegistry kept;
  private final RandomGenerator random;

  // What the latest attempt came across, so that it can be repaired if the attempt failed.
  private final List<RepairUnit> met = new ArrayList<>();
  private @Nullable LogRecovery logMet;
  private LogId checkpointMet = LogId.START;

  public StoreRecovery(
      StoreContext context,
      IdentityFile identity,
      CommitMarker commitMarker,
      BlobStore blobs,
      SnapshotRegistry kept,
      RandomGenerator random) {
    this.context = context;
    this.identity = identity;
    this.commitMarker = commitMarker;
    this.blobs = blobs;
    this.kept = kept;
    this.random = random;
  }

  /** Switches back to the log that was kept for that, if any was. */
  public void switchToFallback() {
    if (identity.fallback().isEmpty()) {
      return;
    }
    // An earlier release that has run here since knows no fallback, and has deleted its files.
    if (hasFiles(identity.fallback().get())) {
      LOG.warn("Going back to the log that was set aside, since nothing has replaced it");
      context.directory().restoreSpared();
      identity.fallBack();
    } else {
      identity.dropFallback();
    }
  }

  /** Durably switches to an empty log. */
  public void switchToEmpty() {
    context.space().writeEvenIfFull(identity.sizeBytes(), () -> switchTo(newDiskId(), LogId.START));
  }

  /** Durably switches to an image's state, or throws and has changed nothing. */
  public void switchTo(Image image) {
    String name = ImageCache.idOf(image.at()).name();
    Blob checkpoint =
        image.blobs().stream().filter(blob -> blob.name().equals(name)).findAny().orElseThrow();
    if (!image.blobs().stream().allMatch(blobs::holds)) {
      throw new IllegalStateException("not all blobs of image " + image.at() + " are held");
    }
    long diskId = newDiskId();
    DataFile copy = context.directory().create(Checkpoint.name(diskId, image.at().position()));
    copy.write(0, blobs.locate(checkpoint).bytes());
    copy.sync();
    switchTo(diskId, image.at());
  }

  /** Durably switches to a group's share of a backup. */
  public void switchTo(Repartition share) {
    try {
      switchTo(share.read(context.directory()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Replaces all snapshots with those that the disk holds and knows to be committed, or throws
   * {@link CorruptDataException}.
   */
  public Maintenance recover() {
    try {
      return replay();
    } catch (InternalError fault) {
      throw MappedReads.damage(CorruptDataException.SOME_FILE, fault);
    }
  }

  private Maintenance replay() {
    long diskId = identity.diskId();
    LogRecovery found = begin();
    Checkpoint checkpoint = newestCheckpoint(diskId, found, LostParts.NONE);
    if (identity.logMarker().isOrphaned()) {
      throw new CorruptDataException(
          IdentityFile.NAME, "it was lost, so this log may be any cluster's");
    }
    Log log = found.recover(checkpoint.manifest().id(), lastCheckpointBegun(diskId));
    log.needs().forEach(this::recover);
    ManifestLog manifestLog =
        new ManifestLog(
            context, log, blobs, CheckpointCodec::readCopied, checkpoint.manifest(), kept::publish);
    new JournalSwapper(context, kept).replay(manifestLog, found.knownCommitted());
    return new Maintenance(context, diskId, manifestLog, checkpoint, kept, blobs);
  }

  private LogRecovery begin() {
    kept.revokeAll();
    blobs.forgetAll();
    met.clear();
    checkpointMet = LogId.START;
    CommitMarker.Mark marked = commitMarker.read(identity.diskId());
    logMet = new LogRecovery(context, identity.diskId(), identity.logMarker(), marked);
    return logMet;
  }

  /**
   * Durably switches to all that the disk holds but for those of the named pieces that are damaged,
   * as a new history of this epoch. A damaged record costs all that follow it. Throws {@link
   * CorruptDataException} at any other damage.
   */
  public void switchToSalvage(Set<String> mayGiveUp, Epoch epoch, boolean isNewCluster) {
    try {
      LostParts lostParts = new LostParts(mayGiveUp);
      LogRecovery found = begin();
      Manifest checkpoint = newestCheckpoint(identity.diskId(), found, lostParts).manifest();
      Log log = found.read(checkpoint.id(), mayGiveUp);
      if (!mayGiveUp.contains(LogRecovery.HOLE)) {
        found.requireNoHole(log);
      }
      Manifest left =
          new Salvage(log, this::recover, lostParts)
              .from(checkpoint, epoch, identity.groupId(), isNewCluster);
      if (left.isReadable()) {
        switchTo(withFiltersInReach(left, epoch));
      } else {
        switchToEmpty();
      }
    } catch (InternalError fault) {
      throw MappedReads.damage(CorruptDataException.SOME_FILE, fault);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Manifest withFiltersInReach(Manifest left, Epoch epoch) throws IOException {
    FilterRepair repair = new FilterRepair(left);
    if (!repair.hasFilters()) {
      return left;
    }
    byte[] bytes = repair.build();
    PartId id = PartId.ofSalvage(PartId.Kind.VERSIONS, epoch);
    Part part = new Part(id, bytes.length, Part.inline(id, bytes).checksum(), /* inline= */ false);
    DataFile file = context.directory().create(id.name());
    file.write(0, bytes);
    file.sync();
    List<StoredSegment> versions = new ArrayList<>(repair.rest());
    versions.add(StoredSegment.open(part, part.at(file, 0), null, left.schema()));
    return new Manifest(left.log(), left.settings(), left.index().withVersions(versions));
  }

  /** The log of a new disk id holds no part, so each gets a file, as it does in a copy. */
  private void switchTo(Manifest state) throws IOException {
    for (StoredPart part : state.parts()) {
      if (!part.hasOwnFile()) {
        DataFile file = context.directory().create(part.id().name());
        file.write(0, part.extent().read(0, Math.toIntExact(part.extent().lengthBytes())));
        file.sync();
      }
    }
    long diskId = newDiskId();
    DataFile file = context.directory().create(Checkpoint.name(diskId, state.position()));
    CheckpointCodec.write(state, CheckpointCodec.Use.ANY_NODE, file, () -> false);
    file.sync();
    switchTo(diskId, state.id());
  }

  /** After {@link #recover} has failed: the parts that it had come to, and the log's records. */
  public DamagedStore damagedStore() {
    LogRecovery log = Objects.requireNonNull(logMet);
    return new DamagedStore(
        context.directory(),
        Stream.concat(met.stream(), log.framed().stream()).toList(),
        log.inlineParts(),
        log.soundEnd(checkpointMet),
        log.reach(checkpointMet, lastCheckpointBegun(identity.diskId())),
        log.gap(),
        log::mayGoBeyond);
  }

  /** After {@link #recover} has failed: an empty manifest log that touches no file, to stand in. */
  public Maintenance placeholder() {
    kept.revokeAll();
    blobs.forgetAll();
    ManifestLog empty =
        new ManifestLog(
            context,
            Log.none(context),
            blobs,
            CheckpointCodec::readCopied,
            Manifest.EMPTY,
            kept::publish);
    return new Maintenance(context, identity.diskId(), empty, Checkpoint.NONE, kept, blobs);
  }

  private Extent recover(Blob blob) {
    DataDirectory directory = context.directory();
    try {
      met.add(new RepairUnit(blob, blobs.recover(blob)));
      return met.getLast().extent();
    } catch (CorruptDataException missingOrCut) {
      DataFile file =
          directory.names().contains(blob.name())
              ? directory.open(blob.name())
              : directory.create(blob.name());
      met.add(new RepairUnit(blob, new Extent(file, 0, blob.lengthBytes(), (int) blob.checksum())));
      throw missingOrCut;
    }
  }

  private void switchTo(long diskId, LogId at) {
    Log.create(context, diskId, at);
    identity.renew(diskId);
  }

  private long newDiskId() {
    long diskId;
    do {
      diskId = random.nextLong();
    } while (diskId == 0 || isTaken(diskId));
    return diskId;
  }

  /** A seeded generator repeats itself when it is made again. */
  private boolean isTaken(long diskId) {
    return diskId == identity.diskId() || hasFiles(diskId);
  }

  private boolean hasFiles(long diskId) {
    String infix = "-" + Long.toHexString(diskId) + "-";
    return context.directory().names().stream().anyMatch(name -> name.contains(infix));
  }

  private LogPosition lastCheckpointBegun(long diskId) {
    return context.directory().names().stream()
        .flatMap(name -> Checkpoint.positionOf(diskId, name).stream())
        .reduce(LogPosition.START, LogPosition::max);
  }

  private Checkpoint newestCheckpoint(long diskId, LogRecovery log, LostParts lostParts) {
    List<String> oldestFirst =
        context.directory().names().stream()
            .filter(name -> name.startsWith(Checkpoint.prefix(diskId)))
            .sorted(Comparator.comparingInt(String::length))
            .toList();
    for (String name : oldestFirst.reversed()) {
      DataFile file = context.directory().open(name);
      Optional<Extent> body = CheckpointCodec.verify(file);
      if (body.isPresent()) {
        file.writeEndAgain();
        file.sync();
        checkpointMet = CheckpointCodec.idIn(body.get().bytes());
        Manifest manifest = CheckpointCodec.read(body.get().bytes(), locator(log), lostParts);
        return new Checkpoint(manifest, body);
      }
    }
    return Checkpoint.NONE;
  }

  private CheckpointCodec.Locator locator(LogRecovery log) {
    return new CheckpointCodec.Locator() {
      @Override
      public Extent inOwnFile(Part part) {
        return recover(part.blob());
      }

      @Override
      public Extent inLog(Part part, String logFile, long offset) {
        met.add(new RepairUnit(part.blob(), part.at(log.file(logFile), offset)));
        return met.getLast().extent();
      }
    };
  }
}
