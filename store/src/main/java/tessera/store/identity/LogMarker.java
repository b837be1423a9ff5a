package tessera.store.identity;

import java.util.List;
import tessera.store.env.Disk;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;

/**
 * What is known of a log outside its own files, so that their loss can be seen. It lies in the file
 * {@code identity}, in two slots that take turns, and speaks only of the present disk id's log. Any
 * thread.
 */
public final class LogMarker {
  private static final HeaderFormat SLOT = new HeaderFormat(0x4e4c5354, 1, 3); // "TSLN"

  /** In the block of the identity's first slot, so that writing them needs no room. */
  private static final List<Integer> OFFSETS = List.of(64, 128);

  /** Stands for the losses of a log whose identity was lost, and with it their number. */
  private static final long UNKNOWN_LOSSES = 1L << 32;

  private final Disk.File file;
  private final FileSyncer syncer;
  private volatile long diskId;
  private volatile long losses;
  private volatile long newestFile;
  private int nextSlot;

  LogMarker(Disk.File file, FileSyncer syncer, long diskId) {
    this.file = file;
    this.syncer = syncer;
    this.diskId = diskId;
    for (int slot = 0; slot < OFFSETS.size(); slot++) {
      long[] found = SLOT.decodeAt(file, OFFSETS.get(slot)).orElse(null);
      if (found != null
          && found[0] == diskId
          && (found[1] > losses || (found[1] == losses && found[2] > newestFile))) {
        losses = found[1];
        newestFile = found[2];
        nextSlot = 1 - slot;
      }
    }
  }

  /** How often the log has been found to have lost synced records. */
  public long losses() {
    return losses;
  }

  /** The number of the newest file in which a record has been synced, or 0. */
  public long newestFile() {
    return newestFile;
  }

  /** Durably notes a file of this disk id's log, unless it or a later one has been noted. */
  public void noteFile(long ofDiskId, long number) {
    if (number > newestFile) {
      synchronized (this) {
        if (ofDiskId == diskId && number > newestFile) {
          write(losses, number);
        }
      }
    }
  }

  /** Durably counts a loss, and forgets the newest file, which may be what was lost. */
  public synchronized void noteLoss() {
    restore(losses + 1, 0);
  }

  /** Whether nothing says which cluster the log is of, or what its node had promised. */
  public boolean isOrphaned() {
    return losses >= UNKNOWN_LOSSES;
  }

  synchronized void switchToOrphan(long foundDiskId) {
    switchTo(foundDiskId);
    restore(UNKNOWN_LOSSES, 0);
  }

  /** Writes both slots, so that damage to one cannot take it back. */
  synchronized void restore(long newLosses, long newFile) {
    write(newLosses, newFile);
    write(newLosses, newFile);
  }

  synchronized void switchTo(long newDiskId) {
    diskId = newDiskId;
    losses = 0;
    newestFile = 0;
  }

  private void write(long newLosses, long newFile) {
    BadSectors.overwrite(file, OFFSETS.get(nextSlot), SLOT.encode(diskId, newLosses, newFile));
    syncer.run();
    losses = newLosses;
    newestFile = newFile;
    nextSlot = 1 - nextSlot;
  }
}
