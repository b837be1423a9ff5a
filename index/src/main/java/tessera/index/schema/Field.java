package tessera.index.schema;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.OptionalLong;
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
 * @param language that of a {@link FieldType#TEXT} field whose words are stemmed
 */
public record Field(
    int ordinal,
    String name,
    FieldType type,
    boolean searched,
    boolean headline,
    int places,
    @Nullable Language language) {
  static final BigDecimal MIN = BigDecimal.valueOf(Long.MIN_VALUE);
  static final BigDecimal MAX = BigDecimal.valueOf(Long.MAX_VALUE);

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
    return type.codec().sortable(this, literal);
  }

  /** A number that is in proportion to the value which a sortable one stands for. */
  public BigDecimal amountOf(long sortable) {
    return type.codec().amountOf(sortable);
  }

  /**
   * The JSON of the sum of two sortable values, if this {@linkplain FieldType#isAdditive additive}
   * field can hold it.
   */
  public Optional<String> sum(long first, long second) {
    return ((NumericCodec.Additive) type.codec()).sum(this, first, second);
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
    return new Field(ordinal, other, type, searched, headline, places, language);
  }

  /** Whether the same values fit both, and are held alike. */
  public boolean takesValuesAs(Field other) {
    return type == other.type && places == other.places;
  }

  /** The refusal of a value that is not of this field's type. */
  public Refusal wrongType() {
    return refusal("must be " + type.expectation());
  }

  private BigDecimal placeOf(JsonNode bound) {
    return type.codec().placeOf(this, literal(bound));
  }

  private String literal(JsonNode value) {
    requireKind(value.asToken());
    return value.asString();
  }

  /** Refuses a token that cannot be a value of this numeric field, whatever its text. */
  public void requireKind(JsonToken token) {
    if (!type.codec().takes(token)) {
      throw wrongType();
    }
  }

  Refusal outOfRange(String literal) {
    return refusal(Json.excerpt(literal) + " is out of range");
  }

  Refusal refusal(String cause) {
    return INVALID_REQUEST.because(cause).at("field " + Json.excerpt(name));
  }
}
