package tessera.store.write;

import tessera.store.file.Room;

/**
 * How much of the disk may go to what is held for absent listings. Only time frees that, and the
 * time stands still while the disk is short, so it must never be what fills the disk.
 */
record HeldRoom(long sizeBytes) {
  private static final int SHARE_DIVISOR = 4;

  static HeldRoom of(Room room) {
    return new HeldRoom(room.takesOnlyDeletes() ? 0 : room.sharedCapacityBytes() / SHARE_DIVISOR);
  }
}
