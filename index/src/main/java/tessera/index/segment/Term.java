package tessera.index.segment;

import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;

/** A key into the term dictionary, hashed once and then looked up in every segment. Immutable. */
public final class Term {
  private Term() {}

  /** A word of any searched field, as {@link tessera.index.text.Analysis} gives it. */
  public static Term word(BytesRef word) {
    throw new UnsupportedOperationException();
  }

  /** One exact value, as UTF-8, of a keyword field. */
  public static Term keyword(Field field, BytesRef value) {
    throw new UnsupportedOperationException();
  }
}
