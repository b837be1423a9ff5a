package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.postings.Postings;
import tessera.index.search.plan.RequiredLists.Pair;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * Finds the segments that may have a doc with all of some terms, and their lists.
 *
 * <p>In most segments the two rarest terms have no doc in common. So those two are looked up and
 * intersected first, in all segments at once, and only the segments that are left are asked for the
 * other terms or given a plan.
 */
final class SegmentShortlist {
  private static final int FIRST_TERMS = 2;

  /** Most segments are ruled out before a long query's later terms are asked for. */
  private static final int LATER_TERMS = 8;

  /** A list this short is intersected at once, whatever that is likely to leave. */
  private static final int SHORT_LIST = 16;

  /** A longer one is if chance would leave no more docs than this. */
  private static final int FEW_IN_COMMON = 6;

  private final List<LiveSegment> segments;
  private final TermFinder finder;
  private final DocBatch batch;

  /** Indexes of the terms, rarest first. */
  private final int[] order;

  /** For each segment that is still in the running, the lists of the first two of those. */
  private final @Nullable Postings[] firstLists;

  private final @Nullable Pair[] pairs;

  private SegmentShortlist(IndexView view, List<Term> terms, DocBatch batch) {
    this.batch = batch;
    segments = view.segments();
    finder = TermFinder.of(view, terms);
    order = rarestFirst(terms.size());
    firstLists = new Postings[FIRST_TERMS * segments.size()];
    pairs = new Pair[segments.size()];
  }

  /** In the view's order. Of the terms, the first so many are words. */
  static List<RequiredLists> of(
      IndexView view, List<Term> terms, int wordCount, DocBatch batch, SearchContext context) {
    return new SegmentShortlist(view, terms, batch).find(wordCount, context);
  }

  private List<RequiredLists> find(int wordCount, SearchContext context) {
    context.check();
    finder.findAll(order, 0, Math.min(FIRST_TERMS, order.length));
    if (order.length >= FIRST_TERMS) {
      openPairs();
      intersectPairs();
    }
    for (int from = FIRST_TERMS; from < order.length; from += LATER_TERMS) {
      context.check();
      finder.findAll(order, from, Math.min(from + LATER_TERMS, order.length));
    }
    List<RequiredLists> found = new ArrayList<>();
    for (int segment = 0; segment < pairs.length; segment++) {
      if (!finder.lacksAny(segment)) {
        found.add(
            RequiredLists.of(segments.get(segment), lists(segment), wordCount, pairs[segment]));
      }
    }
    return found;
  }

  /** In the order of the terms. */
  private Postings[] lists(int segment) {
    Postings[] lists = new Postings[order.length];
    for (int i = 0; i < order.length; i++) {
      Postings opened = i < FIRST_TERMS ? firstLists[FIRST_TERMS * segment + i] : null;
      lists[order[i]] = opened != null ? opened : open(segment, i);
    }
    return lists;
  }

  private void openPairs() {
    for (int segment = 0; segment < pairs.length; segment++) {
      if (!finder.lacksAny(segment)) {
        Postings first = open(segment, 0);
        Postings second = open(segment, 1);
        firstLists[FIRST_TERMS * segment] = first;
        firstLists[FIRST_TERMS * segment + 1] = second;
        Pair pair =
            first.size() <= second.size() ? new Pair(first, second) : new Pair(second, first);
        pairs[segment] = isWorthIntersecting(pair, segmentSize(segment)) ? pair : null;
      }
    }
  }

  /** Other pairs are read only as far as the search needs. */
  private static boolean isWorthIntersecting(Pair pair, int segmentSize) {
    long size = pair.shorter.size();
    return size <= SHORT_LIST
        || (size <= DocBatch.CAPACITY
            && size * pair.longer.size() <= (long) FEW_IN_COMMON * segmentSize);
  }

  private void intersectPairs() {
    int sum = 0;
    for (Pair pair : pairs) {
      if (pair != null) {
        sum += pair.shorter.loadFor(pair.shorter.size()) + pair.longer.loadFor(pair.shorter.size());
      }
    }
    PrefetchBatch.keep(sum);
    for (int segment = 0; segment < pairs.length; segment++) {
      Pair pair = pairs[segment];
      if (pair != null) {
        int count = pair.shorter.decode(0, segmentSize(segment), batch.docs, DocBatch.CAPACITY);
        count = pair.longer.keep(batch.docs, count);
        if (count == 0) {
          finder.ruleOut(segment);
        } else {
          pair.docs = Arrays.copyOf(batch.docs, count);
        }
      }
    }
  }

  private Postings open(int segment, int place) {
    return Objects.requireNonNull(finder.postings(segment, order[place]));
  }

  private int segmentSize(int segment) {
    return segments.get(segment).segment().size();
  }

  private int[] rarestFirst(int termCount) {
    long[] keys = new long[termCount];
    for (int term = 0; term < termCount; term++) {
      // Floats that are not negative sort as their bits do.
      long share = termCount > FIRST_TERMS ? Float.floatToIntBits(finder.likelyShare(term)) : 0;
      keys[term] = (share << Integer.SIZE) | term;
    }
    Arrays.sort(keys);
    int[] indexes = new int[termCount];
    for (int i = 0; i < termCount; i++) {
      indexes[i] = (int) keys[i];
    }
    return indexes;
  }
}
