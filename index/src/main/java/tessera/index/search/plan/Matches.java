package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * One segment's matches. It remembers the first ones that it finds, so the count, the page and the
 * facets can each make a plain pass of their own and the lists are still intersected only once.
 */
public final class Matches implements KnownDocs {
  /** The most that a {@link Sweep} may be asked to find. */
  public static final int MAX_SWEPT = 12_288;

  /** Enough for any shopper's count. Later matches are found again by each pass that needs them. */
  private static final int MAX_REMEMBERED = MAX_SWEPT + 2 * DocBatch.CAPACITY;

  private static final int[] NONE = {};

  public final Plan plan;

  private final SearchContext context;

  /** Every match before the frontier, ascending. */
  private int[] remembered = NONE;

  private int rememberedCount;
  private int frontier;

  public Matches(Plan plan, SearchContext context) {
    this.plan = plan;
    this.context = context;
    frontier = plan.start();
  }

  @Override
  public LiveSegment live() {
    return plan.live();
  }

  public Segment segment() {
    return plan.segment();
  }

  /** Whether all the matches are remembered, so that reading them costs next to nothing. */
  public boolean isComplete() {
    return frontier >= plan.end();
  }

  public boolean isKnownEmpty() {
    return isComplete() && rememberedCount == 0;
  }

  /** Every match before this doc is known. */
  public int frontier() {
    return frontier;
  }

  /** How many matches have been found and kept so far. */
  @Override
  public int knownCount() {
    return rememberedCount;
  }

  @Override
  public int known(int index) {
    return remembered[index];
  }

  @Override
  public int knownBefore(int doc, int least, int most) {
    return DocBatch.lowerBound(remembered, least, most, doc);
  }

  /** As {@link Plan#read}, for a range within the plan's. */
  public int read(int from, int to, int want, DocBatch batch) {
    context.check();
    if (from < frontier) {
      return batch.copy(remembered, rememberedCount, from, Math.min(to, frontier), want);
    }
    int next = plan.read(from, to, want, batch);
    if (from == frontier && rememberedCount + batch.count <= MAX_REMEMBERED) {
      remember(batch.docs, batch.count, next);
    }
    return next;
  }

  /** As {@link #read}, for the matches that pass a filter. It remembers no new ones. */
  public int read(int from, int to, int want, DocFilter also, DocBatch batch) {
    if (from >= frontier) {
      context.check();
      return plan.read(from, to, want, also, batch);
    }
    int next = read(from, to, want, batch);
    batch.count = also.keep(batch.docs, batch.count);
    return next;
  }

  /** The number of matches, or any number past the budget if there are more than that. */
  public long count(long budget, DocBatch batch) {
    if (isComplete()) {
      return rememberedCount;
    }
    if (plan.matchesAllLive()) {
      return plan.live().liveCount();
    }
    RangeFilter range = rangeForHistogram(budget);
    long counted = range == null ? -1 : ValueHistogram.count(plan.live(), range, batch, context);
    if (counted >= 0) {
      return counted;
    }
    long count = rememberedCount;
    if (plan.filters().isEmpty() && plan.lead() instanceof Bitmaps bitmaps) {
      return count + bitmaps.count(frontier, plan.end(), budget - count, batch, context);
    }
    int want = Math.clamp(budget - count, 0, DocBatch.CAPACITY / 2) + DocBatch.FIRST_WANT;
    for (int next = frontier; next < plan.end() && count <= budget; ) {
      next = read(next, plan.end(), want, batch);
      count += batch.count;
      // Ask for as many candidates as should bring the missing matches, at the rate just seen.
      long missing = Math.min(budget - count, DocBatch.CAPACITY);
      want = Math.clamp(missing * want / (batch.count + 1), DocBatch.FIRST_WANT, DocBatch.CAPACITY);
    }
    return count;
  }

  /** Whether {@link #count} need not list the largest part's matches. */
  public static boolean countWithoutListing(List<Matches> parts, long budget) {
    if (parts.isEmpty()) {
      return false;
    }
    Plan largest = parts.getFirst().plan;
    return largest.filters().isEmpty()
        ? largest.lead() instanceof Bitmaps bitmaps && bitmaps.lists().size() < 2
        : parts.getFirst().rangeForHistogram(budget) != null;
  }

  /** A count that stops at a shopper's budget is quicker without a histogram. */
  private @Nullable RangeFilter rangeForHistogram(long budget) {
    return budget > MAX_SWEPT && segment().size() >= ValueHistogram.MIN_SEGMENT_SIZE
        ? plan.soleRange()
        : null;
  }

  /** Those from a doc on. */
  public Matches from(int start) {
    return start <= plan.start() ? this : subset(start, false, List.of(), 1);
  }

  /** Those from a doc on that have every word in their headline; null if there can be none. */
  public @Nullable Matches inHeadline(int start) {
    return plan.mayHaveHeadline()
        ? subset(start, true, plan.headlineFilters(), plan.headlineShare())
        : null;
  }

  /**
   * Those from a doc on that {@link #inHeadline} leaves out.
   *
   * @param upper all that it gave, if they are known
   */
  public Matches outsideHeadline(int start, @Nullable Matches upper, DocBatch batch) {
    DocFilter inHeadline;
    if (upper != null && upper.isComplete() && upper.plan.start() == plan.start()) {
      if (upper.rememberedCount == 0) {
        return from(start);
      }
      inHeadline = new Clause.Chosen(Arrays.copyOf(upper.remembered, upper.rememberedCount));
    } else if (plan.mayHaveHeadline()) {
      List<DocFilter> tests = plan.headlineFilters();
      inHeadline = (docs, count) -> DocFilter.keepAll(tests, docs, count);
    } else {
      return from(start);
    }
    DocFilter others = (docs, count) -> batch.keepRejected(inHeadline, docs, count);
    return subset(start, false, List.of(others), 1);
  }

  /** Fills the batch from the frontier on. See {@link Plan#readCandidates}. */
  int readCandidates(int to, int want, int early, DocBatch batch) {
    context.check();
    return plan.readCandidates(frontier, to, want, early, batch);
  }

  /** Takes all the matches from the frontier up to the next one. */
  void remember(int[] docs, int count, int next) {
    if (count > 0) {
      if (rememberedCount + count > remembered.length) {
        // Most parts are read once, and the others again and again.
        int room = Math.min(2 * remembered.length, MAX_REMEMBERED);
        remembered = Arrays.copyOf(remembered, Math.max(room, rememberedCount + count));
      }
      System.arraycopy(docs, 0, remembered, rememberedCount, count);
      rememberedCount += count;
    }
    frontier = next;
  }

  private Matches subset(int start, boolean inHeadline, List<DocFilter> filters, double share) {
    return new Matches(plan.of(start, new AsLead(inHeadline), filters, share), context);
  }

  /** These matches as the lead of another plan. */
  private final class AsLead implements Clause {
    /** Whether it may pass over those that lack a word in their headline. */
    private final boolean inHeadline;

    private @Nullable Plan beyond;

    AsLead(boolean inHeadline) {
      this.inHeadline = inHeadline;
    }

    /** A guess, unless all are known. */
    @Override
    public int size() {
      if (frontier == plan.start()) {
        return plan.lead().size();
      }
      int span = plan.end() - plan.start();
      return isComplete()
          ? rememberedCount
          : (int) Math.min(span, (rememberedCount + 1L) * span / (frontier - plan.start()));
    }

    @Override
    public int read(int from, int to, int want, DocBatch batch) {
      if (from < frontier) {
        return batch.copy(remembered, rememberedCount, from, Math.min(to, frontier), want);
      }
      if (beyond == null) {
        beyond = inHeadline ? plan.towardsHeadline() : plan;
      }
      return beyond.read(from, to, want, batch);
    }

    @Override
    public int keep(int[] docs, int count) {
      return plan.keepMatches(docs, count, DocFilter.ALL);
    }
  }
}
