package tessera.store.identity;

import java.time.Duration;
import java.util.List;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;
import tessera.store.file.Jobs;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * Names the last record that is known to be committed. Of one that came before its commit, a log
 * tells that only by a later record. So a restarted node does not take its last write for a tail
 * that may be dropped. It lies in the file {@code identity}.
 */
public final class CommitMarker {
  private static final HeaderFormat SLOT = new HeaderFormat(0x4d435354, 1, 5); // "TSCM"

  /** In a block of its own. It is written so often that a power cut may well tear that. */
  private static final int OFFSET = 2 * BadSectors.BYTES;

  static final int END = OFFSET + SLOT.sizeBytes();

  /** It is synced once commits pause for this long. Until then the next records say as much. */
  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * What the marker says.
   *
   * @param synced how far the committed records were synced. The log's own word of that reaches the
   *     disk only with its next record.
   */
  public record Mark(LogId committed, LogPosition synced) {}

  private final LogMarker log;
  private final Disk.File file;
  private final FileSyncer syncer;
  private final Jobs jobs;
  private LogId written = LogId.START;
  private boolean awaitsSync;

  CommitMarker(Disk.File file, FileSyncer syncer, LogMarker log, Jobs jobs) {
    this.log = log;
    this.file = file;
    this.syncer = syncer;
    this.jobs = jobs;
  }

  /** What it says of this disk id's log. Records whose loss has been noted are not missed again. */
  public Mark read(long diskId) {
    return SLOT.decodeAt(file, OFFSET)
        .filter(values -> values[0] == diskId)
        .map(
            values ->
                new Mark(
                    new LogId(new Epoch(values[1]), new LogPosition(values[2])),
                    values[3] == log.losses() ? new LogPosition(values[4]) : LogPosition.START))
        .orElse(new Mark(LogId.START, LogPosition.START));
  }

  /** This outlives the process at once, and a power cut soon. */
  public void note(long diskId, LogId committed, LogPosition durable) {
    try {
      BadSectors.overwrite(
          file,
          OFFSET,
          SLOT.encode(
              diskId,
              committed.epoch().value(),
              committed.position().value(),
              log.losses(),
              durable.min(committed.position()).value()));
    } catch (DiskFullException full) {
      return; // The first time, or on a file system that copies on write. Any earlier mark stands.
    }
    written = committed;
    if (!awaitsSync) {
      syncAtPause();
    }
  }

  private void syncAtPause() {
    awaitsSync = true;
    LogId before = written;
    jobs.after(
        PAUSE,
        () -> {
          if (written.equals(before)) {
            jobs.runOrDie(Lane.SYNC, List.of(), syncer::run, () -> onSynced(before));
          } else {
            syncAtPause();
          }
        });
  }

  private void onSynced(LogId synced) {
    awaitsSync = false;
    if (!written.equals(synced)) {
      syncAtPause();
    }
  }
}
