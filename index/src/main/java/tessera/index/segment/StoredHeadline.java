package tessera.index.segment;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.StoredText;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.HeadlineSplitter;

/**
 * Makes a listing's headline tokens from its stored form, for a segment that lacks its {@link
 * Headlines}. One thread reuses it, and each result is valid until the next call.
 */
public final class StoredHeadline {
  private final Schema schema;
  private final List<Field> fields;
  private final StoredText text = new StoredText();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final BytesRefBuilder tokens = new BytesRefBuilder();

  public StoredHeadline(Schema schema) {
    this.schema = schema;
    fields = schema.fields().stream().filter(Field::headline).toList();
  }

  /** Reads the listing too, as part of a scan. */
  public BytesRefBuilder read(Segment segment, int doc) {
    segment.stored(doc, stored);
    return of(stored.get());
  }

  public BytesRefBuilder of(BytesRef listing) {
    HeadlineSplitter splitter = new HeadlineSplitter(schema.analysis(), tokens);
    for (Field field : fields) {
      for (String value : text.of(listing, field)) {
        if (schema.isIndexedByField()) {
          splitter.enterField(field.ordinal());
        }
        splitter.add(new BytesRef(value), field.type() == FieldType.TEXT);
      }
    }
    return tokens;
  }
}
