package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** An immutable set of listings in rank order, read in place. Thread-safe. */
public final class Segment {
  /**
   * Opens in time independent of the segment's size; blocks are verified when first used.
   *
   * @param name what a {@link CorruptDataException} calls it
   * @param bytes exactly the segment, off the heap, at any alignment
   */
  public static Segment open(String name, MemorySegment bytes, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /** The number of listings, deleted or not. */
  public int size() {
    throw new UnsupportedOperationException();
  }

  public long sizeBytes() {
    throw new UnsupportedOperationException();
  }

  /** The position of the listing with this id, deleted or not, or -1. */
  public int find(byte[] id) {
    throw new UnsupportedOperationException();
  }

  /** Replaces the builder's content with a listing's {@linkplain Listing#stored() stored form}. */
  public void stored(int position, BytesRefBuilder into) {
    throw new UnsupportedOperationException();
  }

  /** Replaces the builder's content with a listing's id, as UTF-8. */
  public void id(int position, BytesRefBuilder into) {
    throw new UnsupportedOperationException();
  }

  /** The sortable value of the rank field, which never rises with the position. */
  public long rank(int position) {
    throw new UnsupportedOperationException();
  }

  /** Negative if the first listing comes before the second in rank order; 0 for equal keys. */
  public static int compareRankOrder(Segment a, int positionA, Segment b, int positionB) {
    throw new UnsupportedOperationException();
  }

  /**
   * The first position that comes strictly after this key in rank order, or {@link #size()}. An
   * empty id gives the first position whose rank is at most {@code rank}.
   */
  public int firstAfter(long rank, BytesRef id) {
    throw new UnsupportedOperationException();
  }

  /** The term's postings, or null if no listing here has it. A miss is cheap. */
  public @Nullable Postings postings(Term term) {
    throw new UnsupportedOperationException();
  }

  /** The first of all positions in order of a numeric field, or null if a scan is as cheap. */
  public @Nullable SortedPrefix best(Field field, boolean descending) {
    throw new UnsupportedOperationException();
  }

  public NumericColumn numbers(Field field) {
    throw new UnsupportedOperationException();
  }

  public KeywordColumn keywords(Field field) {
    throw new UnsupportedOperationException();
  }

  /** Checks every block afresh, which also brings it into memory. */
  public void verify() {
    throw new UnsupportedOperationException();
  }
}
