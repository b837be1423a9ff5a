package tessera.index.search.similar;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.segment.ColumnValues;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** The best entry of each of so many {@code distinct} groups of one index. */
final class BestGroups {
  /**
   * @param group its least value, or else something that only its listing has
   */
  record Entry(long estimate, int segment, int doc, Object group) {}

  private final List<LiveSegment> segments;
  private final Field field;
  private final int most;
  private final @Nullable ColumnValues[] values;
  private final NavigableSet<Entry> best;
  private final Map<Object, Entry> byGroup = new HashMap<>();

  /** Nothing lower can be among them. */
  private long floor = Long.MIN_VALUE;

  BestGroups(List<LiveSegment> segments, Field field, int most) {
    this.segments = segments;
    this.field = field;
    this.most = most;
    values = new ColumnValues[segments.size()];
    best = new TreeSet<>(this::compare);
  }

  boolean mayTake(long estimate) {
    return estimate >= floor;
  }

  void offer(long estimate, int segment, int doc) {
    BytesRef value = groupOf(segment, doc);
    var entry = new Entry(estimate, segment, doc, value != null ? value : List.of(segment, doc));
    Entry known = byGroup.get(entry.group);
    if (known != null && compare(entry, known) >= 0) {
      return;
    }
    if (known != null) {
      best.remove(known);
    }
    best.add(entry);
    byGroup.put(entry.group, entry);
    if (best.size() > most) {
      byGroup.remove(best.removeLast().group);
    }
    floor = best.size() < most ? floor : best.getLast().estimate;
  }

  Iterable<Entry> entries() {
    return best;
  }

  /** Null if the listing is a group by itself. */
  @Nullable BytesRef groupOf(int segment, int doc) {
    ColumnValues column = values[segment] == null ? new ColumnValues(field) : values[segment];
    values[segment] = column;
    List<BytesRef> own = column.of(segments.get(segment), doc);
    return own.isEmpty() ? null : own.getFirst();
  }

  private int compare(Entry a, Entry b) {
    return a.estimate != b.estimate
        ? Long.compare(b.estimate, a.estimate)
        : Segment.compareRankOrder(
            segments.get(a.segment).segment(), a.doc, segments.get(b.segment).segment(), b.doc);
  }
}
