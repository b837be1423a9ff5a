package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.ValueOrder;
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
sealed interface Shortcut {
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

  /** The stretches of a field's value order in which the values of some ranges lie. */
  final class Stretches implements Shortcut {
    private static final int BISECTION_COST = 512;

    /** The most docs that are held at once. */
    private static final int MAX_SIZE = 1 << 20;

    private final Condition.Ranges ranges;
    private final ValueOrder order;

    /** The start and the end of each stretch. They ascend and do not overlap. */
    private int[] bounds = {};

    private long size;

    Stretches(Condition.Ranges ranges, ValueOrder order) {
      this.ranges = ranges;

      this.order = order;
    }

    @Override
    public long surveyCost() {
      return 2L * BISECTION_COST * ranges.valueCount();
    }

    @Override
    public long size() {
      if (bounds.length == 0) {
        survey();
      }
      return size;
    }

    @Override
    public long cost() {
      return size() > MAX_SIZE ? Long.MAX_VALUE : size;
    }

    @Override
    public Clause take() {
      int[] docs = new int[(int) size()];
      int count = 0;
      for (int i = 0; i < bounds.length; i += 2) {
        order.read(bounds[i], docs, count, bounds[i + 1] - bounds[i]);
        count += bounds[i + 1] - bounds[i];
      }
      int highest = 0;
      for (int doc : docs) {
        highest |= doc;
      }
      new LSBRadixSorter().sort(Integer.SIZE - Integer.numberOfLeadingZeros(highest), docs, count);
      return new Clause.Chosen(docs);
    }

    private void survey() {
      bounds = stretches();
      size = sizeOf(bounds);
    }

    private int[] stretches() {
      int[] ends = new int[2 * ranges.valueCount()];
      int reached = 0;
      for (int i = 0; i < ranges.valueCount(); i++) {
        int start = Math.max(reached, order.start(ranges.mins()[i]));
        reached = Math.max(start, order.end(ranges.maxes()[i]));
        ends[2 * i] = start;
        ends[2 * i + 1] = reached;
      }
      return ends;
    }

    private static long sizeOf(int[] ends) {
      long sum = 0;
      for (int i = 0; i < ends.length; i += 2) {
        sum += ends[i + 1] - ends[i];
      }
      return sum;
    }
  }
}
