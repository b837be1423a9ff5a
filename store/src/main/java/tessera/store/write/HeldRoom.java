package tessera.store.write;

import tessera.index.Refusal;
import tessera.store.file.Room;

/**
 * How much of the disk may go to what is held for absent listings. Only time frees that, and the
 * time stands still while the disk is short, so it should not be what fills the disk. A lack of it
 * may refuse a batch, but never changes what one does.
 *
 * @param forPatchesBytes past this, no more patches wait for their puts
 */
record HeldRoom(long forPatchesBytes, boolean isDiskShort) {
  static HeldRoom of(Room room) {
    return new HeldRoom(room.sharedCapacityBytes() / 4, room.takesOnlyDeletes());
  }

  /** Past this, a delete that would hold much is asked for a version. */
  long forDeletesBytes() {
    return isDiskShort ? forPatchesBytes : 2 * forPatchesBytes;
  }

  /**
   * While time passes, the refusal is final. A feed that waited for the room would wait until rows
   * expire, and its late puts would then find their deletes forgotten.
   */
  Refusal refusal(String detail) {
    return (isDiskShort ? Refusal.Code.UNAVAILABLE : Refusal.Code.TOO_LARGE).because(detail);
  }
}
