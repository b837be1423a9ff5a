package tessera.index.vector;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BytesColumn;
import tessera.index.io.CheckedBytes;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SegmentOutput;
import tessera.index.io.Varints;

/**
 * The vectors of one field in one segment. No patch changes them. Any thread.
 *
 * <pre>
 * codes   a {@link BytesColumn} of u32 squared length and code; empty for a doc with no vector
 * cells   if the schema has a codebook for the field, the {@link CellLists}
 * </pre>
 */
public final class VectorColumn {
  private final CheckedBytes bytes;
  private final int dimensions;
  private final BytesColumn codes;
  private final @Nullable CellLists lists;

  public VectorColumn(Varints.Reader contents, int dimensions, @Nullable Codebook codebook) {
    this.dimensions = dimensions;
    bytes = contents.bytes();
    codes = new BytesColumn(contents);
    lists = codebook == null ? null : new CellLists(contents, codebook);
  }

  /** {@code starts} is scratch, with room for one more than {@code size}. */
  public static void write(
      SegmentOutput out,
      int size,
      VectorSource source,
      @Nullable Codebook codebook,
      OffHeapLongs starts,
      Arena scratch)
      throws IOException {
    BytesColumn.write(out, size, source::measuredCode, starts);
    if (codebook != null) {
      CellLists.write(
          out, size, doc -> starts.get(doc + 1L) > starts.get(doc), source, codebook, scratch);
    }
  }

  public boolean has(int doc) {
    return codes.offsetOf(doc + 1) > codes.offsetOf(doc);
  }

  /** Whether none of a segment's so many docs has one. */
  public boolean isEmpty(int size) {
    return codes.offsetOf(size) == codes.offsetOf(0);
  }

  /** That of a doc that {@link #has} one. */
  public byte[] code(int doc) {
    return bytes
        .memory()
        .asSlice(required(doc) + Integer.BYTES, dimensions)
        .toArray(ValueLayout.JAVA_BYTE);
  }

  /** The same, with its place. */
  public StoredVector stored(int doc) {
    StoredVector vector = StoredVector.of(code(doc));
    return lists == null
        ? vector
        : vector.placed(
            lists.codebook(),
            lists.cellsOf(doc),
            lists.signs(lists.rowOf(doc, 0)),
            lists.signs(lists.rowOf(doc, 1)));
  }

  /** In millionths, for a doc that {@link #has} a vector. */
  public int cosine(QueryVector query, int doc) {
    long offset = required(doc);
    return query.cosine(bytes.memory(), offset + Integer.BYTES, bytes.intAt(offset));
  }

  /** The first step towards having a doc's code in the cache. */
  public void addStart(int doc, PrefetchBatch prefetch) {
    codes.addStart(doc, prefetch);
  }

  /** The second, once the first has been fetched. */
  public void addCode(int doc, PrefetchBatch prefetch) {
    codes.addWholeString(doc, prefetch);
  }

  public BytesColumn codes() {
    return codes;
  }

  /** Null if the segment's schema has no codebook for it. */
  public @Nullable CellLists lists() {
    return lists;
  }

  /** Null unless they are those of this codebook. */
  public @Nullable CellLists listsIn(Codebook codebook) {
    return lists != null && lists.codebook().fingerprint() == codebook.fingerprint() ? lists : null;
  }

  private long required(int doc) {
    long offset = codes.offsetOf(doc);
    bytes.require(offset, Integer.BYTES + dimensions);
    return offset;
  }
}
