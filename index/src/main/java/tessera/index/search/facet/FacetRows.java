package tessera.index.search.facet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Field;
import tessera.index.segment.Segment;

/**
 * For each doc of a segment, the ids of its values in the fields that facets most ask for, side by
 * side. A match then costs one cache miss for all its facets, where the columns and their maps take
 * two or three for each.
 *
 * <p>Searches write the rows from the first doc on, a step at a time, and write them again for a
 * new {@link ValueTable}. None waits for another: it reads the columns for the docs without a row.
 */
final class FacetRows {
  private static final ValueLayout.OfInt WORD =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final ValueLayout.OfShort HALF_WORD =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  /** A cell holds an id plus one, or 0 for no value. */
  private static final int ID_MASK = (1 << (ValueTable.ID_BITS + 1)) - 1;

  /** Fills a field's cells if the doc has more values than that. */
  private static final int TOO_MANY = ID_MASK + 1;

  /** A step takes some 30 µs, or ten times that while nearly every value is new. */
  private static final int STEP_DOCS = 512;

  /** The rows before a doc hold the ids of the table with a serial. */
  private record Written(long serial, int end) {}

  private final RowLayout layout;
  private final MemorySegment memory;
  private final int rowBytes;
  private final int size;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile Written written = new Written(ValueTable.PRIVATE, 0);

  // Under the lock: how many chances to start for a new table have been let pass, and are to be.
  private long declined;
  private long patience;

  private FacetRows(RowLayout layout, MemorySegment memory, int size) {
    this.layout = layout;
    this.memory = memory;
    this.size = size;
    rowBytes = layout.rowBytes();
  }

  /** Null if the node has no memory to spare. */
  static @Nullable FacetRows allocate(Segment segment, RowLayout layout) {
    long sizeBytes = (long) segment.size() * layout.rowBytes() + WORD.byteSize();
    MemorySegment memory = segment.bytes().takeMemory(sizeBytes);
    return memory == null ? null : new FacetRows(layout, memory, segment.size());
  }

  /** The docs before this one have rows for a table. */
  int end(ValueTable table) {
    Written now = written;
    return now.serial == table.serial ? now.end : 0;
  }

  /** False if what has been read may have been written over meanwhile, for a later table. */
  boolean wasFor(ValueTable table) {
    VarHandle.acquireFence();
    return written.serial == table.serial;
  }

  boolean has(Field field) {
    return layout.cellCount(field) > 0;
  }

  /** Loads the rows of a range of docs, and returns a sum to {@code PrefetchBatch.keep}. */
  int load(int[] docs, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      long row = (long) docs[i] * rowBytes;
      sum += memory.get(JAVA_BYTE, row) + memory.get(JAVA_BYTE, row + rowBytes - 1);
    }
    return sum;
  }

  /** Appends a field's ids in a range of docs. Returns false if it left out some docs' values. */
  boolean read(int[] docs, int from, int to, Field field, IntsRefBuilder into) {
    int cells = layout.cellCount(field);
    int found = into.length();
    into.grow(found + cells * (to - from));
    int[] ids = into.ints();
    int any = 0;
    for (int cell = 0; cell < cells; cell++) {
      int offset = layout.offset(field, cell);
      for (int i = from; i < to; i++) {
        int word = memory.get(WORD, (long) docs[i] * rowBytes + offset);
        any |= word;
        ids[found] = (word & ID_MASK) - 1;
        found += -(word & ID_MASK) >>> SIGN_SHIFT;
      }
    }
    into.setLength(found);
    return (any & TOO_MANY) == 0;
  }

  /** Whether {@link #read} leaves out this doc's values. */
  boolean leavesOut(int doc, Field field) {
    return (memory.get(WORD, (long) doc * rowBytes + layout.offset(field, 0)) & TOO_MANY) != 0;
  }

  /** Writes some more rows, unless another thread is at it or they are for a later table. */
  void advance(Segment segment, ValueTable table, DocRuns scratch, IdReader reader) {
    if (lock.tryLock()) {
      try {
        if (end(table) < size && mayWriteFor(table)) {
          int start = end(table);
          written = new Written(table.serial, start);
          VarHandle.storeStoreFence(); // Readers for an earlier table must see that it has gone.
          int end = Math.min(size, start + STEP_DOCS);
          scratch.clear();
          scratch.addRange(segment, start, end);
          for (Field field : layout.fields()) {
            reader.read(field, scratch, table);
            write(field, segment.keywords(field), start, end, reader);
          }
          written = new Written(table.serial, end);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** While tables keep being replaced, it starts again ever more seldom. */
  private boolean mayWriteFor(ValueTable table) {
    if (table.serial <= written.serial) {
      return table.serial == written.serial;
    }
    if (declined++ < patience) {
      return false;
    }
    declined = 0;
    patience = 2 * patience + size / STEP_DOCS + 1;
    return true;
  }

  private void write(Field field, KeywordColumn column, int start, int end, IdReader reader) {
    int cells = layout.cellCount(field);
    int[] ids = reader.ids.ints();
    int last = reader.ids.length() - 1;
    for (int cell = 0; cell < cells; cell++) {
      long at = (long) start * rowBytes + layout.offset(field, cell);
      for (int i = 0, next = cell; i < end - start; i++, at += rowBytes) {
        int count = column.valueCountAt(reader.places[i]);
        // Without a branch on whether the doc has this many values.
        int value = last < 0 ? 0 : (ids[Math.min(next, last)] + 1) & ((cell - count) >> SIGN_SHIFT);
        value = count > cells ? TOO_MANY : value;
        memory.set(HALF_WORD, at, (short) value);
        memory.set(JAVA_BYTE, at + Short.BYTES, (byte) (value >>> Short.SIZE));
        next += count;
      }
    }
  }
}
