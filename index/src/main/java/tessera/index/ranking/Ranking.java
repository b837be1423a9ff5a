package tessera.index.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A snapshot's presets, models and rules. Each is parsed when a search first needs it. */
public final class Ranking {
  public static final Ranking NONE = new Ranking(Map.of());

  /** The preset that is built in. A stored one may build on it. */
  public static final String SHOPPER = "shopper";

  /**
   * A search's member, which is true or false as it is sent. Where rules apply it becomes an object
   * of their filters by their names, which are kept apart so that they take neither the limits nor
   * the centre of its own.
   */
  public static final String RULES = "rules";

  private final Map<String, String> entries;
  private final boolean hasRules;
  private final Map<String, JsonNode> presets = new ConcurrentHashMap<>();
  private final Map<String, TreeModel> models = new ConcurrentHashMap<>();

  /** Threads race for it. */
  private volatile @Nullable Rules rules;

  /**
   * @param entries the JSON of each, by its {@link EntryKind#key}
   */
  public Ranking(Map<String, String> entries) {
    this.entries = entries;
    hasRules = entries.keySet().stream().anyMatch(EntryKind.RULES::has);
  }

  public boolean hasRules() {
    return hasRules;
  }

  /** The members of the stored preset of this name, if there is one. */
  public @Nullable JsonNode preset(String name) {
    String json = name.equals(SHOPPER) ? null : entries.get(EntryKind.PRESETS.key(name));
    return json == null ? null : presets.computeIfAbsent(name, _ -> parse(json));
  }

  /**
   * A search with what the rules add, or the same object if none applies.
   *
   * @param words what the search's parser leaves of its {@code q} once it has read the operators
   * @param isScored whether the search is in order of relevance
   */
  public JsonNode withRules(JsonNode search, String words, boolean isScored) {
    Map<String, JsonNode> applying = hasRules ? rules().setOffBy(words) : Map.of();
    if (applying.isEmpty()) {
      return search;
    }
    ObjectNode ruled = Json.MAPPER.createObjectNode().setAll(search.asObject());
    Rules.addTo(ruled, applying, isScored);
    return ruled;
  }

  /**
   * The stored model of this name.
   *
   * @throws Refusal if there is none
   */
  public TreeModel model(String name) {
    String json = entries.get(EntryKind.MODELS.key(name));
    if (json == null) {
      throw INVALID_REQUEST.because("no model " + Json.excerpt(name) + " is stored");
    }
    return models.computeIfAbsent(name, _ -> TreeModel.of(parse(json)));
  }

  /** The search that has just what a preset or a rule adds. */
  public static ObjectNode effectOf(String key, String json) {
    return EntryKind.RULES.has(key) ? Rules.effectOf(parse(json)) : parse(json).asObject();
  }

  private Rules rules() {
    Rules known = rules;
    if (known == null) {
      NavigableMap<String, JsonNode> byName = new TreeMap<>();
      entries.forEach(
          (key, json) -> {
            if (EntryKind.RULES.has(key)) {
              byName.put(EntryKind.RULES.nameIn(key), parse(json));
            }
          });
      known = new Rules(byName);
      rules = known;
    }
    return known;
  }

  private static JsonNode parse(String json) {
    return Json.read(json.getBytes(UTF_8));
  }
}
