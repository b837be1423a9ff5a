package tessera.store.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.io.MappedReads;
import tessera.store.Blob;
import tessera.store.Image;
import tessera.store.blob.BlobStore;
import tessera.store.file.DataFile;
import tessera.store.file.Directory;
import tessera.store.file.Extent;
import tessera.store.file.Host;
import tessera.store.file.Identity;
import tessera.store.log.Log;
import tessera.store.log.LogId;
import tessera.store.log.LogRecovery;
import tessera.store.manifest.CheckpointCodec;
import tessera.store.manifest.Ledger;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.Piece;
import tessera.store.read.KeptStates;

/**
 * Builds a ledger from the disk. Log files and checkpoints are named after a disk id, so starting
 * afresh, from nothing or from an image, is: write those of a new id, store the id, and recover.
 */
public final class Recovery {
  private final Host host;
  private final Identity identity;
  private final BlobStore blobs;
  private final KeptStates kept;
  private final RandomGenerator random;

  // What the latest attempt came across, so that it can be mended if the attempt failed.
  private final List<Piece> met = new ArrayList<>();
  private @Nullable LogRecovery logMet;

  public Recovery(
      Host host, Identity identity, BlobStore blobs, KeptStates kept, RandomGenerator random) {
    this.host = host;
    this.identity = identity;
    this.blobs = blobs;
    this.kept = kept;
    this.random = random;
  }

  /** Durably switches to an empty log. */
  public void switchToEmpty() {
    host.room().writeEvenIfFull(identity.sizeBytes(), () -> switchTo(newDiskId(), LogId.START));
  }

  /** Durably switches to an image's state, or throws and has changed nothing. */
  public void switchTo(Image image) {
    String name = Images.idOf(image.at()).name();
    Blob checkpoint =
        image.blobs().stream().filter(blob -> blob.name().equals(name)).findAny().orElseThrow();
    if (!image.blobs().stream().allMatch(blobs::holds)) {
      throw new IllegalStateException("not all blobs of image " + image.at() + " are held");
    }
    long diskId = newDiskId();
    DataFile copy = host.directory().create(Checkpoint.name(diskId, image.at().position()));
    copy.write(0, blobs.locate(checkpoint).bytes());
    copy.sync();
    switchTo(diskId, image.at());
  }

  /**
   * Replaces all snapshots with those that the disk holds and knows to be committed, or throws
   * {@link CorruptDataException}.
   */
  public Upkeep recover() {
    try {
      return replay();
    } catch (InternalError fault) {
      throw MappedReads.damage(CorruptDataException.SOME_FILE, fault);
    }
  }

  private Upkeep replay() {
    kept.revokeAll();
    blobs.forgetAll();
    long diskId = identity.diskId();
    met.clear();
    LogRecovery found = new LogRecovery(host, diskId, identity.logNote());
    logMet = found;
    Checkpoint checkpoint = newestCheckpoint(diskId, found);
    Log log = found.recover(checkpoint.manifest().id());
    log.needs().forEach(this::recover);
    Ledger ledger = new Ledger(host, log, blobs, checkpoint.manifest(), kept::publish);
    ledger.commit(found.knownCommitted());
    return new Upkeep(host, diskId, ledger, checkpoint, kept, blobs);
  }

  /** After {@link #recover} has failed: the parts that it had come to, and the log's records. */
  public Holdings wreck() {
    List<Piece> pieces =
        Stream.concat(met.stream(), Objects.requireNonNull(logMet).framed().stream()).toList();
    return () -> pieces;
  }

  /** After {@link #recover} has failed: an empty ledger that touches no file, to stand in. */
  public Upkeep placeholder() {
    kept.revokeAll();
    blobs.forgetAll();
    Ledger empty = new Ledger(host, Log.none(host), blobs, Manifest.EMPTY, kept::publish);
    return new Upkeep(host, identity.diskId(), empty, Checkpoint.NONE, kept, blobs);
  }

  /** Recovers, or if data is damaged gives it all up and says so. */
  public Upkeep recoverOrStartEmpty(Consumer<CorruptDataException> onDamage) {
    try {
      return recover();
    } catch (CorruptDataException damage) {
      switchToEmpty();
      onDamage.accept(damage);
      return recover();
    }
  }

  private Extent recover(Blob blob) {
    Directory directory = host.directory();
    try {
      met.add(new Piece(blob, blobs.recover(blob)));
      return met.getLast().extent();
    } catch (CorruptDataException missingOrCut) {
      DataFile file =
          directory.names().contains(blob.name())
              ? directory.open(blob.name())
              : directory.create(blob.name());
      met.add(new Piece(blob, new Extent(file, 0, blob.lengthBytes(), (int) blob.checksum())));
      throw missingOrCut;
    }
  }

  private void switchTo(long diskId, LogId at) {
    Log.create(host, diskId, at);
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
    String infix = "-" + Long.toHexString(diskId) + "-";
    return diskId == identity.diskId()
        || host.directory().names().stream().anyMatch(name -> name.contains(infix));
  }

  private Checkpoint newestCheckpoint(long diskId, LogRecovery log) {
    List<String> oldestFirst =
        host.directory().names().stream()
            .filter(name -> name.startsWith(Checkpoint.prefix(diskId)))
            .sorted(Comparator.comparingInt(String::length))
            .toList();
    for (String name : oldestFirst.reversed()) {
      DataFile file = host.directory().open(name);
      Optional<Extent> body = CheckpointCodec.verify(file);
      if (body.isPresent()) {
        file.sync();
        Manifest manifest = CheckpointCodec.read(body.get().bytes(), locator(log));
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
        met.add(new Piece(part.blob(), part.at(log.file(logFile), offset)));
        return met.getLast().extent();
      }
    };
  }
}
