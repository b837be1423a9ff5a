package tessera.index.search.plan;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.KeywordColumn;
import tessera.index.search.request.Condition;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;

/**
 * Tests docs for any of many values of a keyword field, by reading the field's column.
 *
 * <p>Looking up a wanted value's ordinal costs about as much as reading an ordinal's value. So it
 * reads the docs' values until it has read as many as are wanted, and only then looks those up. A
 * segment with few candidates thus never pays for a long list of values.
 */
final class KeywordFilter implements DocFilter {
  /** So many ordinals come from the {@link OrdinalCache} while one value is read. */
  private static final int CACHED_PER_READ = 6;

  private final Condition.Keywords condition;
  private final KeywordColumn column;
  private final @Nullable OrdinalCache cache;
  private final int unwanted;
  private final DocBatch batch;

  private long ordinalsSeen;
  private @Nullable OrdinalSet wanted;

  KeywordFilter(
      Condition.Keywords condition, Segment segment, boolean keepsHolders, DocBatch batch) {
    this.condition = condition;
    column = segment.keywords(condition.field());
    cache = condition.valueCount() <= OrdinalCache.MAX_VALUES ? OrdinalCache.of(segment) : null;
    this.unwanted = keepsHolders ? 0 : 1;
    this.batch = batch;
  }

  @Override
  public int keep(int[] docs, int count) {
    if (wanted != null && wanted.isEmpty()) {
      return unwanted * count;
    }
    IntsRefBuilder ordinals = batch.ordinals;
    ordinals.clear();
    column.locate(docs, 0, count, batch.places);
    column.ordinals(batch.places, 0, count, ordinals);
    mark(ordinals.ints(), ordinals.length());
    ordinals.append(0);
    return keepByMarks(docs, count, ordinals.ints(), ordinals.length());
  }

  @Override
  public int load(int[] docs, int count, int link) {
    return link == 0 ? column.load(docs, count) : 0;
  }

  /** As {@link OrdinalSet#mark}. */
  private void mark(int[] ordinals, int count) {
    ordinalsSeen += count;
    if (wanted == null
        && ordinalsSeen * (cache == null ? 1 : CACHED_PER_READ) > condition.valueCount()) {
      wanted = lookUp();
    }
    if (wanted != null) {
      wanted.mark(ordinals, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      column.key(ordinals[i], batch.key);
      BytesRef value =
          new BytesRef(batch.key.bytes(), Term.KIND_BYTES, batch.key.length() - Term.KIND_BYTES);
      ordinals[i] = condition.values().contains(value) ? 1 : 0;
    }
  }

  /** Running sums of the marks tell whether a doc has any, without a loop over its values. */
  private int keepByMarks(int[] docs, int count, int[] marks, int markCount) {
    for (int i = 0, sum = 0; i < markCount; i++) {
      int mark = marks[i];
      marks[i] = sum;
      sum += mark;
    }
    long[] places = batch.places;
    int kept = 0;
    for (int i = 0, start = 0; i < count; i++) {
      int end = start + column.valueCountAt(places[i]);
      docs[kept] = docs[i];
      kept += ((marks[start] - marks[end]) >>> (Integer.SIZE - 1)) ^ unwanted;
      start = end;
    }
    return kept;
  }

  private OrdinalSet lookUp() {
    int[] found = new int[condition.valueCount()];
    int count = 0;
    for (Term term : condition.terms()) {
      found[count] = cache == null ? column.ordinalOf(term) : cache.ordinalOf(term, column);
      count += found[count] < 0 ? 0 : 1;
    }
    return new OrdinalSet(Arrays.copyOf(found, count));
  }
}
