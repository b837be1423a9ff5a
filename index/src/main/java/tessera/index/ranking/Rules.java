package tessera.index.ranking;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import tessera.index.Json;
import tessera.index.text.Plurals;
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

  private static final int MAX_WORDS = 10;

  /** Rules are found on an event loop, before a long query is known to be heavy. */
  private static final int READ_CHARS = 1_000;

  private static final Pattern RULED_OUT = Pattern.compile("(?<!\\S)-(\"[^\"]*+\"|\\p{L}\\S*+)");

  private final NavigableMap<String, JsonNode> byName;
  private final Map<List<String>, List<String>> ofWhole = new HashMap<>();
  private final Map<List<String>, List<String>> ofPhrase = new HashMap<>();
  private int longestPhrase;

  Rules(NavigableMap<String, JsonNode> byName) {
    this.byName = byName;
    byName.forEach(
        (name, rule) -> {
          for (List<String> words : triggers(rule, WHOLE)) {
            ofWhole.computeIfAbsent(words, _ -> new ArrayList<>()).add(name);
          }
          for (List<String> words : triggers(rule, PHRASE)) {
            ofPhrase.computeIfAbsent(words, _ -> new ArrayList<>()).add(name);
            longestPhrase = Math.max(longestPhrase, words.size());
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

  /** Those that a query sets off, in order of their names. */
  List<JsonNode> setOffBy(String q) {
    String read = q.substring(0, Math.min(q.length(), READ_CHARS));
    List<String> words =
        wordsOf(read.contains("-") ? RULED_OUT.matcher(read).replaceAll("") : read);
    NavigableSet<String> names = new TreeSet<>(ofWhole.getOrDefault(words, List.of()));
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 1; to <= Math.min(words.size(), from + longestPhrase); to++) {
        names.addAll(ofPhrase.getOrDefault(words.subList(from, to), List.of()));
      }
    }
    return names.stream().map(byName::get).toList();
  }

  /** Changes none of the search's values in place, since other searches may share them. */
  static void addTo(ObjectNode search, Collection<JsonNode> rules, boolean isScored) {
    ArrayNode filters = search.arrayNode();
    for (JsonNode rule : rules) {
      append(search, "pinned", rule.path("pinned"));
      for (String member : isScored ? SCORING : List.<String>of()) {
        append(search, member, rule.path(member));
      }
      if (rule.hasNonNull(FILTER)) {
        filters.add(rule.get(FILTER));
      }
    }
    search.set(Ranking.RULES, filters);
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
            "%s: must be a text of 1 to %d words, or a list of such".formatted(member, MAX_WORDS));
      }
    }
    return all;
  }

  private static List<String> wordsOf(String text) {
    return Tokens.of(text).stream().map(Plurals::fold).toList();
  }
}
