package tessera.index.segment;

import java.io.IOException;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * Writes a list's {@linkplain SortedPrefix prefixes}: for each of the {@link SortOrders}, the
 * positions, bit-packed at the width of the segment's last and filled out to a byte.
 */
final class SortedPrefixWriter {
  private static final int CHUNK = 256;

  private final SortOrders orders;
  private final NumericValues[] valuesByOrdinal;
  private final Field rank;
  private final int width;
  private final Best best;
  private final int[] positions = new int[CHUNK];
  private final long[] keys = new long[CHUNK];

  SortedPrefixWriter(Schema schema, NumericValues[] valuesByOrdinal, int segmentSize) {
    this.orders = new SortOrders(schema, ordinal -> valuesByOrdinal[ordinal].presentCount() > 0);
    this.valuesByOrdinal = valuesByOrdinal;
    this.rank = schema.rank();
    this.width = Packed.widthFor(segmentSize - 1);
    this.best = new Best(SortedPrefix.sizeFor(segmentSize));
  }

  void write(SegmentOutput out, PostingList list) throws IOException {
    int size = SortedPrefix.sizeFor(list.size());
    if (size == 0) {
      return;
    }
    for (SortOrders.Order order : orders.all()) {
      NumericValues values = valuesByOrdinal[order.field().ordinal()];
      best.reset(size);
      offerAll(list, values, order);
      int written = best.sort();
      for (int i = 0; i < written; i++) {
        out.writeBits(best.positions[i], width);
      }
      for (int i = 0; written < size; i++) {
        if (!values.has(list.position(i))) {
          out.writeBits(list.position(i), width);
          written++;
        }
      }
      out.endBits();
    }
  }

  private void offerAll(PostingList list, NumericValues values, SortOrders.Order order) {
    long flip = order.descending() ? -1 : 0;
    // The lowest ranks stand last. Met last, each would displace the one before it.
    boolean backwards = order.field().equals(rank);
    for (int from = 0; from < list.size(); from += CHUNK) {
      // Gathering apart from offering lets the cache misses overlap.
      int count = 0;
      for (int i = from; i < Math.min(list.size(), from + CHUNK); i++) {
        int position = list.position(backwards ? list.size() - 1 - i : i);
        positions[count] = position;
        keys[count] = values.get(position) ^ flip;
        count += values.has(position) ? 1 : 0;
      }
      for (int i = 0; i < count; i++) {
        best.offer(keys[i], positions[i]);
      }
    }
  }

  /** The least (key, position) pairs offered: once full, a binary heap with the worst on top. */
  private static final class Best {
    private final long[] keys;
    private final int[] positions;
    private int limit;
    private int count;

    Best(int capacity) {
      keys = new long[capacity];
      positions = new int[capacity];
    }

    void reset(int limit) {
      this.limit = limit;
      count = 0;
    }

    void offer(long key, int position) {
      if (count < limit) {
        keys[count] = key;
        positions[count] = position;
        if (++count == limit) {
          heapify();
        }
      } else if (isBefore(key, position, 0)) {
        sink(0, count, key, position);
      }
    }

    /** Puts the pairs in ascending order and returns how many there are. */
    int sort() {
      if (count < limit) {
        heapify();
      }
      for (int last = count - 1; last > 0; last--) {
        long key = keys[last];
        int position = positions[last];
        keys[last] = keys[0];
        positions[last] = positions[0];
        sink(0, last, key, position);
      }
      return count;
    }

    private void heapify() {
      for (int node = count / 2 - 1; node >= 0; node--) {
        sink(node, count, keys[node], positions[node]);
      }
    }

    private void sink(int from, int end, long key, int position) {
      int hole = from;
      for (int child = 2 * hole + 1; child < end; child = 2 * hole + 1) {
        if (child + 1 < end && isBefore(keys[child], positions[child], child + 1)) {
          child++;
        }
        if (!isBefore(key, position, child)) {
          break;
        }
        keys[hole] = keys[child];
        positions[hole] = positions[child];
        hole = child;
      }
      keys[hole] = key;
      positions[hole] = position;
    }

    private boolean isBefore(long key, int position, int node) {
      return key < keys[node] || (key == keys[node] && position < positions[node]);
    }
  }
}
