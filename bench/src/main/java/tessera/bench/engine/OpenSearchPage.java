package tessera.bench.engine;

import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a search asks of its page beyond an order of its matches, in OpenSearch's words. */
record OpenSearchPage(JsonNode search) {
  private static final int PIN_BOOST = 1_000;

  /** Takes a request for hits. Boosts and pins need one that is scored. */
  void addTo(ObjectNode body) {
    body.put("from", search.path("offset").asInt(0));
    if (search.has("distinct")) {
      body.putObject("collapse").set("field", search.get("distinct"));
    }
    for (JsonNode field : search.path("highlight")) {
      ObjectNode highlight = body.withObject("/highlight").put("require_field_match", false);
      highlight.put("encoder", "html").put("number_of_fragments", 0);
      highlight.withObjectProperty("fields").putObject(field.asString());
    }
    if (new OpenSearchQuery(search).isByRelevance()) {
      addScoring(body.withArray("/query/bool/should"));
    }
    if (search.has("pinned")) {
      ObjectNode ids = Json.object();
      ids.putObject("terms").set("id", search.get("pinned"));
      JsonNode others = body.remove("query");
      body.withArray("/query/bool/should").add(constantScore(ids, PIN_BOOST)).add(others);
    }
  }

  private void addScoring(ArrayNode should) {
    should.addObject().putObject("match").set("head", search.get("q"));
    for (JsonNode boost : search.path("boosts")) {
      JsonNode holders = new OpenSearchQuery(boost).matching("all", 0).get("query");
      should.add(constantScore(holders, boost.path("points").asInt()));
    }
  }

  private static ObjectNode constantScore(JsonNode filter, int boost) {
    ObjectNode clause = Json.object();
    clause.putObject("constant_score").put("boost", boost).set("filter", filter);
    return clause;
  }
}
