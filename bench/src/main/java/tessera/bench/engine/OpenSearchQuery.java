package tessera.bench.engine;

import java.util.Map;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which listings a search or an export matches, and their order, in OpenSearch's words. Unless
 * {@link #isScored}, every clause is a filter, and the index's own sort gives rank order.
 */
record OpenSearchQuery(JsonNode search) {
  /**
   * A request for so many listings that have the words in the field {@code head} or {@code all}.
   */
  ObjectNode matching(String field, int size) {
    ObjectNode body = Json.object().put("size", size);
    ObjectNode bool = body.withObject("/query/bool");
    ArrayNode filters = bool.putArray("filter");
    if (search.has("q")) {
      (isScored() ? bool.putArray("must") : filters).add(words(field));
    }
    search.path("filter").properties().forEach(entry -> filters.add(condition(entry)));
    search
        .path("exclude")
        .properties()
        .forEach(entry -> bool.withArray("must_not").add(condition(entry)));
    return body;
  }

  /** The same, in order. A hit's last sort value is its id. */
  ObjectNode ordered(String field, int size) {
    ObjectNode body = matching(field, size);
    if (isScored()) {
      return body;
    }
    ArrayNode sort = body.putArray("sort");
    for (JsonNode key : Json.values(search.path("sort"))) {
      String[] order = key.asString().split(":", 2);
      sort.addObject().put(order[0], order[1]);
    }
    if (sort.findValue("popularity") == null) {
      sort.addObject().put("popularity", "desc");
    }
    sort.addObject().put("id", "asc");
    return body;
  }

  /** BM25 stands for {@code relevance}, and with any of the words for {@code match: most}. */
  boolean isScored() {
    return search.has("match") || isByRelevance();
  }

  boolean isByRelevance() {
    return search.path("sort").isString() && search.path("sort").stringValue().equals("relevance");
  }

  ObjectNode words(String field) {
    boolean unfinished = search.has("prefix") && !search.path("q").asString().endsWith(" ");
    ObjectNode clause = Json.object();
    ObjectNode match =
        clause.putObject(unfinished ? "match_bool_prefix" : "match").putObject(field);
    match.put("operator", search.has("match") ? "or" : "and").set("query", search.get("q"));
    if (search.has("synonyms")) {
      match.put("analyzer", "synonyms");
    }
    if (search.has("typos")) {
      match.put("fuzziness", "AUTO:5,9");
      if (!isScored()) {
        match.put("fuzzy_rewrite", "constant_score");
      }
    }
    return clause;
  }

  private static ObjectNode condition(Map.Entry<String, JsonNode> entry) {
    String name = entry.getKey();
    JsonNode value = entry.getValue();
    if (name.equals("$not")) {
      return bool("must_not", Stream.of(allOf(value)));
    }
    if (name.startsWith("$")) {
      return bool(
          name.equals("$or") ? "should" : "filter",
          value.valueStream().map(OpenSearchQuery::allOf));
    }
    if (value.has("all")) {
      return bool(
          "filter", value.path("all").valueStream().map(one -> condition(Map.entry(name, one))));
    }
    ObjectNode clause = Json.object();
    if (value.has("exists")) {
      clause.putObject("exists").put("field", name);
      return value.path("exists").asBoolean() ? clause : bool("must_not", Stream.of(clause));
    }
    String kind = value.isObject() ? "range" : value.isArray() ? "terms" : "term";
    clause.putObject(kind).set(name, value);
    return clause;
  }

  private static ObjectNode allOf(JsonNode filter) {
    return bool("filter", filter.propertyStream().map(OpenSearchQuery::condition));
  }

  private static ObjectNode bool(String occurrence, Stream<ObjectNode> clauses) {
    ObjectNode bool = Json.object();
    clauses.forEach(bool.putObject("bool").putArray(occurrence)::add);
    return bool;
  }
}
