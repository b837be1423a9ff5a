package tessera.index.segment;

import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;

/**
 * A merge's live listings. Patches are folded in and postings renumbered; no text is analysed
 * again.
 */
final class MergeSource implements Source {
  private static final int BATCH = 512;

  private final LiveSegment[] inputs;
  private final MergeOrder order;
  private final PriorityQueue<Head> heads;
  private final BytesRefBuilder id = new BytesRefBuilder();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final int[] batch = new int[BATCH];
  private final int[] runEnds;

  MergeSource(List<LiveSegment> inputs, MergeOrder order) {
    this.inputs = inputs.toArray(LiveSegment[]::new);
    this.order = order;
    runEnds = new int[inputs.size()];
    heads =
        new PriorityQueue<>(inputs.size()) {
          @Override
          protected boolean lessThan(Head a, Head b) {
            return a.compareTo(b.start, b.key) < 0;
          }
        };
    for (int input = 0; input < inputs.size(); input++) {
      Head head = new Head(input, this.inputs[input].segment().terms());
      if (head.advance()) {
        heads.add(head);
      }
    }
  }

  @Override
  public int size() {
    return order.size();
  }

  @Override
  public BytesRef id(int position) {
    inputs[order.inputOf(position)].segment().id(order.positionInInput(position), id);
    return id.get();
  }

  @Override
  public BytesRef stored(int position) {
    inputs[order.inputOf(position)].stored(order.positionInInput(position), stored);
    return stored.get();
  }

  @Override
  public boolean isLarge(int position) {
    return inputs[order.inputOf(position)].segment().isLarge(order.positionInInput(position));
  }

  @Override
  public OptionalLong number(Field field, int position) {
    NumericColumn column = inputs[order.inputOf(position)].numbers(field);
    int there = order.positionInInput(position);
    return column.has(there) ? OptionalLong.of(column.get(there)) : OptionalLong.empty();
  }

  @Override
  public @Nullable BytesRef nextTerm(PostingList postings) {
    postings.clear();
    // A term that only deleted listings had is passed over.
    while (postings.size() == 0 && heads.size() > 0) {
      mergeLeastTerm(postings);
    }
    return postings.size() == 0 ? null : key.get();
  }

  private void mergeLeastTerm(PostingList postings) {
    long start = heads.top().start;
    key.copyBytes(heads.top().key);
    int runCount = 0;
    do {
      Head head = heads.top();
      addRenumbered(head.input, head.terms.postings(), postings);
      runEnds[runCount++] = postings.size();
      if (head.advance()) {
        heads.updateTop();
      } else {
        heads.pop();
      }
    } while (heads.size() > 0 && heads.top().compareTo(start, key) == 0);
    postings.mergeRuns(runEnds, runCount);
  }

  /** Adds an input's live postings. They still ascend, since a merge keeps rank order. */
  private void addRenumbered(int input, Postings from, PostingList to) {
    int next = 0;
    for (int left = from.size(); left > 0; ) {
      int count = from.decodePostings(next, batch);
      next = PostingList.positionOf(batch[count - 1]) + 1;
      // Looking up apart from adding lets the cache misses overlap. A deleted one turns negative.
      for (int i = 0; i < count; i++) {
        int position = order.moved(input, PostingList.positionOf(batch[i]));
        batch[i] = PostingList.posting(position, PostingList.headlineBitOf(batch[i]));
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

    /** The key's first eight bytes, zero-filled, which settle most comparisons. */
    private long start;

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
      int missingBits = Byte.SIZE * Math.max(0, Long.BYTES - key.length());
      start =
          Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(key.bytes(), 0)) & (-1L << missingBits);
      return true;
    }

    int compareTo(long otherStart, BytesRefBuilder otherKey) {
      if (start != otherStart) {
        return Long.compareUnsigned(start, otherStart);
      }
      return Math.min(key.length(), otherKey.length()) <= Long.BYTES
          ? key.length() - otherKey.length()
          : key.get().compareTo(otherKey.get());
    }
  }
}
