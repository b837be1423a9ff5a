package tessera.index.search.plan;

import org.apache.lucene.util.ArrayUtil;
import tessera.index.segment.Segment;

/**
 * One segment's matches. It remembers the first ones that it finds, so the count, the page and the
 * facets can each make a plain pass of their own and the lists are still intersected only once.
 */
public final class Matches {
  /** Enough for any shopper's count. Later matches are found again by each pass that needs them. */
  private static final int MAX_REMEMBERED = 16_384;

  private static final int[] NONE = {};

  public final Plan plan;
  private final Runnable checkpoint;

  /** Every match before the frontier, ascending. */
  private int[] remembered = NONE;

  private int rememberedCount;
  private int frontier;

  public Matches(Plan plan, Runnable checkpoint) {
    this.plan = plan;
    this.checkpoint = checkpoint;
    frontier = plan.start();
  }

  public Segment segment() {
    return plan.segment();
  }

  /** Whether all the matches are remembered, so that reading them costs next to nothing. */
  public boolean isComplete() {
    return frontier == plan.end();
  }

  public boolean isKnownEmpty() {
    return isComplete() && rememberedCount == 0;
  }

  /** As {@link Plan#read}, for a range within the plan's. */
  public int read(int from, int to, int want, DocBatch batch) {
    checkpoint.run();
    if (from < frontier) {
      return batch.copy(remembered, rememberedCount, from, Math.min(to, frontier), want);
    }
    int next = plan.read(from, to, want, batch);
    if (from == frontier && rememberedCount + batch.count <= MAX_REMEMBERED) {
      remembered = ArrayUtil.grow(remembered, rememberedCount + batch.count);
      System.arraycopy(batch.docs, 0, remembered, rememberedCount, batch.count);
      rememberedCount += batch.count;
      frontier = next;
    }
    return next;
  }

  /** As {@link #read}, for the matches that pass a filter. It remembers no new ones. */
  public int read(int from, int to, int want, DocFilter also, DocBatch batch) {
    if (from >= frontier) {
      checkpoint.run();
      return plan.read(from, to, want, also, batch);
    }
    int next = read(from, to, want, batch);
    batch.count = also.keep(batch.docs, batch.count);
    return next;
  }

  /** As {@link #read}, for the matches that have every word in their headline. */
  public int readHeadline(int from, int to, int want, DocBatch batch) {
    if (!plan.mayHaveHeadline()) {
      batch.count = 0;
      return to;
    }
    Plan narrowed = from < frontier ? null : plan.inHeadline();
    if (narrowed != null) {
      checkpoint.run();
      return narrowed.read(from, to, want, batch);
    }
    int next = read(from, to, want, batch);
    batch.count = plan.keepHeadline(batch.docs, batch.count);
    return next;
  }

  /** As {@link #read}, for the matches that {@link #readHeadline} leaves out. */
  public int readOthers(int from, int to, int want, DocBatch batch) {
    int next = read(from, to, want, batch);
    batch.count = batch.keepRejected(plan::keepHeadline, batch.docs, batch.count);
    return next;
  }

  /** How many matches have been found and kept so far. */
  public int knownCount() {
    return rememberedCount;
  }

  /** The share of the segment's docs in which every match is known. */
  public double knownShare() {
    return (double) frontier / segment().size();
  }

  /** Finds the matches in a leading share of the docs, until it knows more than so many. */
  public void survey(double share, int enough, DocBatch batch) {
    int to = (int) Math.min(plan.end(), Math.ceil(share * segment().size()));
    for (int next = frontier; next < to && rememberedCount <= enough && next == frontier; ) {
      next = read(next, to, DocBatch.CAPACITY / 2, batch);
    }
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget, DocBatch batch) {
    if (plan.matchesAllLive()) {
      return plan.live().liveCount();
    }
    long count = 0;
    int want = (int) Math.min(budget, DocBatch.CAPACITY / 2) + DocBatch.FIRST_WANT;
    for (int next = plan.start(); next < plan.end() && count <= budget; ) {
      next = read(next, plan.end(), want, batch);
      count += batch.count;
      // Ask for as many candidates as should bring the missing matches, at the rate just seen.
      long missing = Math.min(budget - count, DocBatch.CAPACITY);
      want = Math.clamp(missing * want / (batch.count + 1), DocBatch.FIRST_WANT, DocBatch.CAPACITY);
    }
    return count;
  }
}
