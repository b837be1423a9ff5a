package tessera.store.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.FileLease;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.manifest.ImageReader;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.manifest.Replay;
import tessera.store.manifest.ReplayParts;
import tessera.store.manifest.RoundReader;
import tessera.store.part.Part;
import tessera.store.segment.SegmentJournals;

/**
 * Makes one {@link Backup} of all that a log holds. Its last records may have been acknowledged,
 * though this node has not heard of their commit.
 *
 * <p>They may also yet be dropped, so they are applied to a copy of the committed state. That opens
 * each file afresh, and so has journals of its own, which go when the backup does. On the loop.
 */
public final class WholeLogBackup {
  private static final Logger LOG = LoggerFactory.getLogger(WholeLogBackup.class);

  private final StoreContext context;
  private final ManifestLog manifestLog;
  private final BlobStore blobs;
  private final long clusterId;
  private final BooleanSupplier isLogReplaced;
  private final Consumer<Optional<Backup>> done;
  private final Map<String, DataFile> reopened = new LinkedHashMap<>();
  private final List<FileLease> leases = new ArrayList<>();

  /** Any thread may ask {@code isLogReplaced}. */
  public WholeLogBackup(
      StoreContext context,
      ManifestLog manifestLog,
      BlobStore blobs,
      long clusterId,
      BooleanSupplier isLogReplaced,
      Consumer<Optional<Backup>> done) {
    this.context = context;
    this.manifestLog = manifestLog;
    this.blobs = blobs;
    this.clusterId = clusterId;
    this.isLogReplaced = isLogReplaced;
    this.done = done;
  }

  public void start() {
    context.jobs().later(() -> step(this::copyCommitted));
  }

  private void copyCommitted() {
    Manifest committed = manifestLog.committed();
    if (!committed.isReadable()) {
      applyRest(committed);
      return;
    }
    Map<Part, Extent> places = new HashMap<>();
    committed.parts().forEach(each -> places.put(each.part(), reopen(each.part(), each.extent())));
    DataFile file = newScratch();
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            committed.files(),
            () ->
                CheckpointCodec.readImage(
                    write(committed, file).bytes(),
                    part -> Objects.requireNonNull(places.get(part)),
                    LostParts.NONE),
            copy -> step(() -> applyRest(copy)),
            this::fail);
  }

  private void applyRest(Manifest copy) {
    Log log = manifestLog.log();
    if (log.retainedAfter().isAfter(copy.position())) {
      finish(Optional.empty());
      return;
    }
    var rounds = new RoundReader(manifestLog, log::read);
    // Another partition may need rounds that the primary's group has lost.
    Manifest last =
        Replay.applyRest(copy, log, new ReopenedParts())
            .withUntrimmed(rounds.withPublished(rounds.logged()).recent());
    if (!last.isReadable()) {
      finish(Optional.empty());
      return;
    }
    DataFile file = newScratch();
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            List.of(),
            () -> write(last, file),
            image ->
                step(() -> finish(Optional.of(Backup.ofWholeLog(blobs, clusterId, last, image)))),
            this::fail);
  }

  private Extent write(Manifest state, DataFile file) throws IOException {
    return CheckpointCodec.write(state, CheckpointCodec.Use.ANY_NODE, file, isLogReplaced);
  }

  private DataFile newScratch() {
    context.space().requireBallast("a backup");
    return leased(context.directory().createScratch());
  }

  private Extent reopen(Part part, Extent place) {
    DataFile own =
        reopened.computeIfAbsent(
            place.file().name(), name -> leased(context.directory().open(name)));
    own.usedUpTo(place.file().usedBytes());
    return part.at(own, place.offset());
  }

  private DataFile leased(DataFile file) {
    leases.add(new FileLease(List.of(file)));
    return file;
  }

  private void step(Runnable step) {
    try {
      if (isLogReplaced.getAsBoolean()) {
        finish(Optional.empty());
      } else {
        step.run();
      }
    } catch (CorruptDataException | DiskFullException failure) {
      fail(failure);
    }
  }

  private void fail(Exception failure) {
    LOG.warn("Cannot back up the whole log: {}", failure.toString());
    if (!isLogReplaced.getAsBoolean()) {
      context.absorb(failure);
    }
    finish(Optional.empty());
  }

  private void finish(Optional<Backup> made) {
    leases.forEach(FileLease::release);
    done.accept(made);
  }

  private final class ReopenedParts implements ReplayParts {
    @Override
    public ImageReader images() {
      return CheckpointCodec::readCopied;
    }

    @Override
    public Extent locate(LogRecord record, Part part) {
      return reopen(
          part, part.inline() ? manifestLog.log().locate(record, part) : blobs.locate(part.blob()));
    }

    @Override
    public @Nullable SegmentJournals loadedJournals(Part part) {
      return null;
    }
  }
}
