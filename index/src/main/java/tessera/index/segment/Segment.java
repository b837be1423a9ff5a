package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRefBuilder;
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

  /** Checks every block afresh, which also brings it into memory. */
  public void verify() {
    throw new UnsupportedOperationException();
  }
}
