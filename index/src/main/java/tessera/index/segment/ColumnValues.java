package tessera.index.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.NumericColumn;
import tessera.index.schema.Field;
import tessera.index.terms.Term;

/**
 * Reads docs' values of a keyword or numeric field, as bytes that are the same in any segment. One
 * thread reuses it.
 */
public final class ColumnValues {
  /** So many values are fetched from a dictionary together. */
  private static final int FETCHED_TOGETHER = 64;

  private static final int REMEMBERED = 256;

  /** A call reads no further doc once its values take this much. */
  private static final int MANY_BYTES = 1 << 20;

  private static final int BYTES_BESIDE_VALUE = 48;

  private final Field field;

  private final IntsRefBuilder ordinals = new IntsRefBuilder();
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final int[] unknown = new int[FETCHED_TOGETHER];
  private final long[] offsets = new long[FETCHED_TOGETHER];
  private long[] places = {};
  private long readBytes;

  // By an ordinal's low bits: the last that was read in one segment, plus one, and its value.
  private final int[] known = new int[REMEMBERED];
  private final BytesRef[] knownValues = new BytesRef[REMEMBERED];
  private @Nullable KeywordColumn knownIn;

  private OrdinalRange range = new OrdinalRange(0, 0);

  public ColumnValues(Field field) {
    this.field = field;
  }

  public List<BytesRef> of(LiveSegment live, int doc) {
    return of(live, new int[] {doc}, 1).getFirst();
  }

  /**
   * Those of each of some docs, or of the first few if they are large. Each doc's ascend. Nobody
   * may change them, since docs share them.
   */
  public List<List<BytesRef>> of(LiveSegment live, int[] docs, int count) {
    places = ArrayUtil.growNoCopy(places, count);
    return field.type().isNumeric()
        ? numbersOf(live.numbers(field), docs, count)
        : keywordsOf(live.segment(), docs, count);
  }

  private List<List<BytesRef>> numbersOf(NumericColumn column, int[] docs, int count) {
    if (column.isEmpty()) {
      return Collections.nCopies(count, List.of());
    }
    column.gather(docs, count, places, 0);
    List<List<BytesRef>> all = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      byte[] bytes = new byte[Long.BYTES];
      NumericUtils.longToSortableBytes(places[i], bytes, 0);
      all.add(places[i] != 0 || column.has(docs[i]) ? List.of(new BytesRef(bytes)) : List.of());
    }
    return all;
  }

  private List<List<BytesRef>> keywordsOf(Segment segment, int[] docs, int count) {
    KeywordColumn column = segment.keywords(field);
    if (!column.equals(knownIn)) {
      knownIn = column;
      Arrays.fill(known, 0);
      range = OrdinalRange.of(segment, field);
    }
    ordinals.clear();
    readBytes = 0;
    column.locate(docs, 0, count, places);
    column.ordinals(places, 0, count, ordinals);
    int[] each = ordinals.ints();
    List<List<BytesRef>> all = new ArrayList<>(count);
    for (int i = 0, from = 0, before = 0, fetched = 0; i < count && readBytes < MANY_BYTES; i++) {
      int to = from + column.valueCountAt(places[i]);
      fetched = fetched < to ? fetchFrom(from, column) : fetched;
      // A product's variants tend to be neighbours.
      all.add(
          i > 0 && Arrays.equals(each, before, from, each, from, to)
              ? all.getLast()
              : valuesAt(from, to, column));
      before = from;
      from = to;
    }
    return all;
  }

  /** Brings in the next values that are not known, and returns the index at which it stopped. */
  private int fetchFrom(int from, KeywordColumn column) {
    int count = 0;
    int next = from;
    for (; next < ordinals.length() && count < FETCHED_TOGETHER; next++) {
      int ordinal = ordinals.intAt(next);
      if (range.has(ordinal) && known[ordinal % REMEMBERED] != ordinal + 1) {
        unknown[count++] = ordinal;
      }
    }
    column.prefetchKeys(unknown, count, offsets);
    return next;
  }

  private List<BytesRef> valuesAt(int from, int to, KeywordColumn column) {
    List<BytesRef> values = new ArrayList<>(to - from);
    for (int i = from; i < to; i++) {
      int ordinal = ordinals.intAt(i);
      if (range.has(ordinal)) {
        int slot = ordinal % REMEMBERED;
        if (known[slot] != ordinal + 1) {
          column.key(ordinal, key);
          knownValues[slot] =
              new BytesRef(Arrays.copyOfRange(key.bytes(), Term.KIND_BYTES, key.length()));
          known[slot] = ordinal + 1;
          readBytes += key.length() + BYTES_BESIDE_VALUE;
        }
        values.add(knownValues[slot]);
      }
    }
    return values;
  }
}
