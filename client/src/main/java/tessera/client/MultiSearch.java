package tessera.client;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Joins queries into one request, and splits its answer. */
final class MultiSearch {
  /** The members that choose the snapshot, which the request has once. */
  private static final List<String> TERMS = List.of("token", "at", "fresh", "wait_ms");

  private MultiSearch() {}

  static Query joined(List<Query> queries) {
    Query request = Query.all();
    ArrayNode searches = Reply.JSON.createArrayNode();
    for (Query query : queries) {
      for (String term : TERMS) {
        JsonNode value = query.members().get(term);
        JsonNode earlier = request.members().get(term);
        if (value != null && earlier != null && !value.equals(earlier)) {
          throw new IllegalArgumentException(
              "these searches share one snapshot, so they may not differ in " + term);
        }
        request = value == null ? request : request.with(term, value);
      }
      searches.add(((ObjectNode) query.members().deepCopy()).without(TERMS));
    }
    if (queries.stream().anyMatch(Query::hasOwnTerms)
        && queries.stream().anyMatch(query -> isFresh(query) && !query.hasOwnTerms())) {
      throw new IllegalArgumentException(
          "these searches share one snapshot, so one cannot be fresh while another's cursor or at names it");
    }
    return request.with("searches", searches);
  }

  private static boolean isFresh(Query query) {
    return query.members().path("fresh").asBoolean(false);
  }

  static List<Page> pagesOf(JsonNode answer) {
    return answer
        .required("results")
        .valueStream()
        .map(
            result -> {
              ObjectNode page = Reply.JSON.createObjectNode();
              page.set("snapshot", answer.get("snapshot")).set("token", answer.get("token"));
              return new Page(page.setAll((ObjectNode) result));
            })
        .toList();
  }
}
