package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.KeywordColumn;
import tessera.index.segment.Postings;
import tessera.index.segment.Segment;

/** The positions that have any of several values of a keyword field. */
final class Union implements Clause {
  /** With more values than this, reading a listing's own beats probing each value's list for it. */
  private static final int MAX_PROBED_LISTS = 16;

  private final Condition.Keywords condition;
  private final List<Postings> lists;
  private final Segment segment;
  private final Batch batch;
  private final int size;

  /** Made on first use, since it looks every value up again and a lead seldom needs it. */
  private @Nullable Sieve outsiders;

  Union(Condition.Keywords condition, List<Postings> lists, Segment segment, Batch batch) {
    this.condition = condition;
    this.lists = lists;
    this.segment = segment;
    this.batch = batch;
    size = (int) Math.min(segment.size(), lists.stream().mapToLong(Postings::size).sum());
  }

  /** Keeps the positions that have none of the values. */
  static Sieve noneOf(Condition.Keywords condition, Segment segment) {
    if (condition.valueCount() > MAX_PROBED_LISTS) {
      return Sieve.where(hasAny(condition, segment).negate());
    }
    List<Sieve> removals = new ArrayList<>();
    for (Postings list : condition.listsIn(segment)) {
      removals.add(list::remove);
    }
    return (positions, count) -> Sieve.keepAll(removals, positions, count);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int keep(int[] positions, int count) {
    if (outsiders == null) {
      outsiders = noneOf(condition, segment);
    }
    return batch.keepRejected(outsiders, positions, count);
  }

  /** Reads every list up to one horizon, which is drawn in whenever more turn up than fit. */
  @Override
  public int read(int from, int to, int want, Batch batch) {
    // Visiting a list has a cost of its own, so ask for several members a list.
    long expected = Math.min(Math.max(want, 4L * lists.size()), Batch.CAPACITY / 2);
    int horizon = (int) Math.min(to, from + expected * segment.size() / size);
    int[] pooled = batch.spare;
    int count = 0;
    for (Postings list : lists) {
      int decoded = list.decode(from, horizon, batch.positions, Batch.CAPACITY);
      System.arraycopy(batch.positions, 0, pooled, count, decoded);
      count += decoded;
      if (count >= Batch.CAPACITY) {
        count = Math.min(Batch.CAPACITY, sortDistinct(pooled, count));
        horizon = count == Batch.CAPACITY ? pooled[count - 1] + 1 : horizon;
      }
    }
    batch.count = sortDistinct(pooled, count);
    System.arraycopy(pooled, 0, batch.positions, 0, batch.count);
    return horizon;
  }

  private static int sortDistinct(int[] positions, int count) {
    Arrays.sort(positions, 0, count);
    int distinct = Math.min(1, count);
    for (int i = 1; i < count; i++) {
      if (positions[i] != positions[distinct - 1]) {
        positions[distinct++] = positions[i];
      }
    }
    return distinct;
  }

  private static IntPredicate hasAny(Condition.Keywords condition, Segment segment) {
    KeywordColumn column = segment.keywords(condition.field());
    int[] wanted = condition.terms().stream().mapToInt(column::ordinal).sorted().toArray();
    int[] one = new int[1];
    IntsRefBuilder ordinals = new IntsRefBuilder();
    return position -> {
      one[0] = position;
      column.gather(one, 1, ordinals);
      for (int i = 0; i < ordinals.length(); i++) {
        if (Arrays.binarySearch(wanted, ordinals.intAt(i)) >= 0) {
          return true;
        }
      }
      return false;
    };
  }
}
