package tessera.store.write.queue;

import tessera.store.env.DiskFullException;
import tessera.store.space.DiskSpace;

/**
 * Lets one kind of record have a little of the room that a full disk keeps for deletes. A client
 * may need such a record before it can send those deletes.
 */
final class MarginShare {
  private static final int SHARES = 8;

  private final DiskSpace space;
  private long bytesOnFullDisk;

  MarginShare(DiskSpace space) {
    this.space = space;
  }

  /** Throws {@link DiskFullException} from when the share is used up until the disk has room. */
  void take(long sizeBytes) {
    bytesOnFullDisk = space.isDownToHeadroom() ? bytesOnFullDisk + sizeBytes : 0;
    if (bytesOnFullDisk > space.marginBytes() / SHARES) {
      throw new DiskFullException("the log");
    }
  }
}
