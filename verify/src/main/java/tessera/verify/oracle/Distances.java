package tessera.verify.oracle;

import static tessera.verify.oracle.StoredRankings.OWN_FILTER;
import static tessera.verify.oracle.StoredRankings.RULE_FILTERS;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * How far a listing is from a place, by the angle between two directions from the earth's centre.
 */
final class Distances {
  private static final double EARTH_RADIUS_METRES = 6_371_008.8;

  private Distances() {}

  /** To the nearest metre. Null if the listing has no point. */
  static @Nullable BigDecimal km(Item item, Field field, JsonNode centre) {
    Cell cell = item.cell(field);
    if (cell == null) {
      return null;
    }
    double[] a = directionOf(centre);
    double[] b = directionOf(cell.given());
    double difference = 0;
    double sum = 0;
    for (int axis = 0; axis < a.length; axis++) {
      difference = Math.hypot(difference, a[axis] - b[axis]);
      sum = Math.hypot(sum, a[axis] + b[axis]);
    }
    return BigDecimal.valueOf(Math.round(2 * Math.atan2(difference, sum) * EARTH_RADIUS_METRES), 3);
  }

  /**
   * The centre of a list's own filter, or else of the search's filter or scope. If that is not just
   * one, it is that of the first rule which has just one.
   */
  static JsonNode centreOf(JsonNode request, JsonNode ofList, Field field) {
    JsonNode own = request.path(request.has(OWN_FILTER) ? OWN_FILTER : "filter");
    Stream<List<JsonNode>> named =
        Stream.of(ofList, own, request.path("scope"))
            .map(filter -> centresIn(filter, field).toList())
            .filter(centres -> !centres.isEmpty());
    List<JsonNode> first = named.findFirst().orElse(List.of());
    return Stream.concat(
            Stream.of(first),
            request.path(RULE_FILTERS).valueStream().map(rule -> centresIn(rule, field).toList()))
        .filter(centres -> centres.stream().distinct().count() == 1)
        .map(List::getFirst)
        .findFirst()
        .orElse(first.isEmpty() ? MissingNode.getInstance() : first.getLast());
  }

  private static Stream<JsonNode> centresIn(JsonNode filter, Field field) {
    return Stream.concat(
        filter.path(field.name()).optional("near").stream(),
        filter.path("$and").valueStream().flatMap(part -> centresIn(part, field)));
  }

  private static double[] directionOf(JsonNode point) {
    double latitude = Math.toRadians(point.get(0).doubleValue());
    double longitude = Math.toRadians(point.get(1).doubleValue());
    return new double[] {
      Math.cos(latitude) * Math.cos(longitude),
      Math.cos(latitude) * Math.sin(longitude),
      Math.sin(latitude)
    };
  }
}
