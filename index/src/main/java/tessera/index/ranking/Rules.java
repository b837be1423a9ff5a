package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.index.Json;
import tessera.index.text.Analysis;
import tessera.index.text.Tokens;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Stored rules, which add members to the searches for some words. */
final class Rules {
  private static final String WHOLE = "q";
  private static final String PHRASE = "contains";
  private static final String FILTER = "filter";
  private static final List<String> SCORING = List.of("boosts", "candidates");
  private static final List<String> MEMBERS =
      List.of(WHOLE, PHRASE, "pinned", FILTER, "boosts", "candidates");

  /** Each character of a script without spaces is a word here. */
  private static final int MAX_WORDS = 100;

  /** Rules are found on an event loop, before a long query is known to be heavy. */
  private static final int READ_CHARS = 1_000;

  private final NavigableMap<String, JsonNode> byName;
  private final Map<List<String>, List<String>> ofWhole = new HashMap<>();
  private final Map<List<String>, List<String>> ofPhrase = new HashMap<>();

  /** The length of the longest phrase, by its first word. */
  private final Map<String, Integer> longestFrom = new HashMap<>();

  Rules(NavigableMap<String, JsonNode> byName) {
    this.byName = byName;
    byName.forEach(
        (name, rule) -> {
          for (List<String> words : triggers(rule, WHOLE)) {
            ofWhole.computeIfAbsent(words, _ -> new ArrayList<>()).add(name);
          }
          for (List<String> words : triggers(rule, PHRASE)) {
            ofPhrase.computeIfAbsent(words, _ -> new ArrayList<>()).add(name);
            longestFrom.merge(words.getFirst(), words.size(), Math::max);
          }
        });
  }

  /** Checks a rule's triggers, and gives the search that has just what it adds. */
  static ObjectNode effectOf(JsonNode rule) {
    for (String name : rule.propertyNames()) {
      if (!MEMBERS.contains(name)) {
        throw INVALID_REQUEST.because("unknown member " + Json.excerpt(name));
      }
    }
    if (triggers(rule, WHOLE).size() + triggers(rule, PHRASE).size() == 0) {
      throw INVALID_REQUEST.because("needs q or contains");
    }
    ObjectNode search = Json.MAPPER.createObjectNode().put("sort", "relevance");
    return search.setAll(rule.asObject()).remove(List.of(WHOLE, PHRASE));
  }

  /** Those that a query's words set off, by their names. */
  NavigableMap<String, JsonNode> setOffBy(String text) {
    List<String> words = wordsOf(text.substring(0, Math.min(text.length(), READ_CHARS)));
    if (text.length() > READ_CHARS && !words.isEmpty()) {
      // It may be cut short, and a rule for just the words before it must not apply either.
      words.set(words.size() - 1, "");
    }
    NavigableMap<String, JsonNode> found = new TreeMap<>();
    Consumer<String> add = name -> found.put(name, byName.get(name));
    ofWhole.getOrDefault(words, List.of()).forEach(add);
    for (int from = 0; from < words.size(); from++) {
      int end = Math.min(words.size(), from + longestFrom.getOrDefault(words.get(from), 0));
      for (int to = from + 1; to <= end; to++) {
        ofPhrase.getOrDefault(words.subList(from, to), List.of()).forEach(add);
      }
    }
    return found;
  }

  /** Changes none of the search's values in place, since other searches may share them. */
  static void addTo(ObjectNode search, Map<String, JsonNode> rules, boolean isScored) {
    ObjectNode filters = search.putObject(Ranking.RULES);
    rules.forEach(
        (name, rule) -> {
          append(search, "pinned", rule.path("pinned"));
          for (String member : isScored ? SCORING : List.<String>of()) {
            append(search, member, rule.path(member));
          }
          if (rule.hasNonNull(FILTER)) {
            filters.set(name, rule.get(FILTER));
          }
        });
  }

  /**
   * A member that is no list is left to be refused. Each rule is valid by itself, but no shopper is
   * to be refused for setting off several, so the first entry that does not fit ends its list.
   */
  private static void append(ObjectNode object, String member, JsonNode further) {
    if (!further.isEmpty() && (!object.hasNonNull(member) || object.get(member).isArray())) {
      ArrayNode both = object.arrayNode();
      object.path(member).forEach(both::add);
      object.set(member, both);
      for (JsonNode entry : further) {
        both.add(entry);
        if (!ListLimits.allow(object)) {
          both.remove(both.size() - 1);
          return;
        }
      }
    }
  }

  private static List<List<String>> triggers(JsonNode rule, String member) {
    JsonNode given = rule.path(member);
    List<List<String>> all = new ArrayList<>();
    for (JsonNode text : given.isArray() || !rule.hasNonNull(member) ? given : List.of(given)) {
      all.add(wordsOf(text.stringValue("")));
      if (all.getLast().isEmpty() || all.getLast().size() > MAX_WORDS) {
        throw INVALID_REQUEST.because(
            "%s: must be a text of 1 to %d words or characters of a script without spaces, or a list of such"
                .formatted(member, MAX_WORDS));
      }
    }
    return all;
  }

  private static List<String> wordsOf(String text) {
    return Tokens.withSymbols(Analysis.wellFormed(text));
  }
}
