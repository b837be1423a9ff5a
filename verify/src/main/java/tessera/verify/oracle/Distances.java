package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.List;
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

  /** The centre that the last of some filters names for a field. */
  static JsonNode centreIn(List<JsonNode> filters, Field field) {
    for (JsonNode filter : filters.reversed()) {
      JsonNode nested = centreIn(List.copyOf(filter.path("$and").values()), field);
      JsonNode centre = nested.isMissingNode() ? filter.path(field.name()).path("near") : nested;
      if (!centre.isMissingNode()) {
        return centre;
      }
    }
    return MissingNode.getInstance();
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
