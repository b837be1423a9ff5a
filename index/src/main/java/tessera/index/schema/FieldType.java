package tessera.index.schema;

import java.util.Locale;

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
  NUMBER,
  /** Held as the number 0 or 1, so that a patch changes it in place. */
  BOOLEAN,
  /** An object of keywords. See {@link Attributes}. */
  ATTRIBUTES,
  /** A latitude and a longitude. See {@link Points}. */
  POINT,
  /**
   * So many numbers, which are compared by their cosine. See {@link tessera.index.vector.Vectors}.
   */
  VECTOR;

  /** Whether values have an order, and are held as a {@code long} that sorts as they do. */
  public boolean isOrdered() {
    return isNumeric() && this != POINT;
  }

  /** Whether a value is held as one {@code long}. */
  public boolean isNumeric() {
    return switch (this) {
      case ID, TEXT, KEYWORD, ATTRIBUTES, VECTOR -> false;
      case DECIMAL, INTEGER, TIME, NUMBER, BOOLEAN, POINT -> true;
    };
  }

  /** Whether each value is a term, and has an ordinal in a column. */
  public boolean hasKeywords() {
    return this == KEYWORD || this == ATTRIBUTES;
  }

  /** The name used in a schema file. */
  public String jsonName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What a value must be, as a refusal says it. */
  String expectation() {
    return switch (this) {
      case ID -> "a string or an integer";
      case TEXT, KEYWORD -> "a string or a list of strings";
      case DECIMAL, NUMBER -> "a number";
      case INTEGER -> "an integer";
      case POINT -> "[latitude, longitude], numbers from -90 to 90 and from -180 to 180";
      case BOOLEAN -> "true or false";
      case VECTOR -> "a list of numbers, or base64";
      case ATTRIBUTES -> "an object whose members are strings or lists of strings";
      case TIME -> "an RFC 3339 time, such as \"2026-01-31T09:30:00Z\"";
    };
  }
}
