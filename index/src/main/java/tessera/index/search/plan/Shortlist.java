package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Loads;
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
final class Shortlist {
  private static final int FIRST_TERMS = 2;

  /** Most segments are ruled out before a long query's later terms are asked for. */
  private static final int LATER_TERMS = 8;

  /** A list this short is intersected at once, whatever that is likely to leave. */
  private static final int SHORT_LIST = 16;

  /** A longer one is if chance would leave no more docs than this. */
  private static final int FEW_IN_COMMON = 6;

  private final List<Term> terms;
  private final TermFrequencies frequencies;
  private final DocBatch batch;
  private final Runnable checkpoint;
  private final LiveSegment largest;

  /** Indexes into the terms, rarest first. */
  private final int[] order;

  // For each segment that is still in the running. Its lists are in the order of the terms.
  private final LiveSegment[] segments;
  private final Postings[][] lists;
  private final @Nullable Pair[] pairs;
  private int count;

  private Shortlist(IndexView view, List<Term> terms, DocBatch batch, Runnable checkpoint) {
    this.terms = terms;
    this.batch = batch;
    this.checkpoint = checkpoint;
    frequencies = TermFrequencies.of(view);
    order = rarestFirst();
    count = view.segments().size();
    segments = view.segments().toArray(new LiveSegment[count]);
    largest = segments[0];
    lists = new Postings[count][];
    pairs = new Pair[count];
  }

  /** In the view's order. Of the terms, the first so many are words. */
  static List<RequiredLists> of(
      IndexView view, List<Term> terms, int wordCount, DocBatch batch, Runnable checkpoint) {
    return view.segments().isEmpty()
        ? List.of()
        : new Shortlist(view, terms, batch, checkpoint).find(wordCount);
  }

  private List<RequiredLists> find(int wordCount) {
    lookUp(0, Math.min(FIRST_TERMS, order.length));
    if (order.length >= FIRST_TERMS) {
      intersectPairs();
    }
    for (int from = FIRST_TERMS; from < order.length && count > 0; from += LATER_TERMS) {
      lookUp(from, Math.min(from + LATER_TERMS, order.length));
    }
    List<RequiredLists> found = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      found.add(RequiredLists.of(segments[i], lists[i], wordCount, pairs[i]));
    }
    return found;
  }

  /** Takes a range of the order, and drops the segments that lack one of those terms. */
  @SuppressWarnings("ReferenceEquality") // It is one of the same view's.
  private void lookUp(int from, int to) {
    checkpoint.run();
    Term[] some = new Term[to - from];
    for (int term = from; term < to; term++) {
      some[term - from] = terms.get(order[term]);
    }
    TermFinder finder =
        TermFinder.ofAll(Arrays.asList(segments).subList(0, count), Arrays.asList(some));
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (open(i, from, to, finder)) {
        keep(i, kept++);
      }
    }
    count = kept;
    for (int term = from; term < to && count > 0 && segments[0] == largest; term++) {
      frequencies.note(some[term - from], lists[0][order[term]].size(), largest.segment().size());
    }
  }

  private boolean open(int segment, int from, int to, TermFinder finder) {
    if (from == 0 && (to == 0 || finder.mayHave(segment, 0))) {
      lists[segment] = new Postings[order.length];
    }
    for (int term = from; term < to; term++) {
      Postings list = finder.postings(segment, term - from);
      if (list == null) {
        return false;
      }
      lists[segment][order[term]] = list;
    }
    return true;
  }

  private void intersectPairs() {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      if (isWorthIntersecting(i)) {
        sum += shorter(i).loadFor(shorter(i).size()) + longer(i).loadFor(shorter(i).size());
      }
    }
    Loads.keep(sum);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (!isWorthIntersecting(i) || intersect(i)) {
        keep(i, kept++);
      }
    }
    count = kept;
  }

  /** Other pairs are read only as far as the search needs. */
  private boolean isWorthIntersecting(int segment) {
    long size = shorter(segment).size();
    return size <= SHORT_LIST
        || (size <= DocBatch.CAPACITY
            && size * longer(segment).size()
                <= (long) FEW_IN_COMMON * segments[segment].segment().size());
  }

  private boolean intersect(int segment) {
    Postings shorter = shorter(segment);
    Postings longer = longer(segment);
    int size = segments[segment].segment().size();
    int found = longer.keep(batch.docs, shorter.decode(0, size, batch.docs, DocBatch.CAPACITY));
    if (found > 0) {
      pairs[segment] = new Pair(shorter, longer, Arrays.copyOf(batch.docs, found));
    }
    return found > 0;
  }

  private Postings shorter(int segment) {
    Postings[] own = lists[segment];
    return own[order[own[order[0]].size() <= own[order[1]].size() ? 0 : 1]];
  }

  private Postings longer(int segment) {
    Postings[] own = lists[segment];
    return own[order[own[order[0]].size() <= own[order[1]].size() ? 1 : 0]];
  }

  private void keep(int segment, int at) {
    segments[at] = segments[segment];
    lists[at] = lists[segment];
    pairs[at] = pairs[segment];
  }

  private int[] rarestFirst() {
    int[] keys = new int[terms.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = keys.length > FIRST_TERMS ? (frequencies.level(terms.get(i)) << Short.SIZE) | i : i;
    }
    Arrays.sort(keys);
    for (int i = 0; i < keys.length; i++) {
      keys[i] = (char) keys[i];
    }
    return keys;
  }
}
