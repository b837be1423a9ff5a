package tessera.index.search;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.segment.KeywordColumn;
import tessera.index.segment.Postings;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;

/** The positions that have any of several values of a keyword field. */
final class Union implements Clause {
  /** With more lists than this, reading a listing's own values beats probing each list for it. */
  private static final int MAX_PROBED_LISTS = 16;

  private final Segment segment;
  private final List<Postings> lists;
  private final int size;
  private final Sieve members;
  private final Sieve others;

  Union(Condition.Keywords condition, List<Postings> lists, Segment segment, Batch batch) {
    this.segment = segment;
    this.lists = lists;
    size = (int) Math.min(segment.size(), lists.stream().mapToLong(Postings::size).sum());
    if (lists.size() > MAX_PROBED_LISTS) {
      IntPredicate hasAny = hasAny(segment.keywords(condition.field()), condition.terms());
      members = Sieve.where(hasAny);
      others = Sieve.where(hasAny.negate());
    } else {
      List<Sieve> removals = lists.stream().<Sieve>map(list -> list::remove).toList();
      Sieve inNone = (positions, count) -> Sieve.keepAll(removals, positions, count);
      members = (positions, count) -> batch.keepRejected(inNone, positions, count);
      others = inNone;
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int keep(int[] positions, int count) {
    return members.keep(positions, count);
  }

  Sieve complement() {
    return others;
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

  private static IntPredicate hasAny(KeywordColumn column, List<Term> terms) {
    int[] wanted = terms.stream().mapToInt(column::ordinal).sorted().toArray();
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
