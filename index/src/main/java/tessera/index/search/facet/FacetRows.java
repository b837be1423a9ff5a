package tessera.index.search.facet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.NativeMemory;
import tessera.index.schema.Field;
import tessera.index.segment.Segment;

/**
 * For each doc of a segment, the ids of its values in the fields that facets most ask for, side by
 * side. A match then costs one cache miss for all its facets, where the columns and their maps take
 * two or three for each. A field has one <i>cell</i>, since several values go by their number among
 * the {@link ValueSets}.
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
  private static final int CELL_BYTES = 3;
  private static final int CELL_MASK = (1 << (Byte.SIZE * CELL_BYTES)) - 1;

  /** A cell holds an id plus one, or 0 for no value. */
  private static final int ID_MASK = (1 << (ValueTable.ID_BITS + 1)) - 1;

  /** Or it holds this, and the number of a set. */
  private static final int SET = ID_MASK + 1;

  /** Or this, if the doc's set has no number. */
  private static final int LEFT_OUT = SET << 1;

  /** A step takes some 10 µs for each field, or ten times that while nearly every value is new. */
  private static final int STEP_DOCS = 512;

  /** The rows before a doc hold the ids of the table with a serial. */
  private record Written(long serial, int end) {}

  private final List<Field> fields;
  private final MemorySegment memory;
  private final int rowBytes;
  private final int size;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile Written written = new Written(ValueTable.PRIVATE, 0);

  // Under the lock: how many chances to start for a new table have been let pass, and are to be.
  private long declined;
  private long patience;

  private FacetRows(List<Field> fields, MemorySegment memory, int size) {
    this.fields = fields;
    this.memory = memory;
    this.size = size;
    rowBytes = CELL_BYTES * fields.size();
  }

  /** Null if the node has no memory to spare. */
  static @Nullable FacetRows allocate(Segment segment, List<Field> fields) {
    long sizeBytes = (long) segment.size() * CELL_BYTES * fields.size() + WORD.byteSize();
    MemorySegment memory = segment.bytes().takeMemory(sizeBytes);
    return memory == null ? null : new FacetRows(fields, memory, segment.size());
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

  /** It is -1 for a field that the rows do not hold. */
  int cellOf(Field field) {
    int cell = fields.size() - 1;
    while (cell >= 0
        && (fields.get(cell).ordinal() != field.ordinal() || !fields.get(cell).equals(field))) {
      cell--;
    }
    return cell;
  }

  /** Loads the rows of a range of docs, and returns a sum to {@code PrefetchBatch.keep}. */
  int load(int[] docs, int from, int to) {
    MemorySegment rows = NativeMemory.of(memory);
    int sum = 0;
    for (int i = from; i < to; i++) {
      long row = (long) docs[i] * rowBytes;
      sum += rows.get(JAVA_BYTE, row) + rows.get(JAVA_BYTE, row + rowBytes - 1);
    }
    return sum;
  }

  /** Appends a cell's ids and sets in a range of docs. Returns false if it left out some docs. */
  boolean read(
      int[] docs, int from, int to, int cell, IntsRefBuilder intoIds, IntsRefBuilder intoSets) {
    int idCount = intoIds.length();
    int setCount = intoSets.length();
    intoIds.grow(idCount + to - from);
    int[] ids = intoIds.ints();
    int end = idCount + to - from;
    int any = readCells(docs, from, to, cell, ids, idCount);
    if (any >>> (ValueTable.ID_BITS + 1) == 0) {
      // Each has just one value, as in most fields.
      intoIds.setLength(end);
      return true;
    }
    intoSets.grow(setCount + to - from);
    int[] sets = intoSets.ints();
    any = 0;
    for (int i = idCount; i < end; i++) {
      int word = ids[i] + 1;
      int isSet = (word >>> (ValueTable.ID_BITS + 1)) & 1;
      any |= word;
      ids[idCount] = (word & ID_MASK) - 1;
      idCount += (-(word & ID_MASK) >>> SIGN_SHIFT) & ~isSet;
      sets[setCount] = word & ID_MASK;
      setCount += isSet;
    }
    intoIds.setLength(idCount);
    intoSets.setLength(setCount);
    return (any & LEFT_OUT) == 0;
  }

  /** Whether {@link #read} leaves out this doc's values. */
  boolean leavesOut(int doc, int cell) {
    return (wordAt(doc, cell) & LEFT_OUT) != 0;
  }

  /** Writes each cell less one, and returns the bits that any of them has, before or after that. */
  private int readCells(int[] docs, int from, int to, int cell, int[] into, int first) {
    MemorySegment rows = NativeMemory.of(memory);
    long stride = rowBytes;
    long offset = (long) cell * CELL_BYTES;
    int any = 0;
    for (int i = from; i < to; i++) {
      int word = rows.get(WORD, docs[i] * stride + offset) & CELL_MASK;
      into[first - from + i] = word - 1;
      any |= word | (word - 1);
    }
    return any;
  }

  private int wordAt(int doc, int cell) {
    return NativeMemory.of(memory).get(WORD, (long) doc * rowBytes + (long) cell * CELL_BYTES);
  }

  /** Writes some more rows, unless another thread is at it or they are for a later table. */
  void advance(Segment segment, ValueTable table, IdReader reader) {
    if (lock.tryLock()) {
      try {
        if (end(table) < size && mayWriteFor(table)) {
          int start = end(table);
          written = new Written(table.serial, start);
          VarHandle.storeStoreFence(); // Readers for an earlier table must see that it has gone.
          int end = Math.min(size, start + STEP_DOCS);
          int[] docs = new int[end - start];
          Arrays.setAll(docs, i -> start + i);
          IntsRefBuilder counts = new IntsRefBuilder();
          counts.grow(docs.length);
          for (int cell = 0; cell < fields.size(); cell++) {
            counts.clear();
            reader.readEach(fields.get(cell), segment, docs, table, counts);
            write(cell, start, counts, reader.ids.ints(), table.setsOf(fields.get(cell)));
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

  /** Takes how many ids each doc from one on has, and those of each in turn. */
  private void write(int cell, int start, IntsRefBuilder counts, int[] ids, ValueSets sets) {
    MemorySegment rows = NativeMemory.of(memory);
    long at = (long) start * rowBytes + (long) cell * CELL_BYTES;
    for (int i = 0, from = 0, to; i < counts.length(); i++, from = to, at += rowBytes) {
      to = from + counts.intAt(i);
      int value = from == to ? 0 : ids[from] + 1;
      if (to - from > 1) {
        int number = sets.numberOf(ids, from, to);
        value = number == ValueSets.NONE ? LEFT_OUT : SET | number;
      }
      rows.set(HALF_WORD, at, (short) value);
      rows.set(JAVA_BYTE, at + Short.BYTES, (byte) (value >>> Short.SIZE));
    }
  }
}
