package tessera.index.segment;

/**
 * Cache lines that are wanted soon, fetched together. One thread uses it, briefly.
 *
 * <p>Java has no prefetch instruction, only loads that nothing waits for. A processor looks a few
 * hundred instructions ahead, so their misses overlap only in a loop that does nothing else. The
 * bytes affect no answer, and need no verifying.
 */
final class Loads {
  static final int LINE_BYTES = 64;

  private static final int CAPACITY = 128;

  /** Of a final class, since storing into an array of an interface takes a slow check. */
  private final CheckedBytes[] segments = new CheckedBytes[CAPACITY];

  private final long[] offsets = new long[CAPACITY];
  private int count;

  /** The sum of what was loaded, kept so that the compiler cannot drop the loads. */
  int sum;

  void add(CheckedBytes bytes, long offset) {
    if (count == CAPACITY) {
      fetch();
    }
    segments[count] = bytes;
    offsets[count++] = offset;
  }

  /** Adds the lines of a range, or its first so many. */
  void add(CheckedBytes bytes, long offset, long endOffset, int maxLines) {
    long end = Math.min(endOffset, offset + (long) maxLines * LINE_BYTES);
    for (long at = offset; at < end; at = (at | (LINE_BYTES - 1)) + 1) {
      add(bytes, at);
    }
  }

  void fetch() {
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += segments[i].byteAt(offsets[i]);
    }
    sum += loaded;
    count = 0;
  }
}
