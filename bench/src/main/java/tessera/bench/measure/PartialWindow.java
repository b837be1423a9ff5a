package tessera.bench.measure;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks a full first page by relevance when only some of the matches are known. A score's {@code
 * rank} part counts the lesser matches in the whole window, so only its order can be told. Every
 * other part is exact.
 */
final class PartialWindow {
  private static final int MAX_WINDOW = 1_000;
  private static final int DEFAULT_RANK_WEIGHT = 15;

  private PartialWindow() {}

  /**
   * @param known searches the known matches, among which are the hits
   */
  static boolean allows(
      ObjectNode search, List<JsonNode> hits, Function<ObjectNode, JsonNode> known) {
    ObjectNode all = search.deepCopy().put("limit", MAX_WINDOW);
    Map<String, JsonNode> shown = byId(known.apply(all).path("hits"));
    List<String> page = List.copyOf(byId(hits).keySet());
    if (page.size() < hits.size()
        || !shown.keySet().containsAll(page)
        || !hits.stream().allMatch(hit -> Json.same(shown.getOrDefault(id(hit), hit), hit))) {
      return false;
    }
    List<String> pins = search.path("pinned").valueStream().map(JsonNode::asString).toList();
    List<String> pinned =
        shown.keySet().stream().limit(page.size()).takeWhile(pins::contains).toList();
    if (!page.subList(0, pinned.size()).equals(pinned)) {
      return false;
    }

    // The window is filled in the default order, so what comes before a hit there is in it too.
    List<String> ranked = page.subList(pinned.size(), page.size());
    ObjectNode unscored =
        all.deepCopy()
            .retain("q", "synonyms", "typos", "prefix", "match", "filter", "exclude", "limit");
    List<String> filled = List.copyOf(byId(known.apply(unscored).path("hits")).keySet());
    int certain =
        filled.containsAll(ranked)
            ? ranked.stream().mapToInt(filled::indexOf).max().orElse(0)
            : filled.size();
    JsonNode scored = known.apply(all.put("scores", true));
    Map<String, JsonNode> rivals = new LinkedHashMap<>();
    for (int n = 0; n < scored.path("hits").size(); n++) {
      if (scored.path("scores").path(n).has("score")) {
        rivals.put(id(scored.path("hits").get(n)), scored.path("scores").get(n));
      }
    }
    List<String> inWindow = new ArrayList<>(filled.subList(0, certain));
    inWindow.addAll(ranked);
    inWindow.removeAll(pinned);
    rivals.keySet().retainAll(inWindow);

    var weight = new BigDecimal(search.at("/weights/rank").asInt(DEFAULT_RANK_WEIGHT));
    return areInOrder(ranked, rivals, weight);
  }

  private static boolean areInOrder(
      List<String> ids, Map<String, JsonNode> scores, BigDecimal weight) {
    Map<String, JsonNode> rivals = new HashMap<>(scores);
    for (String id : ids) {
      JsonNode hit = rivals.remove(id);
      if (hit == null || !rivals.values().stream().allMatch(it -> mayPrecede(hit, it, weight))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayPrecede(JsonNode hit, JsonNode rival, BigDecimal weight) {
    BigDecimal byRank = part(hit, "rank").subtract(part(rival, "rank")).multiply(weight);
    BigDecimal byRest = part(hit, "score").subtract(part(rival, "score")).subtract(byRank);
    return switch (byRank.signum()) {
      case 1 -> byRest.add(weight.abs()).signum() >= 0;
      case 0 -> byRest.signum() >= 0;
      default -> byRest.signum() > 0;
    };
  }

  private static BigDecimal part(JsonNode score, String name) {
    return score.required(name).decimalValue();
  }

  private static Map<String, JsonNode> byId(Iterable<JsonNode> hits) {
    Map<String, JsonNode> byId = new LinkedHashMap<>();
    hits.forEach(hit -> byId.put(id(hit), hit));
    return byId;
  }

  private static String id(JsonNode hit) {
    return hit.path("id").asString();
  }
}
