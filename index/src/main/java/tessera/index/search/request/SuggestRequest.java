package tessera.index.search.request;

import java.util.List;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A request for suggestions alone. It stands for a search, whose hits are read but not shown. */
public final class SuggestRequest {
  private static final List<String> MEMBERS =
      List.of("q", "in", "typos", "scope", "filter", "exclude", "limit");

  private static final int DEFAULT_LIMIT = 5;
  private static final int HITS_READ = 50;

  private SuggestRequest() {}

  /**
   * The members of that search, for {@link SearchRequest#parseForSuggestions}.
   *
   * @throws Refusal naming the member and the cause
   */
  public static JsonNode asSearch(ObjectNode members) {
    int limit =
        new RequestBody(members, MEMBERS)
            .read("limit", SearchRequest::suggestionCount)
            .orElse(DEFAULT_LIMIT);
    ObjectNode search = Json.MAPPER.createObjectNode().setAll(members);
    // No word is given up, since a suggestion should lead to listings that have all of it.
    return search
        .put("preset", "shopper")
        .put("prefix", true)
        .put("match", "all")
        .put("sort", "best_match")
        .put("suggest", limit)
        .put("limit", HITS_READ)
        .put("count_up_to", 0)
        .set("fields", search.arrayNode());
  }
}
