package tessera.index.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tessera.index.io.Packed;
import tessera.index.io.SegmentOutput;
import tessera.index.postings.PostingList;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * Writes what only segment format 4 has, for the nodes that know no other: the first docs of a long
 * list in each sort order that doc order does not give already, by value, those without one last,
 * and ties by doc. Each such prefix is bit-packed at the width of the segment's last doc, and
 * filled out to a byte.
 */
final class SortedPrefixWriter {
  private static final int CHUNK = 256;
  private static final int MIN_LIST_SIZE = 1_024;
  private static final int MIN_KEYWORD_LIST_SIZE = 128;
  private static final int SHARE = 32;
  private static final int MIN_SIZE = 16;
  private static final int MAX_SIZE = 16_384;

  private final List<Selection> selections = new ArrayList<>();
  private final NumericValues ranks;
  private final int width;
  private final int[] docs = new int[CHUNK];
  private final long[] values = new long[CHUNK];

  /** The state of one order. A key is a value, with its bits flipped if the order descends. */
  private record Selection(NumericValues values, long flip, Best best) {}

  SortedPrefixWriter(Schema schema, NumericValues[] valuesByOrdinal, int segmentSize) {
    for (Field field : schema.fields()) {
      NumericValues values = valuesByOrdinal[field.ordinal()];
      if (field.type().isNumeric() && values.presentCount() > 0) {
        selections.add(new Selection(values, 0, new Best(sizeFor(segmentSize, true))));
        if (!field.equals(schema.rank())) {
          selections.add(new Selection(values, -1, new Best(sizeFor(segmentSize, true))));
        }
      }
    }
    ranks = valuesByOrdinal[schema.rank().ordinal()];
    width = Packed.widthFor(segmentSize - 1);
  }

  void write(SegmentOutput out, PostingList list, boolean ofKeyword) throws IOException {
    int size = sizeFor(list.size(), ofKeyword);
    if (size == 0) {
      return;
    }
    selections.forEach(selection -> selection.best().reset(size));
    // Ranks fall along a list, so each would displace the one before: offer only those that stay.
    long highestKeptRank = ranks.get(list.doc(list.size() - size));
    for (int from = 0; from < list.size(); from += CHUNK) {
      int to = Math.min(list.size(), from + CHUNK);
      boolean hasKeptRank = ranks.get(list.doc(to - 1)) <= highestKeptRank;
      NumericValues gathered = null;
      int count = 0;
      for (Selection selection : selections) {
        if (hasKeptRank || !selection.values().equals(ranks)) {
          if (!selection.values().equals(gathered)) {
            gathered = selection.values();
            count = gather(list, from, to, gathered);
          }
          selection.best().offer(values, selection.flip(), docs, count);
        }
      }
    }
    for (Selection selection : selections) {
      writePrefix(out, list, size, selection);
    }
  }

  /** How many entries each prefix of a list has; 0 if it has none. */
  private static int sizeFor(int listSize, boolean ofKeyword) {
    int least = ofKeyword ? MIN_KEYWORD_LIST_SIZE : MIN_LIST_SIZE;
    return listSize < least ? 0 : Math.clamp(listSize / SHARE, MIN_SIZE, MAX_SIZE);
  }

  /** Gathering apart from offering lets the cache misses overlap, and serves both directions. */
  private int gather(PostingList list, int from, int to, NumericValues field) {
    int count = to - from;
    for (int i = 0; i < count; i++) {
      docs[i] = list.doc(from + i);
    }
    // Not in the loop below: the JIT hoists a check out of that branch, and recompiles without end.
    if (!field.isComplete()) {
      count = field.keepPresent(docs, count);
    }
    for (int i = 0; i < count; i++) {
      values[i] = field.get(docs[i]);
    }
    return count;
  }

  private void writePrefix(SegmentOutput out, PostingList list, int size, Selection selection)
      throws IOException {
    int written = selection.best().sort();
    for (int i = 0; i < written; i++) {
      out.writeBits(selection.best().docs[i], width);
    }
    for (int i = 0; written < size; i++) {
      if (!selection.values().has(list.doc(i))) {
        out.writeBits(list.doc(i), width);
        written++;
      }
    }
    out.endBits();
  }

  /** The least (key, doc) pairs offered: once full, a binary heap with the worst on top. */
  private static final class Best {
    private final long[] keys;
    private final int[] docs;
    private int limit;
    private int count;

    Best(int capacity) {
      keys = new long[capacity];
      docs = new int[capacity];
    }

    void reset(int limit) {
      this.limit = limit;
      count = 0;
    }

    /** Docs ascend from call to call, so a key that ties with the worst is worse still. */
    void offer(long[] values, long flip, int[] offered, int offeredCount) {
      int next = 0;
      for (; next < offeredCount && count < limit; next++) {
        keys[count] = values[next] ^ flip;
        docs[count] = offered[next];
        if (++count == limit) {
          heapify();
        }
      }
      for (long worst = keys[0]; next < offeredCount; next++) {
        if ((values[next] ^ flip) < worst) {
          sink(0, count, values[next] ^ flip, offered[next]);
          worst = keys[0];
        }
      }
    }

    /** Puts the pairs in ascending order and returns how many there are. */
    int sort() {
      if (count < limit) {
        heapify();
      }
      for (int last = count - 1; last > 0; last--) {
        long key = keys[last];
        int doc = docs[last];
        keys[last] = keys[0];
        docs[last] = docs[0];
        sink(0, last, key, doc);
      }
      return count;
    }

    private void heapify() {
      for (int node = count / 2 - 1; node >= 0; node--) {
        sink(node, count, keys[node], docs[node]);
      }
    }

    private void sink(int from, int end, long key, int doc) {
      int hole = from;
      for (int child = 2 * hole + 1; child < end; child = 2 * hole + 1) {
        if (child + 1 < end) {
          child += isBefore(keys[child], docs[child], child + 1) ? 1 : 0;
        }
        if (!isBefore(key, doc, child)) {
          break;
        }
        keys[hole] = keys[child];
        docs[hole] = docs[child];
        hole = child;
      }
      keys[hole] = key;
      docs[hole] = doc;
    }

    private boolean isBefore(long key, int doc, int node) {
      return key == keys[node] ? doc < docs[node] : key < keys[node];
    }
  }
}
