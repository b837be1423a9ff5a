package tessera.index.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.terms.Term;

/**
 * Reads docs' values of a keyword or numeric field, as bytes that are the same in any segment. One
 * thread reuses it.
 */
public final class ColumnValues {
  private final Field field;

  /** Of one attribute, whose column holds the others too. */
  private final BytesRef prefix;

  private final int[] docs = new int[1];
  private final long[] place = new long[1];
  private final IntsRefBuilder ordinals = new IntsRefBuilder();

  public ColumnValues(Field field) {
    this.field = field;
    prefix = new BytesRef(Attributes.prefix(field));
  }

  public List<BytesRef> of(LiveSegment live, int doc) {
    return field.type().isNumeric() ? numberOf(live, doc) : keywordsOf(live, doc);
  }

  private List<BytesRef> numberOf(LiveSegment live, int doc) {
    OptionalLong number = live.numbers(field).value(doc);
    if (number.isEmpty()) {
      return List.of();
    }
    byte[] bytes = new byte[Long.BYTES];
    NumericUtils.longToSortableBytes(number.getAsLong(), bytes, 0);
    return List.of(new BytesRef(bytes));
  }

  private List<BytesRef> keywordsOf(LiveSegment live, int doc) {
    KeywordColumn column = live.segment().keywords(field);
    docs[0] = doc;
    ordinals.clear();
    column.locate(docs, 0, 1, place);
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
