package tessera.index.text;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * What else a query's words and phrases find. Only queries are widened, so new rules need no new
 * segments. Immutable.
 *
 * <pre>
 * [{"words": ["sofa", "couch"]},                    each finds the others
 *  {"from": ["apple phone"], "to": ["iphone"]}]     the first also find the second
 * </pre>
 */
public final class Synonyms {
  public static final int MAX_PHRASE_WORDS = 8;
  private static final int MAX_PER_PHRASE = 100;

  public static final Synonyms NONE = new Synonyms(Json.MAPPER.createArrayNode());

  private final Map<List<String>, Set<List<String>>> byPhrase = new HashMap<>();
  private final Set<BytesRef> firstWords = new HashSet<>();

  private Synonyms(JsonNode rules) {
    require(rules.isArray(), "must be a list of rules");
    for (int i = 0; i < rules.size(); i++) {
      try {
        addRule(rules.get(i));
      } catch (Refusal refusal) {
        throw refusal.at("rule " + (i + 1));
      }
    }
  }

  /**
   * Reads a list of rules.
   *
   * @throws Refusal naming the rule and the cause
   */
  public static Synonyms parse(JsonNode rules) {
    return new Synonyms(rules);
  }

  /** False if no rule applies to a query of these words, in whatever order. */
  public boolean mayApplyTo(List<BytesRef> words) {
    return !firstWords.isEmpty() && words.stream().anyMatch(firstWords::contains);
  }

  /** The other phrases that this one finds. Rules are not chained. */
  public Set<List<String>> of(List<String> phrase) {
    return byPhrase.getOrDefault(phrase, Set.of());
  }

  private void addRule(JsonNode rule) {
    Set<String> members = Set.copyOf(rule.propertyNames());
    boolean mutual = members.equals(Set.of("words"));
    require(mutual || members.equals(Set.of("from", "to")), "must have words, or from and to");
    List<List<String>> from = phrases(rule, mutual ? "words" : "from");
    List<List<String>> to = mutual ? from : phrases(rule, "to");
    require(!mutual || from.size() > 1, "words: must hold at least two phrases");
    for (List<String> phrase : from) {
      firstWords.add(new BytesRef(phrase.getFirst()));
      Set<List<String>> others = byPhrase.computeIfAbsent(phrase, _ -> new LinkedHashSet<>());
      to.stream().filter(other -> !other.equals(phrase)).forEach(others::add);
      if (others.size() > MAX_PER_PHRASE) {
        throw TOO_LARGE.because(
            "gives %s more than %d synonyms"
                .formatted(Json.excerpt(String.join(" ", phrase)), MAX_PER_PHRASE));
      }
    }
  }

  /** One phrase may stand without a list. */
  private static List<List<String>> phrases(JsonNode rule, String member) {
    JsonNode given = rule.get(member);
    List<List<String>> phrases = new ArrayList<>();
    for (JsonNode phrase : given.isArray() ? given.values() : List.of(given)) {
      require(
          phrase.isString() && UnicodeUtil.validUTF16String(phrase.stringValue()),
          member + ": must be a string or a list of strings");
      List<String> words =
          QueryWord.allOf(phrase.stringValue()).stream().map(QueryWord::word).toList();
      if (words.isEmpty() || words.size() > MAX_PHRASE_WORDS) {
        throw INVALID_REQUEST.because(
            "%s: %s must hold from 1 to %d words"
                .formatted(member, Json.excerpt(phrase.stringValue()), MAX_PHRASE_WORDS));
      }
      phrases.add(words);
    }
    require(!phrases.isEmpty(), member + ": must not be empty");
    return phrases;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }
}
