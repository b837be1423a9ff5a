package tessera.index.schema;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.text.Language;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * One field of the schema.
 *
 * @param ordinal its index in {@link Schema#fields()}
 * @param searched whether {@code q} looks for words in it
 * @param headline whether its words count towards the first tier of {@code best_match}
 * @param places the decimal places of a {@link FieldType#DECIMAL}, else 0
 * @param dimensions those of a {@link FieldType#VECTOR}, else 0
 * @param language that of a {@link FieldType#TEXT} field whose words are stemmed
 */
public record Field(
    int ordinal,
    String name,
    FieldType type,
    boolean searched,
    boolean headline,
    int places,
    int dimensions,
    @Nullable Language language) {
  private static final int LONG_DIGITS = 19;
  private static final BigDecimal BEYOND_LONG = BigDecimal.TEN.pow(LONG_DIGITS);
  private static final BigDecimal FRACTION = new BigDecimal("0.1");
  private static final BigDecimal MIN = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX = BigDecimal.valueOf(Long.MAX_VALUE);

  /**
   * Reads a JSON value of this numeric field as a long that sorts as the value does.
   *
   * @throws Refusal if a listing may not hold that value here
   */
  public long sortable(JsonNode value) {
    return type == FieldType.POINT ? point(value) : sortable(literal(value));
  }

  /** As {@link #sortable(JsonNode)}, given the value's JSON, but a time without its quotes. */
  public long sortable(String literal) {
    return switch (type) {
      case DECIMAL, INTEGER -> exactUnits(literal);
      case TIME -> Times.epochMicros(literal).orElseThrow(this::wrongType);
      case NUMBER -> {
        double value = Double.parseDouble(literal);
        if (Double.isInfinite(value)) {
          throw refusal(Json.excerpt(literal) + " is out of range");
        }
        yield sortable(value);
      }
      case POINT -> {
        int comma = literal.indexOf(',');
        yield point(
            literal.substring(1, comma), literal.substring(comma + 1, literal.length() - 1));
      }
      case BOOLEAN -> Boolean.parseBoolean(literal) ? 1 : 0;
      case ID, TEXT, KEYWORD, ATTRIBUTES, VECTOR ->
          throw new IllegalStateException(name + " is not numeric");
    };
  }

  /** The value of this point field, given the JSON of two numbers. */
  public long point(String latitude, String longitude) {
    return Points.ofDegrees(Double.parseDouble(latitude), Double.parseDouble(longitude))
        .orElseThrow(this::wrongType);
  }

  private long point(JsonNode pair) {
    if (!pair.isArray() || pair.size() != 2 || !pair.valueStream().allMatch(JsonNode::isNumber)) {
      throw wrongType();
    }
    return point(pair.get(0).asString(), pair.get(1).asString());
  }

  private static long sortable(double value) {
    return value == 0 ? 0 : NumericUtils.doubleToSortableLong(value); // -0.0 is 0
  }

  /** The integer for which a number's sortable value stands, if it has no fraction. */
  public OptionalLong wholeNumberOf(long sortable) {
    if (type == FieldType.NUMBER) {
      double value = NumericUtils.sortableLongToDouble(sortable);
      return value == (double) (long) value ? OptionalLong.of((long) value) : OptionalLong.empty();
    }
    long unit = Math.powExact(10L, places);
    return sortable % unit == 0 ? OptionalLong.of(sortable / unit) : OptionalLong.empty();
  }

  /** The least sortable value that is above the bound, or equal if inclusive; empty if none is. */
  public OptionalLong lowerBound(JsonNode bound, boolean inclusive) {
    BigDecimal place = placeOf(bound);
    BigDecimal least =
        inclusive
            ? place.setScale(0, RoundingMode.CEILING)
            : place.setScale(0, RoundingMode.FLOOR).add(BigDecimal.ONE);
    return least.compareTo(MAX) > 0
        ? OptionalLong.empty()
        : OptionalLong.of(least.max(MIN).longValueExact());
  }

  /**
   * The greatest sortable value that is below the bound, or equal if inclusive; empty if none is.
   */
  public OptionalLong upperBound(JsonNode bound, boolean inclusive) {
    BigDecimal place = placeOf(bound);
    BigDecimal greatest =
        inclusive
            ? place.setScale(0, RoundingMode.FLOOR)
            : place.setScale(0, RoundingMode.CEILING).subtract(BigDecimal.ONE);
    return greatest.compareTo(MIN) < 0
        ? OptionalLong.empty()
        : OptionalLong.of(greatest.min(MAX).longValueExact());
  }

  Field named(String other) {
    return new Field(ordinal, other, type, searched, headline, places, dimensions, language);
  }

  /** Whether the same values fit both, and are held alike. */
  public boolean takesValuesAs(Field other) {
    return type == other.type && places == other.places && dimensions == other.dimensions;
  }

  /** The refusal of a value that is not of this field's type. */
  public Refusal wrongType() {
    return refusal("must be " + type.expectation());
  }

  /** Where a bound falls among the sortable values: it may be between two, or beyond them all. */
  private BigDecimal placeOf(JsonNode bound) {
    String literal = literal(bound);
    return switch (type) {
      case DECIMAL, INTEGER -> units(literal);
      case NUMBER -> BigDecimal.valueOf(sortable(Double.parseDouble(literal)));
      case TIME, BOOLEAN, POINT, ID, TEXT, KEYWORD, ATTRIBUTES, VECTOR ->
          BigDecimal.valueOf(sortable(literal));
    };
  }

  private String literal(JsonNode value) {
    requireKind(value.asToken());
    return value.asString();
  }

  /** Refuses a token that cannot be a value of this numeric field, whatever its text. */
  public void requireKind(JsonToken token) {
    boolean suits =
        switch (type) {
          case TIME -> token == JsonToken.VALUE_STRING;
          case BOOLEAN -> token.isBoolean();
          default -> token.isNumeric();
        };
    if (!suits) {
      throw wrongType();
    }
  }

  private long exactUnits(String literal) {
    BigDecimal units = units(literal);
    if (units.compareTo(MIN) < 0 || units.compareTo(MAX) > 0) {
      throw refusal(Json.excerpt(literal) + " is out of range");
    }
    try {
      return units.longValueExact();
    } catch (ArithmeticException e) {
      throw type == FieldType.INTEGER
          ? wrongType()
          : refusal(Json.excerpt(literal) + " has more than " + places + " decimal places");
    }
  }

  /**
   * A number counted in this field's last decimal place. One that is vast or minute is replaced by
   * a modest one that lies among the longs as it does: rounding 1e999999999 would take hours.
   */
  private BigDecimal units(String literal) {
    BigDecimal value;
    try {
      value = new BigDecimal(literal);
    } catch (NumberFormatException e) {
      throw refusal(Json.excerpt(literal) + " is out of range");
    }
    long wholeDigits = (long) value.precision() - value.scale() + places;
    if (wholeDigits > 0 && wholeDigits <= LONG_DIGITS) {
      return value.movePointRight(places);
    }
    return (wholeDigits > 0 ? BEYOND_LONG : FRACTION).multiply(BigDecimal.valueOf(value.signum()));
  }

  private Refusal refusal(String cause) {
    return INVALID_REQUEST.because(cause).at("field " + Json.excerpt(name));
  }
}
