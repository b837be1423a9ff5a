package tessera.index.schema;

import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a field's values are read, indexed and compared. */
public enum FieldType {
  /** The key. */
  ID("a string or an integer", null),
  /** A string or a list of strings, split into words. */
  TEXT("a string or a list of strings", null),
  /** A string or a list of strings, matched exactly. */
  KEYWORD("a string or a list of strings", null),
  DECIMAL("a number", new NumericCodec.FixedPoint()),
  INTEGER("an integer", new NumericCodec.FixedPoint()),
  TIME("an RFC 3339 time, such as \"2026-01-31T09:30:00Z\"", new NumericCodec.Time()),
  /** A 64-bit float. */
  NUMBER("a number", new NumericCodec.FloatingPoint()),
  /** Held as the number 0 or 1, so that a patch changes it in place. */
  BOOLEAN("true or false", new NumericCodec.Flag()),
  /** An object of keywords. See {@link Attributes}. */
  ATTRIBUTES("an object whose members are strings or lists of strings", null),
  /** A latitude and a longitude. See {@link Points}. */
  POINT(
      "[latitude, longitude], numbers from -90 to 90 and from -180 to 180",
      new NumericCodec.Point());

  private final String expectation;

  @SuppressWarnings("ImmutableEnumChecker") // No codec has any state.
  private final @Nullable NumericCodec codec;

  FieldType(String expectation, @Nullable NumericCodec codec) {
    this.expectation = expectation;
    this.codec = codec;
  }

  /** Whether values have an order, and are held as a {@code long} that sorts as they do. */
  public boolean isOrdered() {
    return isNumeric() && this != POINT;
  }

  /** Whether a value is held as one {@code long}. */
  public boolean isNumeric() {
    return codec != null;
  }

  /** Whether values can be added. */
  public boolean isAdditive() {
    return codec instanceof NumericCodec.Additive;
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
    return expectation;
  }

  NumericCodec codec() {
    return Objects.requireNonNull(codec, "not a numeric type");
  }
}
