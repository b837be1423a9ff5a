package tessera.index.search.facet;

import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.OrdinalRange;
import tessera.index.segment.Segment;

/**
 * Reads the {@link ValueTable}'s ids of a field's values from columns, through {@link OrdinalMap}s,
 * and through dictionaries where those do not know. One thread reuses it.
 */
final class IdReader {
  /** So many values are fetched from a dictionary together. */
  private static final int FETCHED_TOGETHER = 64;

  /** Where the values of each doc of the last {@link DocRuns} are. */
  private final long[] places = new long[DocBatch.CAPACITY];

  /** What the last call read. */
  final IntsRefBuilder ids = new IntsRefBuilder();

  private final IntsRefBuilder ordinals = new IntsRefBuilder();

  // For each ordinal that is being looked up: itself, its index, and the steps to its id.
  private final int[] unknown = new int[FETCHED_TOGETHER];
  private final int[] unknownAt = new int[FETCHED_TOGETHER];
  private final long[] offsets = new long[FETCHED_TOGETHER];
  private final BytesRefBuilder[] keys =
      Stream.generate(BytesRefBuilder::new).limit(FETCHED_TOGETHER).toArray(BytesRefBuilder[]::new);
  private final int[] hashes = new int[FETCHED_TOGETHER];
  private final int[] newIds = new int[FETCHED_TOGETHER];

  /** By an ordinal's low bits, the index at which it may have been seen last. */
  private final int[] seenAt = new int[1 << 10];

  private int[] ends = {};

  /** Reads the ids of each doc in turn. */
  void read(Field field, DocRuns runs, ValueTable table) {
    for (int run = 0; run < runs.count(); run++) {
      runs.segment(run).keywords(field).locate(runs.docs, runs.start(run), runs.end(run), places);
    }
    ordinals.clear();
    ends = ArrayUtil.growNoCopy(ends, runs.count());
    for (int run = 0; run < runs.count(); run++) {
      KeywordColumn column = runs.segment(run).keywords(field);
      OrdinalRange.of(runs.segment(run), field)
          .read(column, places, runs.start(run), runs.end(run), ordinals);
      ends[run] = ordinals.length();
    }
    sizeIds();
    for (int run = 0, from = 0; run < runs.count(); from = ends[run++]) {
      findIds(runs.segment(run), field, from, ends[run], table);
    }
  }

  /** Reads the ids of some docs of one segment, and notes how many each doc has. */
  void readEach(Field field, Segment segment, int[] docs, ValueTable table, IntsRefBuilder counts) {
    KeywordColumn column = segment.keywords(field);
    OrdinalRange range = OrdinalRange.of(segment, field);
    column.locate(docs, 0, docs.length, places);
    ordinals.clear();
    column.ordinals(places, 0, docs.length, ordinals);
    int[] all = ordinals.ints();
    int kept = 0;
    for (int i = 0, next = 0; i < docs.length; i++) {
      int before = kept;
      for (int end = next + column.valueCountAt(places[i]); next < end; next++) {
        all[kept] = all[next];
        kept +=
            ~((all[next] - range.first()) | (range.end() - 1 - all[next])) >>> (Integer.SIZE - 1);
      }
      counts.append(kept - before);
    }
    ordinals.setLength(kept);

    sizeIds();
    findIds(segment, field, 0, ordinals.length(), table);
  }

  /** Reads the id of each slot. */
  void read(Field field, Segment segment, SlotCounts.Slice slice, ValueTable table) {
    ordinals.growNoCopy(slice.length());
    ordinals.setLength(slice.length());
    int first = OrdinalRange.of(segment, field).first();
    for (int i = 0; i < slice.length(); i++) {
      ordinals.setIntAt(i, first + slice.slot(i));
    }
    sizeIds();
    findIds(segment, field, 0, slice.length(), table);
  }

  private void sizeIds() {
    ids.growNoCopy(ordinals.length());
    ids.setLength(ordinals.length());
  }

  private void findIds(Segment segment, Field field, int from, int to, ValueTable table) {
    if (from == to) {
      return;
    }
    OrdinalMap map = OrdinalMap.of(segment, field, table);
    int[] found = ids.ints();
    if (map.get(ordinals.ints(), from, to, found, table)) {
      return;
    }
    for (int next = from; next < to; ) {
      int count = 0;
      for (; next < to && count < FETCHED_TOGETHER; next++) {
        if (!OrdinalMap.isKnown(found[next]) && !markRepeat(from, next)) {
          unknown[count] = ordinals.intAt(next);
          unknownAt[count++] = next;
        }
      }
      lookUp(segment.keywords(field), count, table);
      for (int i = 0; i < count; i++) {
        found[unknownAt[i]] = newIds[i];
        map.put(unknown[i], newIds[i], table);
      }
    }
    for (int i = from; i < to; i++) {
      found[i] = found[i] < 0 ? found[~found[i]] : found[i];
    }
  }

  private void lookUp(KeywordColumn column, int count, ValueTable table) {
    column.prefetchKeys(unknown, count, offsets);
    for (int i = 0; i < count; i++) {
      column.key(unknown[i], keys[i]);
    }
    table.idsOf(keys, count, hashes, newIds);
  }

  /**
   * If an ordinal was seen since an index, puts the earlier index, inverted, in place of its id.
   */
  private boolean markRepeat(int since, int index) {
    int ordinal = ordinals.intAt(index);
    int earlier = seenAt[ordinal & (seenAt.length - 1)];
    if (earlier >= since && earlier < index && ordinals.intAt(earlier) == ordinal) {
      ids.setIntAt(index, ~earlier);
      return true;
    }
    seenAt[ordinal & (seenAt.length - 1)] = index;
    return false;
  }
}
