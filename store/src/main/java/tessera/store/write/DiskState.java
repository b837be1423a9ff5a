package tessera.store.write;

import tessera.store.space.DiskSpace;

/**
 * What a job knows of the disk, as of when it began.
 *
 * @param capacityBytes what the store may take in all, here and on a standby
 */
public record DiskState(long capacityBytes, boolean takesOnlyDeletes) {
  public static final DiskState BOUNDLESS = new DiskState(Long.MAX_VALUE, false);

  public static DiskState of(DiskSpace space) {
    return new DiskState(space.sharedCapacityBytes(), space.takesOnlyDeletes());
  }
}
