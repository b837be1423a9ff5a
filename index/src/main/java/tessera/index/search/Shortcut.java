package tessera.index.search;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.NumericColumn;
import tessera.index.segment.Postings;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Term;
import tessera.index.segment.ValueOrder;

/**
 * A way to list the positions that may pass a sieve, which has a cost before it gives any. Most
 * searches are settled sooner by sifting, so one is taken only when sifting has cost as much.
 */
sealed interface Shortcut {
  /** What finding out its {@link #size} costs, in candidates sifted. */
  long surveyCost();

  /** About how many positions it lists. */
  long size();

  /** What {@link #take} costs, in candidates sifted. */
  long cost();

  Clause take();

  /** The lists of a keyword field's values. */
  final class Lists implements Shortcut {
    private static final int LOOK_UP_COST = 16;
    private static final int PREFETCHED_AT_ONCE = 64;

    private final Condition.Keywords condition;
    private final LiveSegment live;
    private final Batch batch;
    private @Nullable List<Postings> lists;
    private long size;

    Lists(Condition.Keywords condition, LiveSegment live, Batch batch) {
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
      Holders.Builder union = new Holders.Builder(live.segment(), batch);
      lists().forEach(union::add);
      return lists().isEmpty() ? new Clause.Chosen(new int[0]) : union.build();
    }

    private List<Postings> lookUp(List<Term> terms) {
      List<Postings> found = new ArrayList<>();
      Prefetcher prefetcher = new Prefetcher();
      for (int from = 0; from < terms.size(); from += PREFETCHED_AT_ONCE) {
        List<Term> some = terms.subList(from, Math.min(terms.size(), from + PREFETCHED_AT_ONCE));
        prefetcher.eachTerm(List.of(live), some);
        for (Term term : some) {
          Postings postings = live.segment().postings(term);
          if (postings != null) {
            found.add(postings);
            size += postings.size();
          }
        }
      }
      prefetcher.heads(found);
      return found;
    }
  }

  /** The stretches of a field's value order in which the values of some ranges were written. */
  final class Stretches implements Shortcut {
    private static final int BISECTION_COST = 512;

    /** The most positions that are held at once. */
    private static final int MAX_SIZE = 1 << 20;

    private final Condition.Ranges ranges;
    private final NumericColumn column;
    private final ValueOrder order;

    /** The start and the end of each stretch. They ascend and do not overlap. */
    private int[] bounds = {};

    private int size;

    Stretches(Condition.Ranges ranges, NumericColumn column, ValueOrder order) {
      this.ranges = ranges;
      this.column = column;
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
      int[] positions = new int[(int) size()];
      int count = 0;
      for (int i = 0; i < bounds.length; i += 2) {
        order.read(bounds[i], positions, count, bounds[i + 1] - bounds[i]);
        count += bounds[i + 1] - bounds[i];
      }
      int highest = 0;
      for (int position : positions) {
        highest |= position;
      }
      new LSBRadixSorter()
          .sort(Integer.SIZE - Integer.numberOfLeadingZeros(highest), positions, count);
      return new Clause.Chosen(positions);
    }

    private void survey() {
      bounds = new int[2 * ranges.valueCount()];
      int reached = 0;
      for (int i = 0; i < ranges.valueCount(); i++) {
        int start = Math.max(reached, order.start(column.writtenFrom(ranges.mins()[i])));
        reached = Math.max(start, order.end(column.writtenUpTo(ranges.maxes()[i])));
        bounds[2 * i] = start;
        bounds[2 * i + 1] = reached;
        size += reached - start;
      }
    }
  }
}
