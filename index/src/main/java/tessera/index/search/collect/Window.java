package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * The first matches of {@code best_match} or of rank order, as columns. Each <i>row</i> has what a
 * {@link Hit} does. One that is to be scored is in no order, which spares reading most ids. See
 * journal/window-and-scores.md.
 */
public final class Window {
  private static final int FIRST_ROOM = 320;
  private static final int ROW_BITS = Character.SIZE;

  /** Some rows that are all of one segment. The arrays are the taker's to overwrite. */
  @FunctionalInterface
  public interface SegmentRows {
    void accept(LiveSegment live, int[] rows, int[] docs, int count);
  }

  /** Whether the rows must be added in their order. */
  final boolean isOrdered;

  private final int limit;
  private final List<LiveSegment> segments = new ArrayList<>();
  private int size;

  /** Indexes into the segments. */
  private int[] slots;

  private int[] docs;
  private long[] keys;
  private boolean[] lowerTiers;

  /** Of the first rows, as far as they have been read. */
  private long[] ranks = {};

  /** A slot above a doc above a row, ascending. */
  private long[] grouped = {};

  private Window(int limit, boolean isOrdered) {
    this.limit = limit;
    this.isOrdered = isOrdered;
    int room = Math.min(limit, FIRST_ROOM);
    slots = new int[room];
    docs = new int[room];
    keys = new long[room];
    lowerTiers = new boolean[room];
  }

  public static Window inOrder(int limit) {
    return new Window(limit, true);
  }

  public static Window inAnyOrder(int limit) {
    return new Window(limit, false);
  }

  public static Window of(List<Hit> hits) {
    Window window = inAnyOrder(hits.size());
    hits.forEach(window::add);
    return window;
  }

  public int size() {
    return size;
  }

  /** How many more matches are to be collected. */
  public int lacking() {
    return limit - size;
  }

  /** Those that have rows. */
  public List<LiveSegment> segments() {
    return segments;
  }

  public LiveSegment live(int row) {
    return segments.get(slots[row]);
  }

  public Segment segment(int row) {
    return live(row).segment();
  }

  public int doc(int row) {
    return docs[row];
  }

  public long key(int row) {
    return keys[row];
  }

  public boolean isOfLowerTier(int row) {
    return lowerTiers[row];
  }

  public Hit hit(int row) {
    return new Hit(keys[row], lowerTiers[row], live(row), docs[row]);
  }

  public List<Hit> hits() {
    List<Hit> hits = new ArrayList<>(size);
    for (int row = 0; row < size; row++) {
      hits.add(hit(row));
    }
    return hits;
  }

  /** By row. The array is the window's own. */
  public long[] ranks() {
    if (ranks.length < size) {
      int known = ranks.length;
      ranks = Arrays.copyOf(ranks, size);
      if (known == 0) {
        long[] values = new long[Math.min(size, DocBatch.CAPACITY)];
        bySegment(
            (live, rows, own, count) -> {
              live.segment().ranks(own, count, values);
              for (int i = 0; i < count; i++) {
                ranks[rows[i]] = values[i];
              }
            });
      }
      for (int row = known; known > 0 && row < size; row++) {
        ranks[row] = segment(row).rank(docs[row]);
      }
    }
    return ranks;
  }

  /** As their hits compare. */
  public int compare(int a, int b) {
    if (keys[a] != keys[b]) {
      return Long.compare(keys[a], keys[b]);
    }
    if (lowerTiers[a] != lowerTiers[b]) {
      return Boolean.compare(lowerTiers[a], lowerTiers[b]);
    }
    if (slots[a] == slots[b]) {
      return Integer.compare(docs[a], docs[b]);
    }
    int byRank = Long.compare(ranks()[b], ranks[a]);
    return byRank != 0 ? byRank : Segment.compareIds(segment(a), docs[a], segment(b), docs[b]);
  }

  /** Gives each segment's rows, no more than a batch at a time, with their docs ascending. */
  public void bySegment(SegmentRows taker) {
    if (grouped.length < size) {
      grouped = new long[size];
      for (int row = 0; row < size; row++) {
        grouped[row] =
            ((long) slots[row] << (Integer.SIZE + ROW_BITS)) | ((long) docs[row] << ROW_BITS) | row;
      }
      Arrays.sort(grouped);
    }
    int[] rows = new int[Math.min(size, DocBatch.CAPACITY)];
    int[] own = new int[rows.length];
    for (int next = 0; next < size; ) {
      int slot = slots[(char) grouped[next]];
      int count = 0;
      for (; next < size && count < rows.length && slots[(char) grouped[next]] == slot; next++) {
        rows[count] = (char) grouped[next];
        own[count++] = docs[(char) grouped[next]];
      }
      taker.accept(segments.get(slot), rows, own, count);
    }
  }

  /** It may pass the limit. */
  public void add(Hit hit) {
    add(slotOf(hit.live()), hit.doc(), hit.key(), hit.lowerTier());
  }

  void add(int slot, int doc, long key, boolean lowerTier) {
    if (size == docs.length) {
      grow();
    }
    slots[size] = slot;
    docs[size] = doc;
    keys[size] = key;
    lowerTiers[size++] = lowerTier;
  }

  /** For a segment that is about to get a row. */
  @SuppressWarnings("ReferenceEquality") // They are of one view.
  int slotOf(LiveSegment live) {
    for (int slot = 0; slot < segments.size(); slot++) {
      if (segments.get(slot).segment() == live.segment()) {
        return slot;
      }
    }
    segments.add(live);
    return segments.size() - 1;
  }

  private void grow() {
    int room = 2 * size + 8;
    slots = Arrays.copyOf(slots, room);
    docs = Arrays.copyOf(docs, room);
    keys = Arrays.copyOf(keys, room);
    lowerTiers = Arrays.copyOf(lowerTiers, room);
  }
}
