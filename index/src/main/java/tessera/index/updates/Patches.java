package tessera.index.updates;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.PatchIndex;

/**
 * The numbers of one segment that have changed since it was written, off the heap. Each patch takes
 * the next <i>stamp</i>, and a snapshot is a stamp: it sees the patches up to that one. One thread
 * writes while any number read.
 *
 * <p>A field takes 8 bytes a listing from its first patch on, and each patch takes 16. Stamps are
 * not used again after {@link #truncate}, since a reader may be on its way back through the entries
 * that were given up. So they mean nothing on another node.
 */
public final class Patches {
  private final int segmentSize;
  private final Arena arena;
  private final UndoJournal journal;
  private final Map<Integer, PatchIndex> indexes = new ConcurrentHashMap<>();

  /** In order of field ordinal. */
  private volatile PatchedColumn[] columns = {};

  private volatile int stamp;

  private Patches(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    this.arena = arena;
    journal = new UndoJournal(segmentSize, arena);
  }

  /** Takes memory as it is needed, from an arena that gives it zeroed. */
  public static Patches allocate(int segmentSize, Arena arena) {
    return new Patches(segmentSize, arena);
  }

  /** The stamp that sees every patch. It is also about how many there are. */
  public int stamp() {
    return stamp;
  }

  public void apply(PatchSet set) {
    int last = stamp;
    for (PatchSet.Reader run = set.reader(); run.nextRun(); ) {
      PatchedColumn column = columnToWrite(run.ordinal);
      column.widen(run.drift);
      while (run.nextPatch()) {
        last = column.set(run.doc, run.cell);
      }
    }
    stamp = last;
  }

  /** Undoes the patches after this stamp, which no reader may be seeing. */
  public void truncate(int kept) {
    Objects.checkFromToIndex(kept, stamp, Integer.MAX_VALUE);
    for (int undone = stamp; undone > kept; undone--) {
      columnToWrite(journal.ordinal(undone)).revert(journal.doc(undone), kept);
    }
    stamp = kept;
  }

  /** Callers must not change the array. */
  public PatchedColumn[] columns() {
    return columns;
  }

  public @Nullable PatchedColumn column(int ordinal) {
    for (PatchedColumn column : columns) {
      if (column.ordinal() == ordinal) {
        return column;
      }
    }
    return null;
  }

  /** Null if the field has no patches. */
  public @Nullable PatchIndex index(int ordinal) {
    PatchedColumn column = column(ordinal);
    return column == null
        ? null
        : indexes.computeIfAbsent(ordinal, _ -> new PatchIndex(column, journal, arena));
  }

  /** How many times a snapshot has seen one value patched. */
  public int depth(int ordinal, int doc, int seen) {
    PatchedColumn column = column(ordinal);
    return column == null ? 0 : journal.depth(Slot.stamp(column.slot(doc, seen)));
  }

  /** By field ordinal, the docs of the entries in (after, upTo], undone ones included. */
  public SortedMap<Integer, BitSet> touched(int after, int upTo) {
    SortedMap<Integer, BitSet> touched = new TreeMap<>();
    for (int entry = upTo; entry > after; entry--) {
      touched
          .computeIfAbsent(journal.ordinal(entry), _ -> new BitSet(segmentSize))
          .set(journal.doc(entry));
    }
    return touched;
  }

  private PatchedColumn columnToWrite(int ordinal) {
    PatchedColumn column = column(ordinal);
    if (column == null) {
      column = new PatchedColumn(ordinal, segmentSize, journal, arena);
      PatchedColumn[] more = Arrays.copyOf(columns, columns.length + 1);
      more[more.length - 1] = column;
      Arrays.sort(more, Comparator.comparingInt(PatchedColumn::ordinal));
      columns = more;
    }
    return column;
  }
}
