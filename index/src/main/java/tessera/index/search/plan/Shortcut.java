package tessera.index.search.plan;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.LSBRadixSorter;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueOrder;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchIndex;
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
      UnionPostings.Builder union = new UnionPostings.Builder(live.segment(), batch);
      lists().forEach(union::add);
      return lists().isEmpty() ? new Clause.Chosen(new int[0]) : union.build();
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

  /**
   * The stretches of a field's value order in which the values of some ranges were written. They
   * are widened by as far as a patch may have moved a value, unless the patches are listed beside
   * them.
   */
  final class Stretches implements Shortcut {
    private static final int BISECTION_COST = 512;

    /** The most docs that are held at once. */
    private static final int MAX_SIZE = 1 << 20;

    /** The patches are looked up only where widening multiplies the docs by more than this. */
    private static final int MAX_WIDENING = 4;

    private final Condition.Ranges ranges;
    private final LiveSegment live;
    private final NumericColumn column;
    private final ValueOrder order;

    /** The start and the end of each stretch. They ascend and do not overlap. */
    private int[] bounds = {};

    private List<MemorySegment> patched = List.of();
    private long size;

    Stretches(Condition.Ranges ranges, LiveSegment live, NumericColumn column, ValueOrder order) {
      this.live = live;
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
      int[] docs = new int[(int) size()];
      int count = 0;
      for (int i = 0; i < bounds.length; i += 2) {
        order.read(bounds[i], docs, count, bounds[i + 1] - bounds[i]);
        count += bounds[i + 1] - bounds[i];
      }
      for (MemorySegment block : patched) {
        MemorySegment.copy(block, JAVA_INT, 0, docs, count, length(block));
        count += length(block);
      }
      int highest = 0;
      for (int doc : docs) {
        highest |= doc;
      }
      new LSBRadixSorter().sort(Integer.SIZE - Integer.numberOfLeadingZeros(highest), docs, count);
      return new Clause.Chosen(patched.isEmpty() ? docs : distinct(docs));
    }

    private void survey() {
      bounds = stretches(column::writtenFrom, column::writtenUpTo);
      size = sizeOf(bounds);
      if (!column.isPatched()) {
        return;
      }
      int[] narrow = stretches(value -> value, value -> value);
      List<MemorySegment> found =
          size > MAX_WIDENING * sizeOf(narrow)
              ? PatchIndex.find(live, ranges.field(), ranges.mins(), ranges.maxes())
              : null;
      if (found != null) {
        long together = sizeOf(narrow) + found.stream().mapToLong(Stretches::length).sum();
        if (together < size) {
          bounds = narrow;
          patched = found;
          size = together;
        }
      }
    }

    private int[] stretches(LongUnaryOperator from, LongUnaryOperator upTo) {
      int[] ends = new int[2 * ranges.valueCount()];
      int reached = 0;
      for (int i = 0; i < ranges.valueCount(); i++) {
        int start = Math.max(reached, order.start(from.applyAsLong(ranges.mins()[i])));
        reached = Math.max(start, order.end(upTo.applyAsLong(ranges.maxes()[i])));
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

    private static int length(MemorySegment ints) {
      return (int) (ints.byteSize() / Integer.BYTES);
    }

    private static int[] distinct(int[] sorted) {
      int kept = 0;
      for (int doc : sorted) {
        if (kept == 0 || sorted[kept - 1] != doc) {
          sorted[kept++] = doc;
        }
      }
      return Arrays.copyOf(sorted, kept);
    }
  }
}
