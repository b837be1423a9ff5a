package tessera.index.write;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Longs;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * A merge's live listings. Patches are folded in and postings renumbered; no text is analysed
 * again.
 */
final class MergeSource implements SegmentSource {
  private static final int BATCH = 512;

  private final LiveSegment[] inputs;
  private final MergeOrder order;
  private final PostingSorter sorter;
  private final Longs large;
  private final BytesRefBuilder id = new BytesRefBuilder();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final int[] batch = new int[BATCH];

  // The inputs that have terms left, and the start of each one's key, which is quicker to scan than
  // a heap is to keep.
  private final Head[] heads;
  private final long[] starts;
  private int headCount;

  /** Which of them have the least key. */
  private final int[] least;

  MergeSource(List<LiveSegment> inputs, MergeOrder order, Arena scratch) {
    this.inputs = inputs.toArray(LiveSegment[]::new);
    this.order = order;
    sorter = new PostingSorter(order.size(), scratch);
    large = Longs.allocateBits(order.size(), scratch);
    heads = new Head[inputs.size()];
    starts = new long[inputs.size()];
    least = new int[inputs.size()];
    for (int input = 0; input < inputs.size(); input++) {
      heads[headCount] = new Head(input, this.inputs[input].segment().terms());
      advance(headCount++);
    }
  }

  @Override
  public int size() {
    return order.size();
  }

  @Override
  public BytesRef id(int doc) {
    inputs[order.inputOf(doc)].segment().id(order.docInInput(doc), id);
    return id.get();
  }

  @Override
  public BytesRef stored(int doc) {
    LiveSegment input = inputs[order.inputOf(doc)];
    int there = order.docInInput(doc);
    input.segment().stored(there, stored);
    Overlay overlay = input.overlay(there);
    overlay.applyTo(stored);
    if (overlay.isEmpty() ? input.segment().isLarge(there) : Listing.isLarge(stored.get())) {
      large.setBit(doc);
    }
    return stored.get();
  }

  @Override
  public boolean isLarge(int doc) {
    return large.bit(doc) != 0;
  }

  @Override
  public OptionalLong number(Field field, int doc) {
    return inputs[order.inputOf(doc)].numbers(field).value(order.docInInput(doc));
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    postings.clear();
    // A term that only deleted listings had is passed over.
    while (postings.size() == 0 && headCount > 0) {
      mergeLeastTerm(postings);
    }
    return postings.size() == 0 ? null : key.get();
  }

  private void mergeLeastTerm(PostingList postings) {
    int count = findLeast();
    key.copyBytes(heads[least[0]].key);
    // Backwards, since the last head takes the place of one that ends.
    for (int i = count - 1; i >= 0; i--) {
      Head head = heads[least[i]];
      addRenumbered(head.input, head.terms.postings(), postings);
      advance(least[i]);
    }
    if (count > 1) {
      sorter.sort(postings);
    }
  }

  /** Fills {@link #least}, in ascending order, and returns how many there are. */
  private int findLeast() {
    long start = Long.MAX_VALUE;
    for (int i = 0; i < headCount; i++) {
      start = Math.min(start, starts[i]);
    }
    int tied = 0;
    for (int i = 0; i < headCount; i++) {
      least[tied] = i;
      tied += starts[i] == start ? 1 : 0;
    }
    int count = 1;
    for (int i = 1; i < tied; i++) {
      int comparison = heads[least[i]].compareRest(heads[least[0]]);
      if (comparison <= 0) {
        count = comparison < 0 ? 0 : count;
        least[count++] = least[i];
      }
    }
    return count;
  }

  private void advance(int index) {
    if (heads[index].advance()) {
      starts[index] = heads[index].start();
    } else {
      heads[index] = heads[--headCount];
      starts[index] = starts[headCount];
    }
  }

  /** Adds an input's live postings. They still ascend, since a merge keeps rank order. */
  private void addRenumbered(int input, Postings from, PostingList to) {
    int next = 0;
    for (int left = from.size(); left > 0; ) {
      int count = from.decodePostings(next, batch);
      next = PostingList.docOf(batch[count - 1]) + 1;
      // Looking up apart from adding lets the cache misses overlap. A deleted one turns negative.
      for (int i = 0; i < count; i++) {
        int doc = order.moved(input, PostingList.docOf(batch[i]));
        batch[i] = PostingList.posting(doc, PostingList.headlineBitOf(batch[i]));
      }
      for (int i = 0; i < count; i++) {
        if (batch[i] >= 0) {
          to.add(batch[i]);
        }
      }
      left -= count;
    }
  }

  /** An input's first term that has not been merged. */
  private static final class Head {
    private final int input;
    private final TermDictionary.Cursor terms;
    private final BytesRefBuilder key = new BytesRefBuilder();

    Head(int input, TermDictionary.Cursor terms) {
      this.input = input;
      this.terms = terms;
      key.grow(Long.BYTES);
    }

    boolean advance() {
      do {
        if (!terms.next()) {
          return false;
        }
        terms.updateKey(key);
      } while (Term.isStart(key.get())); // The output has start lists of its own.
      return true;
    }

    /** The key's first eight bytes, zero-filled, as a number that orders as they do. */
    long start() {
      int missingBits = Byte.SIZE * Math.max(0, Long.BYTES - key.length());
      long bytes = Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(key.bytes(), 0));
      return (bytes & (-1L << missingBits)) ^ Long.MIN_VALUE;
    }

    /** Compares keys that have the same start. */
    int compareRest(Head other) {
      return Math.min(key.length(), other.key.length()) <= Long.BYTES
          ? key.length() - other.key.length()
          : key.get().compareTo(other.key.get());
    }
  }
}
