package tessera.index.schema;

import java.math.BigDecimal;
import java.util.Optional;
import org.apache.lucene.util.NumericUtils;
import tessera.index.Json;
import tools.jackson.core.JsonToken;

/**
 * How one numeric {@link FieldType} turns JSON into the {@code long} that a segment holds. A
 * <i>literal</i> is a value's JSON, but a string without its quotes.
 */
sealed interface NumericCodec {
  /** Whether a value can start with this token, whatever its text. */
  default boolean takes(JsonToken token) {
    return token.isNumeric();
  }

  /** Throws a refusal if the field may not hold that value. */
  long sortable(Field field, String literal);

  /** Where a bound falls among the sortable values: it may be between two, or beyond them all. */
  default BigDecimal placeOf(Field field, String literal) {
    return BigDecimal.valueOf(sortable(field, literal));
  }

  /** A number that is in proportion to the value. */
  default BigDecimal amountOf(long sortable) {
    return BigDecimal.valueOf(sortable);
  }

  /** One whose values can be added. */
  sealed interface Additive extends NumericCodec {
    /** The literal of a sum, unless that is out of range. */
    Optional<String> sum(Field field, long first, long second);
  }

  /** Decimals and integers, counted in the field's last decimal place. */
  record FixedPoint() implements Additive {
    private static final int LONG_DIGITS = 19;
    private static final BigDecimal BEYOND_LONG = BigDecimal.TEN.pow(LONG_DIGITS);
    private static final BigDecimal FRACTION = new BigDecimal("0.1");

    @Override
    public long sortable(Field field, String literal) {
      BigDecimal units = placeOf(field, literal);
      if (units.compareTo(Field.MIN) < 0 || units.compareTo(Field.MAX) > 0) {
        throw field.outOfRange(literal);
      }
      try {
        return units.longValueExact();
      } catch (ArithmeticException e) {
        throw field.type() == FieldType.INTEGER
            ? field.wrongType()
            : field.refusal(
                Json.excerpt(literal) + " has more than " + field.places() + " decimal places");
      }
    }

    /**
     * A number that is vast or minute is replaced by a modest one that lies among the longs as it
     * does: rounding 1e999999999 would take hours.
     */
    @Override
    public BigDecimal placeOf(Field field, String literal) {
      BigDecimal value;
      try {
        value = new BigDecimal(literal);
      } catch (NumberFormatException e) {
        throw field.outOfRange(literal);
      }
      long wholeDigits = (long) value.precision() - value.scale() + field.places();
      if (wholeDigits > 0 && wholeDigits <= LONG_DIGITS) {
        return value.movePointRight(field.places());
      }
      return (wholeDigits > 0 ? BEYOND_LONG : FRACTION)
          .multiply(BigDecimal.valueOf(value.signum()));
    }

    @Override
    public Optional<String> sum(Field field, long first, long second) {
      try {
        return Optional.of(
            BigDecimal.valueOf(Math.addExact(first, second), field.places()).toPlainString());
      } catch (ArithmeticException overflow) {
        return Optional.empty();
      }
    }
  }

  /** 64-bit floats. */
  record FloatingPoint() implements Additive {
    /** A whole float below this is written without a point or an exponent. */
    private static final double PLAIN_BELOW = 1e15;

    @Override
    public long sortable(Field field, String literal) {
      double value = Double.parseDouble(literal);
      if (Double.isInfinite(value)) {
        throw field.outOfRange(literal);
      }
      return encode(value);
    }

    @Override
    public BigDecimal placeOf(Field field, String literal) {
      return BigDecimal.valueOf(encode(Double.parseDouble(literal)));
    }

    /** A float counts as its shortest decimal, so 0.3 is three tenths. */
    @Override
    public BigDecimal amountOf(long sortable) {
      return BigDecimal.valueOf(NumericUtils.sortableLongToDouble(sortable));
    }

    @Override
    public Optional<String> sum(Field field, long first, long second) {
      double sum =
          NumericUtils.sortableLongToDouble(first) + NumericUtils.sortableLongToDouble(second);
      if (Double.isInfinite(sum)) {
        return Optional.empty();
      }
      boolean isPlain = sum == Math.rint(sum) && Math.abs(sum) < PLAIN_BELOW;
      return Optional.of(isPlain ? Long.toString((long) sum) : Double.toString(sum));
    }

    private static long encode(double value) {
      return value == 0 ? 0 : NumericUtils.doubleToSortableLong(value); // -0.0 is 0
    }
  }

  /** Microseconds since 1970. */
  record Time() implements NumericCodec {
    @Override
    public boolean takes(JsonToken token) {
      return token == JsonToken.VALUE_STRING;
    }

    @Override
    public long sortable(Field field, String literal) {
      return Times.epochMicros(literal).orElseThrow(field::wrongType);
    }
  }

  /** 0 or 1. */
  record Flag() implements NumericCodec {
    @Override
    public boolean takes(JsonToken token) {
      return token.isBoolean();
    }

    @Override
    public long sortable(Field field, String literal) {
      return Boolean.parseBoolean(literal) ? 1 : 0;
    }
  }

  /** See {@link Points}. */
  record Point() implements NumericCodec {
    @Override
    public long sortable(Field field, String literal) {
      int comma = literal.indexOf(',');
      return field.point(
          literal.substring(1, comma), literal.substring(comma + 1, literal.length() - 1));
    }
  }
}
