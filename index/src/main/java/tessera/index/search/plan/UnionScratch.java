package tessera.index.search.plan;

import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.DocMarks;
import tessera.index.postings.Postings;

/** Room for the work of lenient searches, beside the {@link DocBatch} that they are working on. */
public final class UnionScratch {
  /** Room for a {@link Conjunction}, which may lie within another. */
  static final class Frame {
    final int[] docs = new int[DocBatch.CAPACITY];

    /** Twice each doc's index in the outer marks, and one more while it is in the headline. */
    final int[] places = new int[DocBatch.CAPACITY];

    final DocMarks marks = new DocMarks(DocBatch.CAPACITY);
    final long[] first = new long[Sieve.MAX_WORDS];
    final long[] second = new long[Sieve.MAX_WORDS];
    private @Nullable Frame inner;

    Frame inner() {
      if (inner == null) {
        inner = new Frame();
      }
      return inner;
    }
  }

  // For one step of a Sieve.
  final long[][] planes = new long[Sieve.MAX_PLANES][Sieve.MAX_WORDS];
  final long[] top = new long[Sieve.MAX_WORDS];
  final IntsRefBuilder members = new IntsRefBuilder();
  final IntsRefBuilder passing = new IntsRefBuilder();
  final int[] decoded = new int[DocBatch.CAPACITY];

  // For one test of some docs, which runs no other filter.
  public final DocMarks marks = new DocMarks(DocBatch.CAPACITY);
  public final int[] grades = new int[DocBatch.CAPACITY];
  public final int[] regraded = new int[DocBatch.CAPACITY + 1];
  final Frame frame = new Frame();
  private final int[] sorted = new int[DocBatch.CAPACITY];

  /** A number for each doc of a batch. */
  public final int[] scores = new int[DocBatch.CAPACITY];

  private final int[] passed = new int[DocBatch.CAPACITY + 1];
  private final int[] appended = new int[4 * DocBatch.CAPACITY];
  private final IntsRefBuilder pool = new IntsRefBuilder();
  private @Nullable Frame settling;
  private int draws;

  /** As {@link DocFilter#keep}, for a test that takes a batch of ascending docs. */
  public int keepInOrder(int[] docs, int count, DocFilter test) {
    int falls = DocBatch.CAPACITY - count;
    for (int i = 1; i < count; i++) {
      falls |= docs[i] - docs[i - 1] - 1;
    }
    if (falls >= 0) {
      return count == 0 ? 0 : test.keep(docs, count);
    }
    int kept = 0;
    for (int from = 0; from < count; from += sorted.length) {
      int length = Math.min(sorted.length, count - from);
      System.arraycopy(docs, from, sorted, 0, length);
      int members = test.keep(sorted, Shortcut.Values.sortDistinct(sorted, length));
      for (int i = from; i < from + length && members > 0; i++) {
        int at = DocBatch.lowerBound(sorted, 0, members, docs[i]);
        docs[kept] = docs[i];
        kept += at < members && sorted[at] == docs[i] ? 1 : 0;
      }
    }
    return kept;
  }

  /** A frame that no test of some docs has in use. */
  Frame settling() {
    settling = settling == null ? new Frame() : settling;
    return settling;
  }

  /** The docs that pass, and then -1, until the next call. */
  int[] passing(DocFilter filter, int[] batch, int count) {
    System.arraycopy(batch, 0, passed, 0, count);
    passed[count == 0 ? 0 : filter.keep(passed, count)] = -1;
    return passed;
  }

  /** A buffer that the next call empties again. */
  public IntsRefBuilder emptyPool() {
    pool.clear();
    return pool;
  }

  /** Appends the postings of a list that has no more than a batch of them. */
  public void append(Postings list, IntsRefBuilder to) {
    int count = list.decodePostings(0, appended);
    to.grow(to.length() + count);
    System.arraycopy(appended, 0, to.ints(), to.length(), count);
    to.setLength(to.length() + count);
  }

  /** The next of a sequence that is spread evenly from 0 to 1, and repeats in a simulation. */
  public double draw() {
    return Integer.toUnsignedLong(++draws * 0x9E3779B9) * 0x1p-32;
  }
}
