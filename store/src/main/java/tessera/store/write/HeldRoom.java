package tessera.store.write;

import tessera.store.file.Room;

/**
 * How much of the disk may go to what is held for absent listings. Only time frees that, and the
 * time stands still while the disk is short, so it should not be what fills the disk. A lack of it
 * may refuse a batch, but never changes what one does.
 *
 * @param forPatchesBytes past this, no more patches wait for their puts
 * @param forDeletesBytes past this, a delete that would hold much is asked for a version
 */
record HeldRoom(long forPatchesBytes, long forDeletesBytes) {
  static HeldRoom of(Room room) {
    long quarter = room.sharedCapacityBytes() / 4;
    return new HeldRoom(quarter, room.takesOnlyDeletes() ? quarter : 2 * quarter);
  }
}
