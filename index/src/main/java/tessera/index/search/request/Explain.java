package tessera.index.search.request;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The listings of which a search is to say why they do or do not match.
 *
 * @param scope no listing outside it is said to exist
 * @param filter for each entry of the search's and each rule's filter, by name, the listings for
 *     which it holds
 * @param exclude the same
 */
public record Explain(
    List<String> ids, Query scope, Map<String, Query> filter, Map<String, Query> exclude) {
  private static final int MAX_IDS = 20;

  static Optional<Explain> read(RequestBody body, QueryOperators operators, Schema schema) {
    return body.read("explain", list -> RequestBody.ids(list, MAX_IDS))
        .map(
            ids ->
                new Explain(
                    ids,
                    new Query(body.only("scope"), schema, Slice.WHOLE),
                    eachOf(
                        body,
                        "filter",
                        Effect.SHOWS,
                        alsoRequired(body, operators, schema),
                        schema),
                    eachOf(body, "exclude", Effect.HIDES, operators.negated(), schema)));
  }

  private static List<FilterReader.Entry> alsoRequired(
      RequestBody body, QueryOperators operators, Schema schema) {
    return Stream.concat(Query.ofRules(body, schema).stream(), operators.phrases().stream())
        .toList();
  }

  private static Map<String, Query> eachOf(
      RequestBody body,
      String member,
      Effect effect,
      List<FilterReader.Entry> further,
      Schema schema) {
    Map<String, Query> each = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> entry :
        body.read(member, JsonNode::properties).orElse(Set.of())) {
      ObjectNode alone = Json.MAPPER.createObjectNode().set(entry.getKey(), entry.getValue());
      List<FilterReader.Entry> read = FilterReader.read(alone, schema, effect);
      each.put(entry.getKey(), Query.of(new Filter(List.of(), read, List.of()), schema));
    }
    for (FilterReader.Entry entry : further) {
      each.put(entry.name(), Query.of(new Filter(List.of(), List.of(entry), List.of()), schema));
    }
    return each;
  }
}
