package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.index.schema.Schema;
import tessera.index.text.Tokens;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a snapshot's stored presets, rules and models add to a search. */
final class StoredRankings {
  /** Under this member a search is given the models. */
  static final String MODELS = "$models";

  /** Under these, its own filter and the rules' by name, all of which {@code filter} has too. */
  static final String OWN_FILTER = "$filter";

  static final String RULE_FILTERS = "$rules";

  /** Under this one, the stored rules, unless it skips them. */
  static final String STORED_RULES = "$stored rules";

  private static final List<String> OF_RELEVANCE =
      List.of("score", "scores", "window", "weights", "boosts", "candidates");

  private StoredRankings() {}

  static JsonNode apply(JsonNode stored, JsonNode sent, Schema schema) {
    if (stored.isEmpty()) {
      return sent;
    }
    ObjectNode search = sent.deepCopy().asObject();
    JsonNode preset = stored.path("presets").path(sent.path("preset").asString("")).deepCopy();
    if (preset.isObject()) {
      if (sent.has("sort") && !Scoring.isAskedFor(sent)) {
        preset.asObject().remove(OF_RELEVANCE);
      }
      search.remove("preset");
      preset.forEachEntry(search::putIfAbsent);
      preset.path("params").forEachEntry(search.withObjectProperty("params")::putIfAbsent);
    }
    if (search.path("rules").asBoolean(true)) {
      search.set(STORED_RULES, stored.path("rules"));
      setOffBy(search, schema).forEach((name, rule) -> add(name, rule, search));
    }
    return search.set(MODELS, stored.path("models"));
  }

  /** Those of a search's {@link #STORED_RULES}, by name. */
  static NavigableMap<String, JsonNode> setOffBy(JsonNode search, Schema schema) {
    List<String> words = wordsOf(new Phrases(schema).read(search).words());
    NavigableMap<String, JsonNode> rules = new TreeMap<>();
    search.path(STORED_RULES).forEachEntry(rules::put);
    rules.values().removeIf(rule -> !isSetOff(rule, words));
    return rules;
  }

  private static boolean isSetOff(JsonNode rule, List<String> words) {
    return triggers(rule, "q").anyMatch(words::equals)
        || triggers(rule, "contains").anyMatch(own -> Collections.indexOfSubList(words, own) >= 0);
  }

  private static Stream<List<String>> triggers(JsonNode rule, String member) {
    return Json.values(rule.path(member)).stream().map(text -> wordsOf(text.stringValue()));
  }

  private static List<String> wordsOf(String text) {
    return Tokens.withSymbols(text.replaceAll("\\p{Cs}", " "));
  }

  private static void add(String name, JsonNode rule, ObjectNode search) {
    boolean isScored = Scoring.isAskedFor(Search.speltOut(search));
    for (String list : isScored ? List.of("pinned", "boosts", "candidates") : List.of("pinned")) {
      rule.path(list)
          .valueStream()
          .takeWhile(each -> fits(search.deepCopy(), list, each))
          .forEach(each -> search.withArrayProperty(list).add(each));
    }
    if (rule.has("filter")) {
      search.putIfAbsent(OWN_FILTER, search.withObjectProperty("filter").deepCopy());
      search.withObjectProperty(RULE_FILTERS).set(name, rule.get("filter"));
      search.withObjectProperty("filter").withArrayProperty("$and").add(rule.get("filter"));
    }
  }

  private static boolean fits(ObjectNode search, String list, JsonNode entry) {
    search.withArrayProperty(list).add(entry);
    List<Integer> limits = new ArrayList<>();
    for (JsonNode own : search.path("candidates")) {
      limits.add(
          own.path("limit").asInt(own.has("positions") ? 3 * own.get("positions").size() : 100));
    }
    for (JsonNode boost : search.path("boosts")) {
      if (boost.has("candidates")) {
        limits.add(boost.get("candidates").asInt());
      }
    }
    return search.path("pinned").size() <= 100
        && search.path("boosts").size() <= 32
        && limits.size() <= 8
        && limits.stream().mapToInt(Integer::intValue).sum() <= 1000;
  }
}
