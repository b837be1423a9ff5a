package tessera.index.ranking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.List;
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
   * A search's member, which is true or false as it is sent. Where rules apply it becomes the list
   * of their filters, which are kept apart so that they take neither the limits nor the centre of
   * its own.
   */
  public static final String RULES = "rules";

  /** The members of a search that only {@code "sort": "relevance"} takes. */
  public static final List<String> SCORING_MEMBERS =
      List.of("window", "weights", "boosts", "candidates", "scores", "score");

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

  /**
   * A search with what its stored preset and the rules add, or the same object if they add nothing.
   * Call it once for a search, since rules would add their members again.
   */
  public JsonNode spellOut(JsonNode search) {
    requireNoRuleFilters(search);
    if (entries.isEmpty() || !search.isObject()) {
      return search;
    }
    JsonNode preset = preset(search.path("preset").stringValue(SHOPPER));
    JsonNode full = preset == null ? search : withPreset(search, preset);
    if (!hasRules || !full.path("q").isString() || !full.path(RULES).booleanValue(true)) {
      return full;
    }
    List<JsonNode> applying = rules().setOffBy(full.get("q").stringValue());
    if (applying.isEmpty()) {
      return full;
    }
    ObjectNode ruled = Json.MAPPER.createObjectNode().setAll(full.asObject());
    Rules.addTo(ruled, applying, isScored(full));
    return ruled;
  }

  /** Takes the members that a client has sent, or a preset's. */
  public static void requireNoRuleFilters(JsonNode members) {
    if (members.hasNonNull(RULES) && !members.get(RULES).isBoolean()) {
      throw INVALID_REQUEST.because(RULES + ": must be true or false");
    }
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

  /** Whether a search, with its stored preset spelt out, is in order of relevance. */
  public static boolean isScored(JsonNode search) {
    JsonNode sort = search.path("sort");
    return search.hasNonNull("sort")
        ? (sort.isArray() && sort.size() == 1 ? sort.get(0) : sort)
            .stringValue("")
            .equals("relevance")
        : search.hasNonNull("preset") || search.hasNonNull("score") || search.hasNonNull("similar");
  }

  private @Nullable JsonNode preset(String name) {
    String json = name.equals(SHOPPER) ? null : entries.get(EntryKind.PRESETS.key(name));
    return json == null ? null : presets.computeIfAbsent(name, _ -> parse(json));
  }

  private static JsonNode withPreset(JsonNode search, JsonNode preset) {
    ObjectNode all = Json.MAPPER.createObjectNode().setAll(preset.asObject());
    // A shopper who sorts by price has no use for the preset's scores.
    if (search.hasNonNull("sort") && !isScored(search)) {
      all.remove(SCORING_MEMBERS);
    }
    search.forEachEntry(
        (name, own) -> {
          if (name.equals("params") && own.isObject() && preset.hasNonNull(name)) {
            ObjectNode both = all.putObject(name).setAll(preset.get(name).asObject());
            own.propertyStream()
                .filter(each -> !each.getValue().isNull())
                .forEach(each -> both.set(each.getKey(), each.getValue()));
          } else if (!own.isNull() && !name.equals("preset")) {
            all.set(name, own);
          }
        });
    return all;
  }

  private Rules rules() {
    Rules known = rules;
    if (known == null) {
      NavigableMap<String, JsonNode> byName = new TreeMap<>();
      entries.forEach(
          (key, json) -> {
            if (EntryKind.RULES.has(key)) {
              byName.put(key, parse(json));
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
