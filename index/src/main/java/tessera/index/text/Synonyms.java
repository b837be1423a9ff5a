package tessera.index.text;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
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
  private static final int MAX_PHRASE_WORDS = 8;
  private static final int MAX_PER_PHRASE = 100;

  /** Fewer letters are the start of too many phrases to say which is meant. */
  private static final int MIN_START_LETTERS = 4;

  public static final Synonyms NONE = parse(Json.MAPPER.createArrayNode(), Analysis.OLDEST);

  private final Analysis analysis;

  /** By {@link #keyOf}. */
  private final Map<String, Set<List<String>>> byPhrase = new HashMap<>();

  private final NavigableSet<String> sortedKeys = new TreeSet<>();

  /** Each word of the phrases that have synonyms, in the singular and the plural. */
  private final Set<String> spellings = new HashSet<>();

  private Synonyms(JsonNode rules, Analysis analysis) {
    this.analysis = analysis;
    require(rules.isArray(), "must be a list of rules");
    for (int i = 0; i < rules.size(); i++) {
      try {
        addRule(rules.get(i));
      } catch (Refusal refusal) {
        throw refusal.at("rule " + (i + 1));
      }
    }
    sortedKeys.addAll(analysis.isExtended() ? byPhrase.keySet() : Set.of());
  }

  /**
   * Checks a list of rules. The limits go by the oldest analysis, whichever is in force, so that no
   * re-index can make the rules invalid.
   *
   * @throws Refusal naming the rule and the cause
   */
  public static void check(JsonNode rules) {
    var _ = parse(rules, Analysis.OLDEST);
  }

  /** Reads rules that {@link #check} has taken. */
  public static Synonyms parse(JsonNode rules, Analysis analysis) {
    return new Synonyms(rules, analysis);
  }

  /** The synonyms of a query's phrases. Rules are not chained. */
  public List<Alternative> of(ParsedQuery query) {
    if (byPhrase.isEmpty()) {
      return List.of();
    }
    List<Alternative> found = new ArrayList<>(0);
    List<String> forms = query.forms();
    addAround(forms, 0, forms.size() - 1, found);
    if (query.unfinished() != null) {
      addCompletions(forms, query.unfinished().typed(), found);
    }
    return found;
  }

  /**
   * The synonyms that a query would have if the word at an index were spelt as a rule spells it.
   */
  public List<Alternative> despiteTypo(ParsedQuery query, int index) {
    QueryWord word = query.words().get(index);
    List<Alternative> found = new ArrayList<>(0);
    if (spellings.isEmpty() || !word.mayHaveTypoIfUnknown()) {
      return found;
    }
    int edits = Math.max(1, word.maxTypos());
    var near =
        new CharacterRunAutomaton(new LevenshteinAutomata(word.typed(), true).toAutomaton(edits));
    List<String> forms = query.forms();
    for (String meant : spellings) {
      if (near.run(meant)) {
        forms.set(index, Plurals.fold(meant));
        addAround(forms, index, index, found);
      }
    }
    return found;
  }

  /** Tries each phrase that has any of the words from one index to another, both included. */
  private void addAround(List<String> forms, int first, int last, List<Alternative> found) {
    for (int from = Math.max(0, first + 1 - MAX_PHRASE_WORDS); from <= last; from++) {
      int end = Math.min(forms.size(), from + MAX_PHRASE_WORDS);
      for (int to = Math.max(from, first) + 1; to <= end; to++) {
        add(keyOf(forms.subList(from, to)), from, to, found);
      }
    }
  }

  private void addCompletions(List<String> forms, String start, List<Alternative> found) {
    List<String> typed = new ArrayList<>(forms);
    typed.set(typed.size() - 1, start);
    for (int from = Math.max(0, typed.size() - MAX_PHRASE_WORDS); from < typed.size(); from++) {
      String key = keyOf(typed.subList(from, typed.size()));
      if (key.length() >= MIN_START_LETTERS) {
        for (String whole : sortedKeys.subSet(key, key + Character.MAX_VALUE)) {
          add(whole, from, typed.size(), found);
        }
      }
    }
  }

  private void add(String key, int from, int to, List<Alternative> found) {
    for (List<String> synonym : byPhrase.getOrDefault(key, Set.of())) {
      found.add(new Alternative(from, to, synonym));
    }
  }

  /** From analysis 2 on, "t shirt" is the phrase "tshirt". Two numbers stay apart. */
  private String keyOf(List<String> phrase) {
    if (phrase.size() == 1) {
      return phrase.getFirst();
    }
    StringBuilder key = new StringBuilder();
    for (String word : phrase) {
      boolean numbers = Ascii.isDigitAt(key, key.length() - 1) && Ascii.isDigitAt(word, 0);
      key.append(!key.isEmpty() && (numbers || !analysis.isExtended()) ? " " : "").append(word);
    }
    return key.toString();
  }

  private void addRule(JsonNode rule) {
    Set<String> members = Set.copyOf(rule.propertyNames());
    boolean mutual = members.equals(Set.of("words"));
    require(mutual || members.equals(Set.of("from", "to")), "must have words, or from and to");
    List<List<String>> from = phrases(rule, mutual ? "words" : "from");
    List<List<String>> to = mutual ? from : phrases(rule, "to");
    requireOfOldest(!mutual || from.size() > 1, "words: must hold at least two phrases");
    for (List<String> phrase : from) {
      phrase.stream()
          .filter(word -> analysis.isExtended() && !Alphabets.of(word).isEmpty())
          .forEach(word -> spellings.addAll(Plurals.spellings(word)));
      Set<List<String>> others =
          byPhrase.computeIfAbsent(keyOf(phrase), _ -> new LinkedHashSet<>());
      for (List<String> other : to) {
        if (analysis.isExtended()) {
          others.addAll(List.of(other, List.of(keyOf(other))));
        } else if (!other.equals(phrase)) {
          others.add(other);
        }
      }
      if (others.size() > MAX_PER_PHRASE && !analysis.isExtended()) {
        throw TOO_LARGE.because(
            "gives %s more than %d synonyms"
                .formatted(Json.excerpt(String.join(" ", phrase)), MAX_PER_PHRASE));
      }
    }
  }

  /** One phrase may stand without a list. */
  private List<List<String>> phrases(JsonNode rule, String member) {
    JsonNode given = rule.get(member);
    List<List<String>> phrases = new ArrayList<>();
    for (JsonNode phrase : given.isArray() ? given.values() : List.of(given)) {
      require(
          phrase.isString() && UnicodeUtil.validUTF16String(phrase.stringValue()),
          member + ": must be a string or a list of strings");
      List<String> forms = analysis.parse(phrase.stringValue(), false).forms();
      if (!forms.isEmpty() && forms.size() <= MAX_PHRASE_WORDS) {
        phrases.add(forms);
      } else if (!analysis.isExtended()) {
        throw INVALID_REQUEST.because(
            "%s: %s must hold from 1 to %d words"
                .formatted(member, Json.excerpt(phrase.stringValue()), MAX_PHRASE_WORDS));
      }
    }
    requireOfOldest(!phrases.isEmpty(), member + ": must not be empty");
    return phrases;
  }

  private void requireOfOldest(boolean holds, String otherwise) {
    require(holds || analysis.isExtended(), otherwise);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }
}
