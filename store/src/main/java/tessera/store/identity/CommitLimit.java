package tessera.store.identity;

import java.util.List;
import java.util.Optional;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;
import tessera.store.file.Jobs;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.space.DiskSpace;

/**
 * A leader's promise to commit nothing after some record of its epoch. It makes one whenever its
 * standbys may lack the room for what follows, and durably raises it before it commits further.
 * Until then its copy of the later records counts for no commit, just as if it were not synced. So
 * it may drop them, even after a restart. It lies in the file {@code identity}.
 */
public final class CommitLimit {
  private static final HeaderFormat SLOT = new HeaderFormat(0x4c435354, 1, 3); // "TSCL"

  /** Not in a block of the identity's slots, since a power cut may tear it. */
  private static final int OFFSET = 2 * BadSectors.BYTES + 64;

  private static final LogPosition NONE = new LogPosition(Long.MAX_VALUE);

  private final Disk.File file;
  private final FileSyncer syncer;
  private final Jobs jobs;
  private final DiskSpace space;
  private final long diskId;
  private final Epoch epoch;

  /** The lowest that a restart could find. */
  private LogPosition inForce = NONE;

  private LogPosition written = NONE;

  /** The last record that needs a limit. */
  private LogPosition lastCovered = LogPosition.START;

  private boolean isRaising;

  CommitLimit(
      Disk.File file, FileSyncer syncer, Jobs jobs, DiskSpace space, long diskId, Epoch epoch) {
    this.file = file;
    this.syncer = syncer;
    this.jobs = jobs;
    this.space = space;
    this.diskId = diskId;
    this.epoch = epoch;
  }

  static Optional<LogPosition> read(Disk.File file, long diskId, Epoch epoch) {
    return SLOT.decodeAt(file, OFFSET)
        .filter(values -> values[0] == diskId && values[1] == epoch.value())
        .map(values -> new LogPosition(values[2]));
  }

  /** Sets the limit, unless there is one. It is lifted once the standbys have {@code last}. */
  public void impose(LogPosition limit, LogPosition last) {
    lastCovered = last;
    if (written.equals(NONE) && tryToWrite(limit)) {
      inForce = inForce.min(limit);
      jobs.runOrDie(Lane.SYNC, List.of(), syncer::run, () -> {});
    }
  }

  /**
   * How much the leader may commit of what its standbys have. If that is not all, it begins to
   * raise the limit, and runs {@code onRaised} after that.
   */
  public LogPosition allow(LogPosition acknowledged, Runnable onRaised) {
    LogPosition raised = lastCovered.isAfter(acknowledged) ? acknowledged : NONE;
    if (acknowledged.isAfter(inForce) && !isRaising && tryToWrite(raised)) {
      isRaising = true;
      jobs.runOrDie(
          Lane.SYNC,
          List.of(),
          syncer::run,
          () -> {
            isRaising = false;
            inForce = raised.min(written);
            onRaised.run();
          });
    }
    return acknowledged.min(inForce);
  }

  private boolean tryToWrite(LogPosition limit) {
    byte[] stamp = SLOT.encode(diskId, epoch.value(), limit.value());
    try {
      space.writeEvenIfFull(stamp.length, () -> BadSectors.overwrite(file, OFFSET, stamp));
    } catch (DiskFullException evenWithBallast) {
      return false;
    }
    written = limit;
    return true;
  }
}
