package tessera.verify.random;

import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds nested filters out of plain ones.
 *
 * @param plain gives filters whose entries are values, ranges and lists of them
 */
public record RandomFilters(RandomGenerator random, Supplier<ObjectNode> plain) {
  /** A filter whose operators nest up to so deep. */
  public ObjectNode nested(int depth) {
    ObjectNode filter = depth == 0 || random.nextInt(4) == 0 ? varied() : Json.object();
    if (depth == 0) {
      return filter;
    }
    int kind = random.nextInt(8);
    if (kind < 2) {
      filter.set("$not", nested(random.nextInt(depth)));
    }
    if (kind > 0) {
      ArrayNode parts = filter.putArray(kind < 6 ? "$or" : "$and");
      for (int i = random.nextInt(12) == 0 ? random.nextInt(12) : 2; i > 0; i--) {
        parts.add(nested(random.nextInt(depth)));
      }
    }
    return filter;
  }

  /** A plain filter, some of whose entries have become {@code all} or {@code exists}. */
  private ObjectNode varied() {
    ObjectNode filter = plain.get();
    for (Map.Entry<String, JsonNode> entry : filter.properties()) {
      JsonNode value = entry.getValue();
      if (random.nextInt(6) == 0) {
        entry.setValue(Json.object().put("exists", random.nextBoolean()));
      } else if (value.isArray() && value.size() <= 3 && random.nextInt(3) == 0) {
        entry.setValue(Json.object().set("all", value));
      }
    }
    return filter;
  }
}
