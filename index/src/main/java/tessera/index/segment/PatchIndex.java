package tessera.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.schema.Field;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.Slot;
import tessera.index.updates.UndoJournal;

/**
 * The docs of one field's patches, by the value that each was given. With it, a narrow range need
 * not look at every value that a patch could have moved there.
 *
 * <p>Searches that want it build it, a piece each, so it costs writes nothing. Nothing is ever
 * taken out: a doc is listed under every value that it has had, and so serves every snapshot.
 */
public final class PatchIndex {
  /** About 3 ms of work. */
  private static final int ENTRIES_PER_CALL = 32_768;

  /** Values that agree in this many leading bits share a bucket. */
  private static final int LEADING_BITS = 9;

  private static final int MIN_BLOCK_DOCS = 16;
  private static final int MAX_BLOCK_DOCS = 16_384;

  private final PatchedColumn column;
  private final UndoJournal journal;
  private final Arena arena;
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();

  // Stamps, in ascending order. All three are the same once the index has caught up.
  private int complete;
  private int read;
  private int goal;

  public PatchIndex(PatchedColumn column, UndoJournal journal, Arena arena) {
    this.column = column;
    this.journal = journal;
    this.arena = arena;
  }

  /**
   * Arrays of ints that hold every doc which the snapshot sees patched into one of the ranges, and
   * others, in no order and perhaps twice. Null if the index is not ready.
   */
  public static @Nullable List<MemorySegment> find(
      LiveSegment live, Field field, long[] mins, long[] maxes) {
    PatchIndex index = live.patches().index(field.ordinal());
    // A value read in place may prove damaged, when it is too late to take it out of the index.
    return index == null || !live.segment().bytes().isLoaded()
        ? null
        : index.find(live.segment().numbers(field), live.patched(), mins, maxes);
  }

  private synchronized @Nullable List<MemorySegment> find(
      NumericColumn values, int seen, long[] mins, long[] maxes) {
    if (seen > complete) {
      advance(values, seen);
    }
    if (seen > complete) {
      return null;
    }
    List<MemorySegment> found = new ArrayList<>();
    for (int i = 0; i < mins.length; i++) {
      for (Bucket bucket : buckets.subMap(key(mins[i]), true, key(maxes[i]), true).values()) {
        bucket.addBlocksTo(found);
      }
    }
    return found;
  }

  /**
   * The journal has only the value that an entry overwrote. So each patch is listed either from the
   * entry that overwrote it, or from its slot if none has done so by the goal.
   */
  private void advance(NumericColumn values, int seen) {
    goal = Math.max(goal, seen);
    for (int end = read + Math.min(goal - read, ENTRIES_PER_CALL); read < end; read++) {
      int entry = read + 1;
      if (journal.ordinal(entry) == column.ordinal()) {
        int doc = journal.doc(entry);
        long overwritten = journal.overwritten(entry);
        if (Slot.stamp(overwritten) > complete) {
          add(values, doc, overwritten);
        }
        long slot = column.slot(doc, goal);
        if (Slot.stamp(slot) == entry) {
          add(values, doc, slot);
        }
      }
    }
    complete = read == goal ? goal : complete;
  }

  private void add(NumericColumn values, int doc, long slot) {
    long value = values.written(doc) + Slot.move(slot);
    buckets.computeIfAbsent(key(value), _ -> new Bucket()).add(doc);
  }

  /** The value rounded down to its leading bits, which never falls as the value rises. */
  private static long key(long value) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value);
    return value & (-1L << Math.max(0, width - LEADING_BITS));
  }

  /** Docs off the heap. What has been written is never changed, so it needs no lock. */
  private final class Bucket {
    private final List<MemorySegment> full = new ArrayList<>();
    private MemorySegment last = arena.allocate(JAVA_INT, MIN_BLOCK_DOCS);
    private int lastCount;

    void add(int doc) {
      if (lastCount * JAVA_INT.byteSize() == last.byteSize()) {
        MemorySegment next = arena.allocate(JAVA_INT, Math.min(2 * lastCount, MAX_BLOCK_DOCS));
        full.add(last);
        last = next;
        lastCount = 0;
      }
      last.setAtIndex(JAVA_INT, lastCount++, doc);
    }

    void addBlocksTo(List<MemorySegment> blocks) {
      blocks.addAll(full);
      blocks.add(last.asSlice(0, lastCount * JAVA_INT.byteSize()));
    }
  }
}
