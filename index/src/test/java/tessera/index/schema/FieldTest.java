package tessera.index.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

class FieldTest {
  private static Field field(String name) {
    return Schema.listings().field(name).orElseThrow();
  }

  private static JsonNode json(String text) {
    return Json.read(text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          price      | 19.99                           | 1999
          price      | 19.9900                         | 1999
          price      | -1e2                            | -10000
          price      | 0e999999999                     | 0
          price      | 92233720368547758.07            | 9223372036854775807
          stock      | 3.0                             | 3
          stock      | -9223372036854775808            | -9223372036854775808
          popularity | -0.0                            | 0
          created    | "1970-01-01t01:00:00.5+01:00"   | 500000
          created    | "1970-01-01 00:00:00.0000019999z" | 1
          created    | "1969-12-31T23:59:60Z"          | -1
          created    | "0000-01-01T00:00:00Z"          | -62167219200000000
          """)
  void valueIsRead(String name, String value, long sortable) {
    assertThat(field(name).sortable(json(value))).isEqualTo(sortable);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          price      | 19.999                 | more than 2 decimal places
          price      | 1e-999999999           | more than 2 decimal places
          price      | 1e999999999            | out of range
          price      | 92233720368547758.08   | out of range
          price      | "19.99"                | must be a number
          stock      | 1.5                    | must be an integer
          stock      | 9223372036854775808    | out of range
          popularity | 1e999                  | out of range
          created    | 1700000000             | RFC 3339
          created    | "2025-02-29T00:00:00Z" | RFC 3339
          created    | "2025-01-01T00:00Z"    | RFC 3339
          created    | "2025-01-01T00:00:00"  | RFC 3339
          created    | "2025-01-01T24:00:00Z" | RFC 3339
          """)
  @Timeout(30)
  void valueIsRefused(String name, String value, String cause) {
    assertThatThrownBy(() -> field(name).sortable(json(value)))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll(name, cause);
  }

  @Test
  @Timeout(30)
  void boundsMayLieBeyondEveryValue() {
    Field stock = field("stock");
    assertThat(stock.lowerBound(json("1e999999999"), true)).isEmpty();
    assertThat(stock.upperBound(json("1e999999999"), false)).hasValue(Long.MAX_VALUE);
    assertThat(stock.lowerBound(json("-1e999999999"), false)).hasValue(Long.MIN_VALUE);
    assertThat(stock.lowerBound(json("1e-999999999"), true)).hasValue(1);
    assertThat(stock.lowerBound(json("9223372036854775807"), false)).isEmpty();
    assertThat(stock.upperBound(json("-9223372036854775808"), false)).isEmpty();
    assertThat(field("popularity").upperBound(json("1e999"), true).orElseThrow())
        .isGreaterThan(field("popularity").sortable(json("1.7e308")));
  }

  @Property
  void decimalBoundsAgreeWithExactComparison(
      @ForAll long cents,
      @ForAll @IntRange(min = -25, max = 25) int offsetMills,
      @ForAll boolean inclusive) {
    BigDecimal value = BigDecimal.valueOf(cents, 2);
    JsonNode bound = json(value.add(BigDecimal.valueOf(offsetMills, 3)).toString());
    OptionalLong lower = field("price").lowerBound(bound, inclusive);
    OptionalLong upper = field("price").upperBound(bound, inclusive);
    boolean onTheBound = inclusive && offsetMills == 0;
    assertThat(lower.isPresent() && cents >= lower.getAsLong())
        .isEqualTo(offsetMills < 0 || onTheBound);
    assertThat(upper.isPresent() && cents <= upper.getAsLong())
        .isEqualTo(offsetMills > 0 || onTheBound);
  }

  @Property
  void floatsKeepTheirOrder(@ForAll long bitsA, @ForAll long bitsB) {
    double a = finite(bitsA);
    double b = finite(bitsB);
    long sortableA = field("popularity").sortable(json(Double.toString(a)));
    long sortableB = field("popularity").sortable(Double.toString(b));
    assertThat(sortableA < sortableB).isEqualTo(a < b);
    assertThat(sortableA > sortableB).isEqualTo(a > b);
  }

  private static double finite(long bits) {
    double value = Double.longBitsToDouble(bits);
    return Double.isFinite(value) ? value : -0.0;
  }

  @Property
  void timesAgreeWithTheJdk(
      @ForAll @LongRange(min = -62_000_000_000_000_000L, max = 253_000_000_000_000_000L)
          long micros,
      @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes) {
    String time =
        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
            Instant.EPOCH
                .plus(micros, ChronoUnit.MICROS)
                .atOffset(ZoneOffset.ofTotalSeconds(offsetMinutes * 60)));
    assertThat(field("created").sortable(time)).isEqualTo(micros);
  }

  @Test
  void timesFollowTheGrammarOfRfc3339() {
    Pattern grammar =
        Pattern.compile(
            "\\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\\d|3[01])[Tt ]([01]\\d|2[0-3]):[0-5]\\d:([0-5]\\d|60)"
                + "(\\.\\d+)?([Zz]|[+-]([01]\\d|2[0-3]):[0-5]\\d)");
    for (String time : List.of("2024-01-21T20:50:50Z", "2024-01-21t13:09:01.5-20:50")) {
      for (int at = 0; at < time.length(); at++) {
        for (String put : "0,1,3,4,6,9,/,:,.,-,+,T, ,z,Z,\u0663,00,".split(",", -1)) {
          for (String rest : List.of(time.substring(at + 1), "")) {
            String changed = time.substring(0, at) + put + rest;
            assertThat(Times.epochMicros(changed).isPresent())
                .as(changed)
                .isEqualTo(grammar.matcher(changed).matches());
          }
        }
      }
    }
  }
}
