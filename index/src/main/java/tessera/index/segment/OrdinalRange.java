package tessera.index.segment;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.terms.Term;

/**
 * The ordinals of a segment's column that belong to one field, from the first up to the end. That
 * is all of them for a keyword field, and a run of them for one of many {@link Attributes}.
 */
public record OrdinalRange(int first, int end) {
  private static final SegmentCache.Key<Map<Field, OrdinalRange>> KEY = new SegmentCache.Key<>();

  /** A segment remembers the ranges of no more attributes than this. */
  private static final int MAX_KEPT = 256;

  public static OrdinalRange of(Segment segment, Field field) {
    KeywordColumn column = segment.keywords(field);
    if (field.type() != FieldType.ATTRIBUTES) {
      return new OrdinalRange(0, column.valueCount());
    }
    Map<Field, OrdinalRange> kept = segment.cache().get(KEY, ConcurrentHashMap::new);
    OrdinalRange range = kept.get(field);
    if (range == null) {
      range = find(column, field);
      if (kept.size() >= MAX_KEPT) {
        kept.clear();
      }
      kept.put(field, range);
    }
    return range;
  }

  public int size() {
    return end - first;
  }

  public boolean has(int ordinal) {
    return ordinal >= first && ordinal < end;
  }

  /** As {@link KeywordColumn#ordinals}, for those in this range. */
  public void read(KeywordColumn column, long[] places, int from, int to, IntsRefBuilder into) {
    if (size() == column.valueCount()) {
      column.ordinals(places, from, to, into);
    } else if (size() > 0) {
      column.ordinalsBetween(first, end, places, from, to, into);
    }
  }

  private static OrdinalRange find(KeywordColumn column, Field field) {
    byte[] least = Term.keyword(field, new BytesRef(Attributes.prefix(field))).key();
    byte[] beyond = least.clone();
    beyond[beyond.length - 1]++;
    return new OrdinalRange(column.countBefore(least), column.countBefore(beyond));
  }
}
