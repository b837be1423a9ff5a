package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;
import tessera.index.columns.KeywordColumn;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.terms.Term;

/** Reads hits' values of a keyword or numeric field, as bytes that are the same in any segment. */
final class ValueReader {
  /** The cache misses of so many hits overlap. */
  private static final int GROUP = 32;

  private final Field field;

  /** Of one attribute, whose column holds the others too. */
  private final BytesRef prefix;

  private final int[] doc = new int[1];
  private final long[] place = new long[1];
  private final IntsRefBuilder ordinals = new IntsRefBuilder();

  ValueReader(Field field) {
    this.field = field;
    prefix = new BytesRef(Attributes.prefix(field));
  }

  /** Those of the entry at an index. It is quickest when asked for each in turn. */
  List<BytesRef> valuesOf(List<SortedHit<Hit>> entries, int index) {
    if (index % GROUP == 0) {
      load(entries.subList(index, Math.min(entries.size(), index + GROUP)));
    }
    Hit hit = entries.get(index).hit();
    return field.type().isNumeric() ? numberOf(hit) : keywordsOf(hit);
  }

  private void load(List<SortedHit<Hit>> group) {
    int sum = 0;
    for (SortedHit<Hit> entry : group) {
      Hit hit = entry.hit();
      doc[0] = hit.doc();
      sum +=
          field.type().isNumeric()
              ? hit.live().numbers(field).load(hit.doc())
              : hit.segment().keywords(field).load(doc, 1);
    }
    PrefetchBatch.keep(sum);
  }

  private List<BytesRef> numberOf(Hit hit) {
    OptionalLong number = hit.live().numbers(field).value(hit.doc());
    if (number.isEmpty()) {
      return List.of();
    }
    byte[] bytes = new byte[Long.BYTES];
    NumericUtils.longToSortableBytes(number.getAsLong(), bytes, 0);
    return List.of(new BytesRef(bytes));
  }

  private List<BytesRef> keywordsOf(Hit hit) {
    KeywordColumn column = hit.segment().keywords(field);
    doc[0] = hit.doc();
    ordinals.clear();
    column.locate(doc, 0, 1, place);
    column.ordinals(place, 0, 1, ordinals);
    List<BytesRef> values = new ArrayList<>(ordinals.length());
    for (int i = 0; i < ordinals.length(); i++) {
      BytesRefBuilder key = new BytesRefBuilder();
      column.key(ordinals.intAt(i), key);
      BytesRef value = new BytesRef(key.bytes(), Term.KIND_BYTES, key.length() - Term.KIND_BYTES);
      if (StringHelper.startsWith(value, prefix)) {
        values.add(value);
      }
    }
    return values;
  }
}
