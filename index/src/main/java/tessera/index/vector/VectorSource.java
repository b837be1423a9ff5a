package tessera.index.vector;

import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One field's vectors in a segment that is about to be written. A ref lasts until the next call.
 */
public interface VectorSource {
  /** Its squared length and its code; empty if the doc has none. */
  BytesRef measuredCode(int doc);

  /** See {@link Codebook#cellsOf}. Only for a doc that has a vector. */
  int cells(int doc, Codebook codebook);

  /** The sign code of one of its entries, which lies in this cell. */
  BytesRef signs(int doc, int entry, int cell, Codebook codebook);

  /** A flush's, which have been {@linkplain StoredVector#placedIn placed}. */
  record Placed(IntFunction<@Nullable StoredVector> vectors) implements VectorSource {
    @Override
    public BytesRef measuredCode(int doc) {
      StoredVector vector = vectors.apply(doc);
      return vector == null ? new BytesRef() : vector.measuredCode();
    }

    @Override
    public int cells(int doc, Codebook codebook) {
      return Objects.requireNonNull(vectors.apply(doc)).cells();
    }

    @Override
    public BytesRef signs(int doc, int entry, int cell, Codebook codebook) {
      return Objects.requireNonNull(vectors.apply(doc)).signs(entry);
    }
  }

  /** A merge's. They are only copied, but for those of an input with another codebook. */
  final class Merged implements VectorSource {
    private final IntFunction<VectorColumn> inputOf;
    private final IntUnaryOperator docInInput;
    private final BytesRefBuilder buffer = new BytesRefBuilder();

    public Merged(IntFunction<VectorColumn> inputOf, IntUnaryOperator docInInput) {
      this.inputOf = inputOf;
      this.docInInput = docInInput;
    }

    @Override
    public BytesRef measuredCode(int doc) {
      inputOf.apply(doc).codes().get(docInInput.applyAsInt(doc), buffer);
      return buffer.get();
    }

    @Override
    public int cells(int doc, Codebook codebook) {
      VectorColumn input = inputOf.apply(doc);
      int there = docInInput.applyAsInt(doc);
      CellLists lists = input.listsIn(codebook);
      return lists != null ? lists.cellsOf(there) : codebook.cellsOf(input.code(there));
    }

    @Override
    public BytesRef signs(int doc, int entry, int cell, Codebook codebook) {
      VectorColumn input = inputOf.apply(doc);
      int there = docInInput.applyAsInt(doc);
      CellLists lists = input.listsIn(codebook);
      return lists != null
          ? lists.signs(lists.rowOf(there, entry))
          : new BytesRef(codebook.signsOf(input.code(there), cell));
    }
  }
}
