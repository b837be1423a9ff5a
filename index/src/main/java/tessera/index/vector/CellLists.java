package tessera.index.vector;

import static tessera.index.vector.Codebook.ENTRIES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.CheckedBytes;
import tessera.index.io.OffHeapInts;
import tessera.index.io.Packed;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * The entries of a segment's vectors. Each has a <i>row</i>, and rows are in order of cell and then
 * of doc, so a cell's sign codes lie together. Any thread.
 *
 * <pre>
 * starts  {@link Packed} first row of each cell, and the end of the last
 * docs    Packed doc of each row
 * cells   Packed two cells of each doc; 0 if it has no vector, since no two are equal
 * rows    Packed rows of each doc's two entries
 * signs   the {@linkplain SignCodes sign code} of each row
 * </pre>
 */
public final class CellLists {
  public static final int NO_CELLS = 0;

  private final Codebook codebook;
  private final CheckedBytes bytes;
  private final Packed starts;
  private final Packed docs;
  private final Packed cells;
  private final Packed rows;
  private final long signsOffset;
  private final int signBytes;

  CellLists(Varints.Reader contents, Codebook codebook) {
    this.codebook = codebook;
    bytes = contents.bytes();
    starts = Packed.open(contents);
    docs = Packed.open(contents);
    cells = Packed.open(contents);
    rows = Packed.open(contents);
    signsOffset = contents.nextLong();
    signBytes = codebook.signs.sizeBytes();
  }

  static void write(
      SegmentOutput out,
      int size,
      IntPredicate hasVector,
      VectorSource source,
      Codebook codebook,
      Arena scratch)
      throws IOException {
    OffHeapInts cells = OffHeapInts.allocate(size, scratch);
    int[] starts = new int[codebook.cellCount() + 1];
    for (int doc = 0; doc < size; doc++) {
      if (hasVector.test(doc)) {
        cells.set(doc, source.cells(doc, codebook));
        for (int entry = 0; entry < ENTRIES; entry++) {
          starts[Codebook.cellIn(cells.get(doc), entry) + 1]++;
        }
      }
    }
    for (int cell = 1; cell < starts.length; cell++) {
      starts[cell] += starts[cell - 1];
    }
    int rowCount = starts[starts.length - 1];
    OffHeapInts entries = OffHeapInts.allocate(rowCount, scratch);
    OffHeapInts rows = OffHeapInts.allocate((long) ENTRIES * size, scratch);
    int[] next = starts.clone();
    for (int i = 0; i < ENTRIES * size; i++) {
      if (cells.get(i / ENTRIES) != NO_CELLS) {
        rows.set(i, next[Codebook.cellIn(cells.get(i / ENTRIES), i % ENTRIES)]++);
        entries.set(rows.get(i), i);
      }
    }
    Packed.write(out, starts.length, rowCount, cell -> starts[cell]);
    Packed.write(out, rowCount, size, row -> entries.get(row) / ENTRIES);
    long mostCells = rowCount == 0 ? 0 : ((long) codebook.cellCount() << Character.SIZE) - 1;
    Packed.write(out, size, mostCells, doc -> Integer.toUnsignedLong(cells.get(doc)));
    Packed.write(out, ENTRIES * size, rowCount, rows::get);
    out.describe(out.offset());
    for (int cell = 0; cell < codebook.cellCount(); cell++) {
      for (int row = starts[cell]; row < starts[cell + 1]; row++) {
        int entry = entries.get(row);
        out.writeBytes(source.signs(entry / ENTRIES, entry % ENTRIES, cell, codebook));
      }
    }
  }

  public Codebook codebook() {
    return codebook;
  }

  /** A cell's first row, which is where those of the one before end. */
  public int start(int cell) {
    return (int) starts.get(cell);
  }

  public int rowCount() {
    return start(codebook.cellCount());
  }

  public int docAt(int row) {
    return (int) docs.get(row);
  }

  /** Those of so many rows from this one on. */
  public void readDocs(int row, int[] into, int count) {
    docs.read(row, into, 0, count);
  }

  /** As {@link Codebook#cellsOf}, or {@link #NO_CELLS}. */
  public int cellsOf(int doc) {
    return (int) cells.get(doc);
  }

  public int rowOf(int doc, int entry) {
    return (int) rows.get(ENTRIES * doc + entry);
  }

  /** Where a row's sign code starts in the segment, which is where the one before ends. */
  public long offsetOf(int row) {
    return signsOffset + (long) row * signBytes;
  }

  public void addStart(int cell, PrefetchBatch prefetch) {
    starts.addTo(prefetch, cell);
  }

  /** Where a cell's rows begin. The processor fetches the rest ahead by itself. */
  public void addRows(int cell, boolean withSigns, PrefetchBatch prefetch) {
    int first = start(cell);
    int end = start(cell + 1);
    if (first < end) {
      docs.addTo(prefetch, first);
      docs.addTo(prefetch, end - 1);
      if (withSigns) {
        prefetch.add(bytes, offsetOf(first));
      }
    }
  }

  /** Loads where a doc's entries are, and returns a sum to {@link PrefetchBatch#keep}. */
  public int loadRows(int doc) {
    return rows.load(ENTRIES * doc);
  }

  /** The same for a row's sign code. */
  public int loadSigns(int row) {
    return bytes.byteAt(offsetOf(row)) + bytes.byteAt(offsetOf(row + 1) - 1);
  }

  /** Puts the sign codes of so many rows into a group, from a place on. */
  public void copySigns(int row, int count, Estimates into, int place) {
    bytes.require(offsetOf(row), (long) count * signBytes);
    into.load(place, bytes.memory(), offsetOf(row), count);
  }

  BytesRef signs(int row) {
    bytes.require(offsetOf(row), signBytes);
    return new BytesRef(
        bytes.memory().asSlice(offsetOf(row), signBytes).toArray(ValueLayout.JAVA_BYTE));
  }
}
