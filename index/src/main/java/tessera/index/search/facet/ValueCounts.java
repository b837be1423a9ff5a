package tessera.index.search.facet;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Field;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;

/**
 * A counter for each id of a {@link ValueTable}, which the facets of one pass share. Each facet has
 * a list of the ids that it has met, so that choosing among them and clearing them cost nothing for
 * the others. One thread reuses it.
 */
final class ValueCounts {
  /** So many values are fetched from the dictionary together. */
  private static final int FETCHED_TOGETHER = 32;

  private final IntsRefBuilder ordinals = new IntsRefBuilder();
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final Commonest commonest = new Commonest();
  private final int[] unknown = new int[FETCHED_TOGETHER];
  private final int[] unknownAt = new int[FETCHED_TOGETHER];

  /** By an ordinal's low bits, where in {@link #ids} it may have been seen last. */
  private final int[] seenAt = new int[1 << 10];

  private int[] ids = {};
  private int[] counts = {};
  private int[] ends = {};

  /** Counts the values of some docs, given room for their places. */
  void add(Field field, Runs runs, long[] places, ValueTable table, IntsRefBuilder met) {
    for (int run = 0; run < runs.count(); run++) {
      runs.segment(run).keywords(field).locate(runs.docs, runs.start(run), runs.end(run), places);
    }
    ordinals.clear();
    ends = ArrayUtil.growNoCopy(ends, runs.count());
    for (int run = 0; run < runs.count(); run++) {
      runs.segment(run).keywords(field).ordinals(places, runs.start(run), runs.end(run), ordinals);
      ends[run] = ordinals.length();
    }
    ids = ArrayUtil.growNoCopy(ids, ordinals.length());
    for (int run = 0, from = 0; run < runs.count(); from = ends[run++]) {
      findIds(runs.segment(run), field, from, ends[run], table);
    }
    makeRoom(table, met);
    int[] metIds = met.ints();
    int metCount = met.length();
    for (int i = 0; i < ordinals.length(); i++) {
      int id = ids[i];
      metIds[metCount] = id;
      metCount += isZero(counts[id]++);
    }
    met.setLength(metCount);
  }

  /** Adds a range of one segment's counts, whose slots are a field's ordinals plus a base. */
  void add(
      Segment segment, Field field, SlotCounts.Slice slice, ValueTable table, IntsRefBuilder met) {
    ordinals.grow(slice.length());
    ordinals.setLength(slice.length());
    for (int i = 0; i < slice.length(); i++) {
      ordinals.setIntAt(i, slice.slot(i));
    }
    ids = ArrayUtil.growNoCopy(ids, slice.length());
    findIds(segment, field, 0, slice.length(), table);
    makeRoom(table, met);
    int[] metIds = met.ints();
    int metCount = met.length();
    for (int i = 0; i < slice.length(); i++) {
      int id = ids[i];
      metIds[metCount] = id;
      metCount += isZero(counts[id]);
      counts[id] += slice.count(i);
    }
    met.setLength(metCount);
  }

  /** The commonest of the values that a facet has met, whose counters it then clears. */
  Bucket[] take(IntsRefBuilder met, int limit, ValueTable table) {
    Bucket[] buckets = commonest.take(met.ints(), met.length(), counts, limit, table);
    met.clear();
    return buckets;
  }

  /** Clears what a facet that was cut short has counted. */
  void clear(IntsRefBuilder met) {
    for (int i = 0; i < met.length(); i++) {
      counts[met.intAt(i)] = 0;
    }
    met.clear();
  }

  private void makeRoom(ValueTable table, IntsRefBuilder met) {
    int size = table.size();
    if (counts.length < size) {
      counts = Arrays.copyOf(counts, Integer.highestOneBit(2 * size - 1));
    }
    met.grow(Math.min(size, met.length() + ordinals.length()) + 1);
  }

  private void findIds(Segment segment, Field field, int from, int to, ValueTable table) {
    if (from < to) {
      OrdinalMap map = OrdinalMap.of(segment, field, table);
      if (!map.get(ordinals.ints(), from, to, ids, table)) {
        for (int next = from; next < to; ) {
          next = lookUp(segment, segment.keywords(field), map, from, next, to, table);
        }
        copyRepeats(from, to);
      }
    }
  }

  /**
   * Finds some of the unknown ids through the dictionary, and returns how far it came. An ordinal
   * that it has seen just before gets, inverted, the index of that earlier one.
   */
  private int lookUp(
      Segment segment,
      KeywordColumn column,
      OrdinalMap map,
      int first,
      int from,
      int to,
      ValueTable table) {
    int count = 0;
    int i = from;
    for (; i < to && count < FETCHED_TOGETHER; i++) {
      if (!OrdinalMap.isKnown(ids[i])) {
        int ordinal = ordinals.intAt(i);
        int earlier = seenAt[ordinal & (seenAt.length - 1)];
        if (earlier >= first && earlier < i && ordinals.intAt(earlier) == ordinal) {
          ids[i] = ~earlier;
        } else {
          seenAt[ordinal & (seenAt.length - 1)] = i;
          unknown[count] = ordinal;
          unknownAt[count++] = i;
        }
      }
    }
    Prefetcher.values(segment, column, unknown, count);
    for (int j = 0; j < count; j++) {
      column.key(unknown[j], key);
      ids[unknownAt[j]] = table.idOf(key.get());
      map.put(unknown[j], ids[unknownAt[j]], table);
    }
    return i;
  }

  private void copyRepeats(int from, int to) {
    for (int i = from; i < to; i++) {
      ids[i] = ids[i] < 0 ? ids[~ids[i]] : ids[i];
    }
  }

  private static int isZero(int count) {
    return (count - 1) >>> (Integer.SIZE - 1);
  }
}
