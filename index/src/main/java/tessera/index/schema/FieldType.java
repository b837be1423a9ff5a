package tessera.index.schema;

/** How a field's values are read, indexed and compared. */
public enum FieldType {
  /** The key. */
  ID,
  /** A string or a list of strings, split into words. */
  TEXT,
  /** A string or a list of strings, matched exactly. */
  KEYWORD,
  DECIMAL,
  INTEGER,
  TIME,
  /** A 64-bit float. */
  NUMBER;

  /** Whether values are held as a {@code long} that sorts as they do. */
  public boolean isNumeric() {
    return switch (this) {
      case ID, TEXT, KEYWORD -> false;
      case DECIMAL, INTEGER, TIME, NUMBER -> true;
    };
  }
}
