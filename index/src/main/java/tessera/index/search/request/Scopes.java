package tessera.index.search.request;

import java.util.List;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * A request's {@code scope}. With an API key's it becomes a pair of filters that must both hold,
 * and that each have a filter's limits to themselves. Only a node makes such a pair.
 */
public final class Scopes {
  /** The name of a pair's entry. */
  static final String PAIR = "$key";

  private Scopes() {}

  /** Takes the members that a client has sent. */
  public static void requireNoPair(JsonNode members) {
    RequestBody.require(
        !members.path("scope").isArray(), "scope: " + FilterReader.MUST_BE_AN_OBJECT);
  }

  public static JsonNode join(JsonNode ofKey, JsonNode own) {
    return Json.MAPPER.createArrayNode().add(ofKey).add(own);
  }

  static List<FilterReader.Entry> withoutTheKeys(List<FilterReader.Entry> scope) {
    return scope.stream()
        .map(
            entry ->
                entry.name().equals(PAIR)
                    ? new FilterReader.Entry(
                        entry.order(), "$and", entry.condition().parts().getLast())
                    : entry)
        .toList();
  }

  static List<FilterReader.Entry> read(JsonNode scope, Schema schema) {
    return scope.isArray() && scope.size() == 2
        ? List.of(FilterReader.readEach(scope, schema))
        : FilterReader.read(scope, schema);
  }
}
