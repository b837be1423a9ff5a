package tessera.index.search.plan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;

/**
 * The few ranges that so many of a node's searches filter by, such as {@code stock > 0}, that each
 * is worth a {@link RangeBitmap}. Any thread. The tallies are raced for, as they need not be exact.
 */
public final class FrequentRanges {
  static final int MAX_COUNT = 3;

  private static final SegmentCache.Key<FrequentRanges> KEY = new SegmentCache.Key<>();

  /** A range must outnumber all others with its tally, and so be an eighth or so of the rest. */
  private static final int TALLIES = 8;

  private static final int WINNING_LEAD = 24;

  /** The values of a field from one to another, both included. */
  record Range(int ordinal, long min, long max) {
    boolean is(Condition.Ranges ranges) {
      return ordinal == ranges.field().ordinal() && min == ranges.min() && max == ranges.max();
    }
  }

  private static final class Entry {
    final Range range;

    /** Cleared whenever another range wants its place. */
    boolean used = true;

    Entry(Range range) {
      this.range = range;
    }
  }

  private volatile Entry[] frequent = {};
  private final @Nullable Range[] leaders = new Range[TALLIES];
  private final int[] leads = new int[TALLIES];

  private FrequentRanges() {}

  public static FrequentRanges of(IndexView view) {
    return view.cache().get(KEY, FrequentRanges::new);
  }

  /** Hears of one search. */
  public void note(Query query) {
    for (Condition condition : query.filter()) {
      if (condition instanceof Condition.Ranges ranges && ranges.valueCount() == 1) {
        Entry entry = entryOf(ranges);
        if (entry == null) {
          vote(new Range(ranges.field().ordinal(), ranges.min(), ranges.max()));
        } else if (!entry.used) {
          entry.used = true;
        }
      }
    }
  }

  /** Null unless the condition is one frequent range. */
  @Nullable Range find(Condition.Ranges ranges) {
    Entry entry = ranges.valueCount() == 1 ? entryOf(ranges) : null;
    return entry == null ? null : entry.range;
  }

  private @Nullable Entry entryOf(Condition.Ranges ranges) {
    for (Entry entry : frequent) {
      if (entry.range.is(ranges)) {
        return entry;
      }
    }
    return null;
  }

  /** Boyer and Moore's majority vote. */
  private void vote(Range range) {
    int tally = Math.floorMod((range.hashCode() * 0x9E3779B9) >>> Short.SIZE, TALLIES);
    if (range.equals(leaders[tally])) {
      if (++leads[tally] >= WINNING_LEAD) {
        leads[tally] = 0;
        admit(range);
      }
    } else if (--leads[tally] < 0) {
      leaders[tally] = range;
      leads[tally] = 1;
    }
  }

  /** A range that is still in use keeps its place, since its bitmaps have been paid for. */
  private synchronized void admit(Range range) {
    Entry[] kept = Arrays.stream(frequent).filter(entry -> entry.used).toArray(Entry[]::new);
    if (kept.length == MAX_COUNT) {
      Arrays.stream(kept).forEach(entry -> entry.used = false);
    } else if (Arrays.stream(kept).noneMatch(entry -> entry.range.equals(range))) {
      Entry[] more = Arrays.copyOf(kept, kept.length + 1);
      more[kept.length] = new Entry(range);
      frequent = more;
    }
  }
}
