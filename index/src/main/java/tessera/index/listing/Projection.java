package tessera.index.listing;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Schema;

/** Writes chosen fields of stored listings as JSON objects, without parsing them. Immutable. */
public final class Projection {
  public static Projection all(Schema schema) {
    throw new UnsupportedOperationException();
  }

  /** The named fields, in the schema or not, and {@code id}. */
  public static Projection of(List<String> names, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /** Appends one JSON object, on one line. */
  public void write(BytesRef stored, BytesRefBuilder json) {
    throw new UnsupportedOperationException();
  }
}
