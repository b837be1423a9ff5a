package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.ValueIndex;
import tessera.index.columns.ValueWalk;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.TermFinder;
import tessera.index.terms.Term;

/**
 * A way to list the docs that may pass a filter, which has a cost before it gives any. Most
 * searches are settled sooner by sifting, so one is taken only when sifting has cost as much.
 */
sealed interface Shortcut permits ConditionCover, Shortcut.Lists, Shortcut.Values {
  /** What finding out its {@link #size} costs, in candidates sifted. */
  long surveyCost();

  /** About how many docs it lists. */
  long size();

  /** What {@link #take} costs, in candidates sifted. */
  long cost();

  Clause take();

  /** The lists of a keyword field's values. */
  final class Lists implements Shortcut {
    private static final int LOOK_UP_COST = 16;
    private static final int FOUND_TOGETHER = 64;

    private final Condition.Keywords condition;
    private final LiveSegment live;
    private final DocBatch batch;
    private @Nullable List<Postings> lists;
    private long size;

    Lists(Condition.Keywords condition, LiveSegment live, DocBatch batch) {
      this.condition = condition;
      this.live = live;
      this.batch = batch;
    }

    /** Those of the values that the segment has. */
    List<Postings> lists() {
      if (lists == null) {
        lists = lookUp(condition.terms());
      }
      return lists;
    }

    int valueCount() {
      return condition.valueCount();
    }

    @Override
    public long surveyCost() {
      return (long) LOOK_UP_COST * valueCount();
    }

    @Override
    public long size() {
      return lists().isEmpty() ? 0 : size;
    }

    @Override
    public long cost() {
      return 0;
    }

    @Override
    public Clause take() {
      UnionPostings union = new UnionPostings(live.segment().size(), batch);
      lists().forEach(union::add);
      return lists().isEmpty() ? new Clause.Chosen(new int[0]) : union;
    }

    private List<Postings> lookUp(List<Term> terms) {
      List<Postings> found = new ArrayList<>();
      for (int from = 0; from < terms.size(); from += FOUND_TOGETHER) {
        List<Term> some = terms.subList(from, Math.min(terms.size(), from + FOUND_TOGETHER));
        TermFinder finder = TermFinder.ofEach(List.of(live), some);
        for (int term = 0; term < some.size(); term++) {
          Postings postings = finder.postings(0, term);
          if (postings != null) {
            found.add(postings);
            size += postings.size();
          }
        }
      }
      Prefetcher.heads(found);
      return found;
    }
  }

  /** The docs that a field's {@link ValueIndex} lists under some ranges. */
  final class Values implements Shortcut {
    private static final int BISECTION_COST = 512;

    /** The most docs that are held at once. */
    static final int MAX_SIZE = 1 << 20;

    /** Each search that asks files the patches of so many docs, if the index lacks any. */
    private static final int CATCH_UP_COST = 32_768;

    private final Condition.Ranges ranges;
    private final ValueIndex index;
    private final DocBatch batch;
    private long size = -1;

    Values(Condition.Ranges ranges, ValueIndex index, DocBatch batch) {
      this.ranges = ranges;
      this.index = index;
      this.batch = batch;
    }

    @Override
    public long surveyCost() {
      return 2L * BISECTION_COST * ranges.valueCount();
    }

    @Override
    public long size() {
      if (size < 0) {
        size = index.catchUp(CATCH_UP_COST, () -> {}) ? count() : Integer.MAX_VALUE;
      }
      return size;
    }

    @Override
    public long cost() {
      return size() > MAX_SIZE ? Long.MAX_VALUE : size;
    }

    @Override
    public Clause.Chosen take() {
      return new Clause.Chosen(list(index, ranges.mins(), ranges.maxes(), batch));
    }

    /** The candidates for some ranges, ascending. */
    static int[] list(ValueIndex index, long[] mins, long[] maxes, DocBatch batch) {
      int[] docs = {};
      int count = 0;
      for (int i = 0; i < mins.length; i++) {
        long max = maxes[i];
        for (ValueWalk walk = index.walk(mins[i], false);
            !walk.isDone() && walk.reachedKey() <= max; ) {
          int read = walk.read(max, DocBatch.CAPACITY - ValueWalk.SLACK, batch.docs);
          docs = ArrayUtil.grow(docs, count + read);
          System.arraycopy(batch.docs, 0, docs, count, read);
          count += read;
        }
      }
      return Arrays.copyOf(docs, sortDistinct(docs, count));
    }

    private long count() {
      long count = 0;
      for (int i = 0; i < ranges.valueCount(); i++) {
        count += index.count(ranges.mins()[i], ranges.maxes()[i]);
      }
      return count;
    }

    private static final int MIN_SORTED_BY_RADIX = 200;

    /** Returns how many are left. */
    static int sortDistinct(int[] docs, int count) {
      int highest = count == 0 ? 0 : docs[0];
      int falls = 0;
      for (int i = 1; i < count; i++) {
        highest |= docs[i];
        falls |= docs[i] - docs[i - 1] - 1;
      }
      if (falls >= 0) {
        return count;
      }
      if (count < MIN_SORTED_BY_RADIX) {
        Arrays.sort(docs, 0, count);
      } else {
        new LSBRadixSorter()
            .sort(Integer.SIZE - Integer.numberOfLeadingZeros(highest), docs, count);
      }
      int kept = 0;
      for (int i = 0; i < count; i++) {
        docs[kept] = docs[i];
        kept += kept > 0 && docs[kept - 1] == docs[i] ? 0 : 1;
      }
      return kept;
    }
  }
}
