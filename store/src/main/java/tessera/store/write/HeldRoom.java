package tessera.store.write;

import tessera.store.file.Room;

/**
 * How much of the disk may go to what is held for absent listings. Only time frees that, and the
 * time stands still while the disk is short, so it should not be what fills the disk. A lack of it
 * may refuse a batch, but never changes what one does.
 */
record HeldRoom(long sizeBytes, boolean isDiskShort) {
  private static final int SHARE_DIVISOR = 4;

  static HeldRoom of(Room room) {
    return new HeldRoom(room.sharedCapacityBytes() / SHARE_DIVISOR, room.takesOnlyDeletes());
  }
}
