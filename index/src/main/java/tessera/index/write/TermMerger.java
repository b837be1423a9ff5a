package tessera.index.write;

import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.segment.LiveSegment;

/** The terms of a merge's inputs in order, each with its live postings renumbered. */
final class TermMerger {
  private final PostingSorter sorter;
  private final BytesRefBuilder key = new BytesRefBuilder();

  // The inputs that have terms left, and the start of each one's key, which is quicker to scan than
  // a heap is to keep.
  private final InputTerms[] heads;
  private final long[] starts;
  private int headCount;

  /** Which of them have the least key. */
  private final int[] least;

  TermMerger(LiveSegment[] inputs, MergeOrder order, Arena scratch) {
    int[] batch = new int[InputTerms.BATCH];
    sorter = new PostingSorter(order.size(), scratch);
    heads = new InputTerms[inputs.length];
    starts = new long[inputs.length];
    least = new int[inputs.length];
    for (int input = 0; input < inputs.length; input++) {
      heads[headCount] = new InputTerms(inputs[input].segment().terms(), order, input, batch);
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
    key.clear();
    heads[least[0]].appendKeyTo(key);
    // Backwards, since the last head takes the place of one that ends.
    for (int i = count - 1; i >= 0; i--) {
      heads[least[i]].addPostingsTo(sorter);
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
      int comparison = heads[least[i]].compareKeyTo(heads[least[0]]);
      if (comparison <= 0) {
        count = comparison < 0 ? 0 : count;
        least[count++] = least[i];
      }
    }
    return count;
  }

  private void advance(int index) {
    if (heads[index].next()) {
      starts[index] = heads[index].keyStart();
    } else {
      heads[index] = heads[--headCount];
      starts[index] = starts[headCount];
    }
  }
}
