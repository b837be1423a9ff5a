package tessera.index.search.plan;

import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;

/** Room for the work of lenient searches, beside the {@link DocBatch} that they are working on. */
public final class UnionScratch {
  /** The most docs that a union can test at once. */
  static final int CAPACITY = 4 * DocBatch.CAPACITY;

  /** The longs in each of {@link #bitmaps}. */
  public static final int BITMAP_LONGS = 1 << 10;

  private static final int MAX_KEPT_BITMAPS = 36;

  // For one step of a UnionPostings, which runs no filter and finds no list while it uses them.
  final int[] docs = new int[CAPACITY];
  final DocBloomFilter candidates = new DocBloomFilter();
  final DocSet found = new DocSet();

  private @Nullable DocWindow window;

  /** A number for each doc of a batch. */
  public final int[] scores = new int[DocBatch.CAPACITY];

  private final int[] passed = new int[DocBatch.CAPACITY + 1];
  private final int[] appended = new int[CAPACITY];
  private final IntsRefBuilder pool = new IntsRefBuilder();
  private long[][] bitmaps = {};
  private int draws;

  /** Adds to the score of each doc that passes. */
  public void score(DocFilter filter, int[] batch, int count, int points) {
    var _ = passing(filter, batch, count);
    for (int i = 0, next = 0; i < count; i++) {
      int passes = batch[i] == passed[next] ? 1 : 0;
      scores[i] += passes * points;
      next += passes;
    }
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

  /** At least so many bitmaps, with whatever their last user left in them. */
  public long[][] bitmaps(int count) {
    if (bitmaps.length >= count) {
      return bitmaps;
    }
    long[][] more = new long[count][BITMAP_LONGS];
    bitmaps = count <= MAX_KEPT_BITMAPS ? more : bitmaps;
    return more;
  }

  /** The next of a sequence that is spread evenly from 0 to 1, and repeats in a simulation. */
  public double draw() {
    return Integer.toUnsignedLong(++draws * 0x9E3779B9) * 0x1p-32;
  }

  /** Takes the window. A read within this one, or after one that has failed, gets a new one. */
  DocWindow takeWindow() {
    DocWindow taken = window == null ? new DocWindow() : window;
    window = null;
    return taken;
  }

  void giveBack(DocWindow empty) {
    window = empty;
  }
}
