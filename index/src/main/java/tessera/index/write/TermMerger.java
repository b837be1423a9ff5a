package tessera.index.write;

import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.ShortBytes;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/** The terms of a merge's inputs in order, each with its live postings renumbered. */
final class TermMerger {
  private static final int BATCH = 512;

  private final MergeOrder order;
  private final PostingSorter sorter;
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final IntsRefBuilder inline = new IntsRefBuilder();
  private final int[] batch = new int[BATCH];

  // The inputs that have terms left, and the start of each one's key, which is quicker to scan than
  // a heap is to keep.
  private final Head[] heads;
  private final long[] starts;
  private int headCount;

  /** Which of them have the least key. */
  private final int[] least;

  TermMerger(LiveSegment[] inputs, MergeOrder order, Arena scratch) {
    this.order = order;
    sorter = new PostingSorter(order.size(), scratch);
    heads = new Head[inputs.length];
    starts = new long[inputs.length];
    least = new int[inputs.length];
    for (int input = 0; input < inputs.length; input++) {
      heads[headCount] = new Head(input, inputs[input].segment().terms());
      advance(headCount++);
    }
  }

  /** As {@link SegmentSource#nextTerm}. */
  @Nullable BytesRef nextTerm(PostingList postings) {
    postings.clear();
    // A term that only deleted listings had is passed over.
    while (postings.size() == 0 && headCount > 0) {
      mergeLeastTerm();
      sorter.drainTo(postings);
    }
    return postings.size() == 0 ? null : key.get();
  }

  private void mergeLeastTerm() {
    int count = findLeast();
    BytesRefBuilder found = heads[least[0]].key;
    key.clear();
    ShortBytes.append(key, found.bytes(), 0, found.length());
    // Backwards, since the last head takes the place of one that ends.
    for (int i = count - 1; i >= 0; i--) {
      addPostings(heads[least[i]]);
      advance(least[i]);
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

  private void addPostings(Head head) {
    inline.clear();
    if (head.terms.appendIfInline(inline)) {
      sorter.add(inline.ints(), renumber(inline.ints(), inline.length(), head.input));
    } else {
      addListed(head.terms.postings(), head.input);
    }
  }

  private void addListed(Postings list, int input) {
    int next = 0;
    for (int left = list.size(); left > 0; ) {
      int count = list.decodePostings(next, batch);
      next = PostingList.docOf(batch[count - 1]) + 1;
      sorter.add(batch, renumber(batch, count, input));
      left -= count;
    }
  }

  /** Turns an input's postings into the output's, drops the deleted, and says how many are left. */
  private int renumber(int[] postings, int count, int input) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = order.moved(input, PostingList.docOf(postings[i]));
      postings[kept] = PostingList.posting(doc, PostingList.headlineBitOf(postings[i]));
      kept += ~doc >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  /** An input's first term that has not been merged. */
  private static final class Head {
    private final int input;
    private final TermDictionary.Cursor terms;
    private final BytesRefBuilder key = new BytesRefBuilder();

    Head(int input, TermDictionary.Cursor terms) {
      this.input = input;
      this.terms = terms;
    }

    boolean advance() {
      do {
        if (!terms.next()) {
          return false;
        }
        terms.updateKey(key);
      } while (Term.isStart(key.get())); // The output has start lists of its own.
      ShortBytes.reserve(key, 0);
      return true;
    }

    /** The key's first eight bytes, zero-filled, as a number that orders as they do. */
    long start() {
      return Long.reverseBytes(ShortBytes.word(key.bytes(), 0, key.length())) ^ Long.MIN_VALUE;
    }

    /** Compares keys that have the same start. */
    int compareRest(Head other) {
      int limit = Math.min(key.length(), other.key.length());
      int same = ShortBytes.commonPrefix(key.bytes(), 0, other.key.bytes(), 0, limit);
      return same == limit
          ? key.length() - other.key.length()
          : Byte.compareUnsigned(key.byteAt(same), other.key.byteAt(same));
    }
  }
}
