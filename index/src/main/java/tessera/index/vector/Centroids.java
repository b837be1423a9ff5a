package tessera.index.vector;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;

/** Some codes, to find those nearest to another. Immutable. */
final class Centroids {
  /** The closeness of two codes that point the same way. */
  static final int ONE = 1 << 14;

  private final int dimensions;

  /** Off the heap as a segment's codes are, so that one compiled loop serves both. */
  private final MemorySegment codes;

  private final double[] scales;

  Centroids(List<byte[]> all) {
    dimensions = all.getFirst().length;
    codes = Arena.ofAuto().allocate((long) dimensions * all.size() + QueryVector.SLACK_BYTES, 64);
    scales = new double[all.size()];
    for (int i = 0; i < scales.length; i++) {
      MemorySegment.copy(all.get(i), 0, codes, ValueLayout.JAVA_BYTE, offsetOf(i), dimensions);
      scales[i] = ONE / Math.sqrt(Vectors.squaresOf(all.get(i)));
    }
  }

  int size() {
    return scales.length;
  }

  long offHeapBytes() {
    return codes.byteSize();
  }

  byte[] code(int index) {
    return codes.asSlice(offsetOf(index), dimensions).toArray(ValueLayout.JAVA_BYTE);
  }

  /** Their cosine, in parts of {@link #ONE}. */
  int closeness(QueryVector vector, int index) {
    return (int) (vector.dot(codes, offsetOf(index)) * scales[index] / vector.length());
  }

  /** Keys ascend from the nearest, and then by index. */
  long key(QueryVector vector, int index) {
    return ((long) -closeness(vector, index) << Integer.SIZE) | index;
  }

  static int closenessIn(long key) {
    return (int) -(key >> Integer.SIZE);
  }

  int nearest(QueryVector vector) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < size(); i++) {
      least = Math.min(least, key(vector, i));
    }
    return (int) least;
  }

  /** The keys of so many of the nearest in some ranges, each given by its start and its end. */
  long[] nearest(QueryVector vector, int most, int... ranges) {
    long[] keys = new long[most];
    int count = 0;
    for (int range = 0; range < ranges.length; range += 2) {
      for (int index = ranges[range]; index < ranges[range + 1]; index++) {
        long key = key(vector, index);
        if (count < most || key < keys[most - 1]) {
          int at = count < most ? count++ : most - 1;
          for (; at > 0 && keys[at - 1] > key; at--) {
            keys[at] = keys[at - 1];
          }
          keys[at] = key;
        }
      }
    }
    return Arrays.copyOf(keys, count);
  }

  private long offsetOf(int index) {
    return (long) index * dimensions;
  }
}
