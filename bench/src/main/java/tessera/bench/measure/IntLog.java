package tessera.bench.measure;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A list of ints that only grows, in pages too large for the collector to copy. One thread adds at
 * a time, and others may read what has been published to them.
 */
final class IntLog {
  /** With its header, a page fills whole regions of the heap. */
  private static final int PAGE_INTS = (1 << 22) - 16;

  private final int[] @Nullable [] pages = new int[Integer.MAX_VALUE / PAGE_INTS + 1][];
  private int size;

  void add(int value) {
    if (size % PAGE_INTS == 0) {
      pages[size / PAGE_INTS] = new int[PAGE_INTS];
    }
    page(size)[size % PAGE_INTS] = value;
    size = Math.incrementExact(size);
  }

  int get(int index) {
    return page(index)[index % PAGE_INTS];
  }

  int size() {
    return size;
  }

  private int[] page(int index) {
    return Objects.requireNonNull(pages[index / PAGE_INTS]);
  }
}
