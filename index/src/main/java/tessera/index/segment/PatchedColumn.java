package tessera.index.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * One field's newest {@link Slot} for each position of a segment. Older ones are in the journal.
 *
 * <p>A reader's stamp was published after every slot up to it was written, so a plain load gives
 * the slot that the reader wants or a later one. The stamp in the slot says which. To go back from
 * a later one the reader loads it again, acquiring the journal entries that were written first.
 */
final class PatchedColumn {
  private static final VarHandle SLOT = ValueLayout.JAVA_LONG.varHandle();

  private final int ordinal;
  private final Longs slots;
  private final StampedBits crossed;
  private final UndoJournal journal;
  private volatile Drift drift = Drift.NONE;

  PatchedColumn(int ordinal, int segmentSize, UndoJournal journal, Arena arena) {
    this.ordinal = ordinal;
    this.slots = Longs.allocateHuge(segmentSize, arena);
    this.crossed = new StampedBits(segmentSize, arena);
    this.journal = journal;
  }

  int ordinal() {
    return ordinal;
  }

  /** Covers every patch so far, and so every snapshot. */
  Drift drift() {
    return drift;
  }

  /** The slot as the snapshot with this stamp sees it. */
  long slot(int position, int seen) {
    long slot = newest(position);
    return Slot.stamp(slot) <= seen ? slot : olderSlot(position, seen);
  }

  long newest(int position) {
    return slots.get(position);
  }

  void addSlot(int position, Loads loads) {
    loads.add(slots.memory(), (long) position * Long.BYTES);
  }

  /** Each slot's {@linkplain Slot#crossed bit}, where a filter can read it without a cache miss. */
  StampedBits crossed() {
    return crossed;
  }

  void widen(Drift more) {
    Drift before = drift;
    drift = before.and(more);
  }

  /** Returns the patch's stamp. */
  int set(int position, int cell) {
    int stamp = journal.append(ordinal, position, newest(position));
    publish(position, Slot.of(stamp, cell));
    crossed.set(position, Slot.crossed(cell), stamp);
    return stamp;
  }

  /** Takes back the position's patches after this stamp. */
  void revert(int position, int stamp) {
    long slot = slot(position, stamp);
    crossed.set(position, Slot.crossed(slot), Slot.stamp(newest(position)));
    publish(position, slot);
  }

  private void publish(int position, long slot) {
    SLOT.setRelease(slots.memory(), (long) position * Long.BYTES, slot);
  }

  private long olderSlot(int position, int seen) {
    long slot = (long) SLOT.getAcquire(slots.memory(), (long) position * Long.BYTES);
    while (Slot.stamp(slot) > seen) {
      slot = journal.overwritten(Slot.stamp(slot));
    }
    return slot;
  }
}
