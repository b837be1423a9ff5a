package tessera.index.updates;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import tessera.index.io.Loads;
import tessera.index.io.Longs;

/**
 * One field's newest {@link Slot} for each doc of a segment. Older ones are in the journal.
 *
 * <p>A reader's stamp was published after every slot up to it was written, so a plain load gives
 * the slot that the reader wants or a later one. The stamp in the slot says which. To go back from
 * a later one the reader loads it again, acquiring the journal entries that were written first.
 */
public final class PatchedColumn {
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

  public int ordinal() {
    return ordinal;
  }

  /** Covers every patch so far, and so every snapshot. */
  public Drift drift() {
    return drift;
  }

  /** The slot as the snapshot with this stamp sees it. */
  public long slot(int doc, int seen) {
    long slot = newest(doc);
    return Slot.stamp(slot) <= seen ? slot : olderSlot(doc, seen);
  }

  public long newest(int doc) {
    return slots.get(doc);
  }

  public void addSlot(int doc, Loads loads) {
    loads.add(slots.memory(), (long) doc * Long.BYTES);
  }

  /** Each slot's {@linkplain Slot#crossed bit}, where a filter can read it without a cache miss. */
  public StampedBits crossed() {
    return crossed;
  }

  void widen(Drift more) {
    Drift before = drift;
    drift = before.and(more);
  }

  /** Returns the patch's stamp. */
  int set(int doc, int cell) {
    int stamp = journal.append(ordinal, doc, newest(doc));
    publish(doc, Slot.of(stamp, cell));
    crossed.set(doc, Slot.crossed(cell), stamp);
    return stamp;
  }

  /** Takes back the doc's patches after this stamp. */
  void revert(int doc, int stamp) {
    long slot = slot(doc, stamp);
    crossed.set(doc, Slot.crossed(slot), Slot.stamp(newest(doc)));
    publish(doc, slot);
  }

  private void publish(int doc, long slot) {
    SLOT.setRelease(slots.memory(), (long) doc * Long.BYTES, slot);
  }

  private long olderSlot(int doc, int seen) {
    long slot = (long) SLOT.getAcquire(slots.memory(), (long) doc * Long.BYTES);
    while (Slot.stamp(slot) > seen) {
      slot = journal.overwritten(Slot.stamp(slot));
    }
    return slot;
  }
}
