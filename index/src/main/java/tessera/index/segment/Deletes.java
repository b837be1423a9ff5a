package tessera.index.segment;

import java.lang.foreign.Arena;

/**
 * The deleted positions of one segment, in the order of their deletion, off the heap. A snapshot is
 * a count: it sees the first so many. One thread writes while any number read.
 */
public final class Deletes {
  public static Deletes allocate(int segmentSize, Arena arena) {
    throw new UnsupportedOperationException();
  }

  public int count() {
    throw new UnsupportedOperationException();
  }

  /** Deletes a position that is not yet deleted. */
  public void add(int position) {
    throw new UnsupportedOperationException();
  }

  /** The position that was deleted n-th, from 0. */
  public int get(int n) {
    throw new UnsupportedOperationException();
  }

  /** Undoes the deletes after the first {@code count}, which no reader may be seeing. */
  public void truncate(int count) {
    throw new UnsupportedOperationException();
  }

  /** Whether the position is among the first {@code count} deletes. */
  public boolean contains(int position, int count) {
    throw new UnsupportedOperationException();
  }

  int removeFrom(int[] batch, int batchCount, int count) {
    throw new UnsupportedOperationException();
  }
}
