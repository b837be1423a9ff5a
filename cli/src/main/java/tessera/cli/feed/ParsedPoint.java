package tessera.cli.feed;

import static java.util.stream.Collectors.toSet;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.cli.feed.Dialect.PointOrder;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * A point as a list or as text, with every meaning that it could have.
 *
 * @param readings the JSON of its latitude and longitude, by each order with which it is on earth
 * @param mayBeOneNumber whether its comma may be a decimal one, as in {@code 48,14}
 */
record ParsedPoint(String text, Map<PointOrder, JsonNode> readings, boolean mayBeOneNumber) {
  private static final int MAX_DEGREES = 180;
  private static final int MAX_LATITUDE = 90;

  /** A zero such as that of {@code 48,05} starts a fraction, and no coordinate. */
  private static final Pattern PAIR = Pattern.compile("\\[?([^,]++),(?!0\\d++$)([^,\\]]++)]?");

  static ParsedPoint parse(JsonNode value) {
    String text = JsonValues.text(value).strip();
    List<String> parts = List.of();
    Matcher pair = PAIR.matcher(text);
    if (value.isArray()) {
      parts = value.valueStream().map(JsonValues::text).toList();
    } else if (value.isString() && pair.matches()) {
      parts = List.of(pair.group(1), pair.group(2));
    }
    Map<PointOrder, JsonNode> readings = new EnumMap<>(PointOrder.class);
    List<String> numbers = parts.stream().flatMap(part -> degrees(part).stream()).toList();
    if (parts.size() == 2 && numbers.size() == 2) {
      point(numbers).ifPresent(point -> readings.put(PointOrder.LATLON, point));
      point(numbers.reversed()).ifPresent(point -> readings.put(PointOrder.LONLAT, point));
    }
    return new ParsedPoint(
        text, readings, !readings.isEmpty() && !text.contains(".") && degrees(text).isPresent());
  }

  /** Its one meaning in its column, or throws {@link BadRow}. */
  JsonNode meaning(Conventions column, String field) {
    if (mayBeOneNumber && !column.mark().equals(Optional.of(DecimalMark.POINT))) {
      throw BadRow.value(
          text,
          "may be one number, and a point needs two in one column, such as 52.52,13.40:"
              + " only if these are two whole degrees, give --decimal "
              + field
              + "=point");
    }
    JsonNode usual = readings.get(PointOrder.LATLON);
    JsonNode reversed = readings.get(PointOrder.LONLAT);
    // One mistyped latitude looks the same, and must not turn all the other rows round.
    if (column.pointOrder().isEmpty() && reversed != null && !reversed.equals(usual)) {
      throw BadRow.value(
          text,
          "may have its longitude first, as its column has %s: give --points %s=lonlat if so, or else --points %s=latlon"
              .formatted(Json.excerpt(column.reversedPoint()), field, field));
    }
    boolean isReversed = column.pointOrder().equals(Optional.of(PointOrder.LONLAT));
    JsonNode meaning = isReversed ? reversed : usual;
    if (meaning == null) {
      throw BadRow.value(
          text,
          isReversed
              ? "is not a longitude and a latitude, such as 13.40,52.52"
              : "is not a latitude and a longitude, such as 52.52,13.40");
    }
    return meaning;
  }

  /** Degrees have no thousands, so either mark is a decimal one. */
  private static Optional<String> degrees(String text) {
    if (FieldMapping.JSON_NUMBER.matcher(text).matches()) {
      return Optional.of(text);
    }
    return Conventions.only(
        ParsedNumber.parse(text).filter(number -> number.currency().isEmpty()).stream()
            .flatMap(number -> number.readings().values().stream())
            .filter(json -> Math.abs(Double.parseDouble(json)) <= MAX_DEGREES)
            .collect(toSet()));
  }

  private static Optional<JsonNode> point(List<String> numbers) {
    String latitude = numbers.getFirst();
    String longitude = numbers.getLast();
    return Math.abs(Double.parseDouble(latitude)) > MAX_LATITUDE
            || Math.abs(Double.parseDouble(longitude)) > MAX_DEGREES
        ? Optional.empty()
        : Optional.of(
            JsonNodeFactory.instance
                .arrayNode()
                .add(JsonValues.number(latitude))
                .add(JsonValues.number(longitude)));
  }
}
