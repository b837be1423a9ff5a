package tessera.store.checkpoint;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import tessera.index.io.BackgroundWork;
import tessera.store.config.Limits;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.log.Log;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/** Moves the checkpoint up to the oldest kept state, which is what lets files go. */
public final class Checkpointer {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(2);

  /** A checkpoint grows with the index, so a large one is written less often: 1 MB/s at most. */
  private static final long NANOS_PER_BYTE = 1000;

  /** Or sooner, if it frees this many times its own size. */
  private static final long MIN_YIELD = 16;

  private final StoreContext context;
  private final long diskId;
  private final Log log;
  private final Runnable onDurable;
  private Checkpoint durable;
  private long lastNanos;
  private boolean writing;
  private volatile boolean stopped;

  public Checkpointer(
      StoreContext context, long diskId, Log log, Checkpoint durable, Runnable onDurable) {
    this.context = context;
    this.diskId = diskId;
    this.log = log;
    this.durable = durable;
    this.onDurable = onDurable;
    this.lastNanos = context.jobs().nanos();
    context.space().expectCheckpoint(durable.sizeBytes());
  }

  public Checkpoint durable() {
    return durable;
  }

  public boolean isWriting() {
    return writing;
  }

  /** What a checkpoint of this state would free, roughly. */
  public long garbageBytes(Manifest oldest) {
    return oldest.turnoverBytes() - durable.manifest().turnoverBytes();
  }

  /** Writes a checkpoint of the oldest kept state, if that is worth it or room is short. */
  public void consider(Manifest oldest, long snapshotBytes, boolean urgent) {
    long garbageBytes = garbageBytes(oldest);
    if (writing || garbageBytes == 0) {
      return;
    }
    long intervalNanos = MIN_INTERVAL.toNanos() + durable.sizeBytes() * NANOS_PER_BYTE;
    if (urgent
        || garbageBytes >= enoughBytes(oldest.config().limits(), snapshotBytes)
        || context.jobs().nanos() - lastNanos >= intervalNanos) {
      force(oldest);
    }
  }

  /**
   * Whether segments that only the last checkpoint needs have journals that are worth a new one.
   */
  public boolean holdsMemory(Manifest oldest) {
    Set<PartId> inUse = oldest.segments().stream().map(StoredSegment::id).collect(toSet());
    long journalBytes =
        durable.manifest().segments().stream()
            .filter(segment -> !inUse.contains(segment.id()))
            .mapToLong(segment -> segment.live().journalBytes())
            .sum();
    return journalBytes >= Math.max(context.tuning().checkpointBytes(), durable.sizeBytes() / 2);
  }

  /** Writes a checkpoint of the oldest kept state, unless one is being written. */
  public void force(Manifest oldest) {
    if (!writing) {
      writing = true;
      // A plain replica has not synced the log in which the checkpoint's small parts lie.
      log.sync(() -> write(oldest, true));
    }
  }

  public void stop() {
    stopped = true;
  }

  /**
   * What only the checkpoint keeps may take half of what snapshots leave of the limit, and a
   * quarter of it at most. But a checkpoint that frees less than its own size gains no room.
   */
  private long enoughBytes(Limits limits, long snapshotBytes) {
    long pinnedLimit =
        limits.maxPinnedBytes() > 0
            ? limits.maxPinnedBytes()
            : context.space().freeBytes() / Math.max(1, limits.nodesPerDisk()) / 2;
    long thrifty = Math.max(context.tuning().checkpointBytes(), MIN_YIELD * durable.sizeBytes());
    long roomBytes =
        Math.clamp((pinnedLimit - snapshotBytes) / 2, pinnedLimit / 16, pinnedLimit / 4);
    return Math.min(thrifty, Math.max(roomBytes, durable.sizeBytes()));
  }

  private void write(Manifest manifest, boolean firstTry) {
    if (stopped) {
      return;
    }
    DataFile file;
    try {
      file = context.directory().create(Checkpoint.name(diskId, manifest.position()));
    } catch (DiskFullException full) {
      failed(manifest, firstTry, full);
      return;
    }
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            manifest.filesAnd(file),
            () -> BackgroundWork.call(() -> writeDurably(manifest, file)),
            written -> finished(new Checkpoint(manifest, Optional.of(written))),
            failure -> failed(manifest, firstTry, failure));
  }

  private Extent writeDurably(Manifest manifest, DataFile file) throws IOException {
    Extent written =
        CheckpointCodec.write(manifest, CheckpointCodec.Use.THIS_NODE, file, () -> stopped);
    file.sync();
    context.directory().sync();
    return written;
  }

  private void finished(Checkpoint written) {
    if (stopped) {
      return;
    }
    writing = false;
    lastNanos = context.jobs().nanos();
    durable = written;
    log.release(written.manifest().position());
    context.space().expectCheckpoint(written.sizeBytes());
    onDurable.run();
  }

  private void failed(Manifest manifest, boolean firstTry, Exception failure) {
    if (stopped) {
      return;
    }
    context.absorb(failure);
    if (firstTry && failure instanceof DiskFullException) {
      context.space().spendOnCheckpoint();
      write(manifest, false);
    } else {
      writing = false;
    }
  }
}
