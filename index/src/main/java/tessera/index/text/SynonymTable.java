package tessera.index.text;

import static java.util.stream.Collectors.joining;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.Json;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * The rules of {@link Synonyms} under one analysis. Each phrase is held once, and leads to its
 * rules, so the table is of the order of their JSON in size. Immutable.
 */
final class SynonymTable {
  static final int MAX_PHRASE_WORDS = 8;
  private static final int MAX_PER_PHRASE = 100;

  private final Analysis analysis;

  /** By number, with spaces between their words. */
  private final List<String> phrases;

  /** By rule, the numbers of the phrases that it leads to. */
  private final int[][] targets;

  /** Sorted; see {@link Phrase#key}. Under the oldest analysis, words with spaces between. */
  private final List<String> keys;

  private final int[][] rulesOfKeys;

  /** Each word of the phrases that have synonyms, in the singular and the plural. */
  final List<String> spellings;

  /** Under the oldest analysis it throws a {@link Refusal} that names the rule and the cause. */
  SynonymTable(JsonNode rules, Analysis analysis) {
    this.analysis = analysis;
    require(rules.isArray(), "must be a list of rules");
    Draft draft = new Draft();
    targets = new int[rules.size()][];
    for (int rule = 0; rule < targets.length; rule++) {
      try {
        targets[rule] = draft.add(rule, rules.get(rule));
      } catch (Refusal refusal) {
        throw refusal.at("rule " + (rule + 1));
      }
    }
    phrases = new PackedStrings(draft.numbers.keySet());
    keys = new PackedStrings(draft.rulesByKey.keySet());
    rulesOfKeys = draft.rulesOfKeys();
    spellings = new PackedStrings(draft.spellings);
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  Reader reader() {
    return new Reader();
  }

  /** Looks up the phrases of one query, and makes the words of each synonym just once. */
  final class Reader {
    private final Map<Integer, List<String>> made = new HashMap<>();

    /** The synonyms of some words of a query, each once. */
    Set<List<String>> of(List<TypedWord> words) {
      Set<List<String>> synonyms = new LinkedHashSet<>();
      if (analysis.isExtended()) {
        Phrase.ofQuery(words, false)
            .forEach(phrase -> addOfKeys(phrase, (char) (Phrase.SEPARATOR + 1), synonyms));
      } else {
        addOfKeys(new Phrase(spaced(words), ""), (char) (Phrase.SEPARATOR + 1), synonyms);
        synonyms.remove(wordsOf(spaced(words)));
      }
      return synonyms;
    }

    /** The synonyms of all phrases that start so, each once. The oldest analysis has none. */
    Set<List<String>> ofStart(Phrase start) {
      Set<List<String>> synonyms = new LinkedHashSet<>();
      if (analysis.isExtended()) {
        addOfKeys(start, Character.MAX_VALUE, synonyms);
      }
      return synonyms;
    }

    /** Takes the keys that start with a phrase's text, and whose next char is below a bound. */
    private void addOfKeys(Phrase phrase, char bound, Set<List<String>> synonyms) {
      int from = placeOf(phrase.text());
      if (from < keys.size() && keys.get(from).startsWith(phrase.text())) {
        IntStream.range(from, placeOf(phrase.text() + bound))
            .filter(key -> phrase.fits(keys.get(key)))
            .flatMap(key -> IntStream.of(rulesOfKeys[key]))
            .distinct()
            .flatMap(rule -> IntStream.of(targets[rule]))
            .forEach(
                number ->
                    synonyms.add(made.computeIfAbsent(number, _ -> wordsOf(phrases.get(number)))));
      }
    }
  }

  private int placeOf(String key) {
    int index = Collections.binarySearch(keys, key);
    return index < 0 ? -index - 1 : index;
  }

  /** Those of a rule's phrase, both with its stop words and without. */
  private static Stream<Phrase> spellingsOf(List<TypedWord> phrase) {
    List<TypedWord> counted = counted(phrase);
    Stream<Phrase> spellings = Phrase.ofRule(counted).stream();
    return counted.size() == phrase.size()
        ? spellings
        : Stream.concat(spellings, Phrase.ofRule(phrase).stream());
  }

  static List<TypedWord> counted(List<TypedWord> words) {
    return words.stream().allMatch(TypedWord::counts)
        ? words
        : words.stream().filter(TypedWord::counts).toList();
  }

  private static String spaced(List<TypedWord> words) {
    return words.size() == 1
        ? words.getFirst().word().word()
        : counted(words).stream().map(typed -> typed.word().word()).collect(joining(" "));
  }

  private static List<String> wordsOf(String phrase) {
    return List.of(phrase.split(" ", -1));
  }

  /** What is needed only while the rules are read. */
  private final class Draft {
    final Map<String, Integer> numbers = new LinkedHashMap<>();
    final SortedMap<String, List<Integer>> rulesByKey = new TreeMap<>();
    final Set<String> spellings = new LinkedHashSet<>();

    /** Returns the rule's targets. */
    int[] add(int index, JsonNode rule) {
      boolean mutual = rule.size() == 1 && rule.has("words");
      require(
          mutual || (rule.size() == 2 && rule.has("from") && rule.has("to")),
          "must have words, or from and to");
      List<List<TypedWord>> from = phrases(rule, mutual ? "words" : "from");
      List<List<TypedWord>> to = mutual ? from : phrases(rule, "to");
      requireOfOldest(!mutual || from.size() > 1, "words: must hold at least two phrases");
      for (List<TypedWord> phrase : from) {
        if (analysis.isExtended()) {
          counted(phrase).stream()
              .map(typed -> typed.word().word())
              .filter(word -> !Alphabets.of(word).isEmpty())
              .forEach(word -> spellings.addAll(Plurals.spellings(word)));
          spellingsOf(phrase).forEach(spelling -> lead(spelling.key(), index));
        } else {
          lead(spaced(phrase), index);
        }
      }
      return to.stream()
          .flatMap(this::waysToList)
          .mapToInt(phrase -> numbers.computeIfAbsent(phrase, _ -> numbers.size()))
          .distinct()
          .toArray();
    }

    private void lead(String key, int rule) {
      List<Integer> own = rulesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
      if (own.isEmpty() || own.getLast() != rule) {
        own.add(rule);
      }
    }

    /** From analysis 2 on, a listing may have a phrase as one word. */
    private Stream<String> waysToList(List<TypedWord> phrase) {
      Stream<String> apart = Stream.of(spaced(phrase));
      return analysis.isExtended() && phrase.size() > 1
          ? Stream.concat(
              apart, spellingsOf(phrase).map(Phrase::text).filter(text -> text.indexOf(' ') < 0))
          : apart;
    }

    int[][] rulesOfKeys() {
      int[][] rules = new int[rulesByKey.size()][];
      int[] marks = new int[numbers.size()];
      int index = 0;
      for (Map.Entry<String, List<Integer>> key : rulesByKey.entrySet()) {
        rules[index] = usefulRules(key.getKey(), key.getValue(), marks, index + 1);
        index++;
      }
      return rules;
    }

    /**
     * Those that give a key something new. Phrases that it has already get its mark.
     *
     * @throws Refusal under the oldest analysis, if they give it too much
     */
    private int[] usefulRules(String key, List<Integer> rules, int[] marks, int mark) {
      if (analysis.isExtended() && rules.size() == 1) {
        return new int[] {rules.getFirst()};
      }
      Integer itself = numbers.get(key);
      if (!analysis.isExtended() && itself != null) {
        marks[itself] = mark;
      }
      IntStream.Builder useful = IntStream.builder();
      int count = 0;
      for (int rule : rules) {
        int before = count;
        for (int phrase : targets[rule]) {
          count += marks[phrase] == mark ? 0 : 1;
          marks[phrase] = mark;
        }
        if (count > MAX_PER_PHRASE && !analysis.isExtended()) {
          throw TOO_LARGE.because(
              "rule %d: gives %s more than %d synonyms"
                  .formatted(rule + 1, Json.excerpt(key), MAX_PER_PHRASE));
        }
        if (count > before) {
          useful.add(rule);
        }
      }
      return useful.build().toArray();
    }
  }

  /** One phrase may stand without a list. */
  private List<List<TypedWord>> phrases(JsonNode rule, String member) {
    JsonNode given = rule.get(member);
    List<List<TypedWord>> phrases = new ArrayList<>();
    for (JsonNode phrase : given.isArray() ? given.values() : List.of(given)) {
      require(
          phrase.isString() && UnicodeUtil.validUTF16String(phrase.stringValue()),
          member + ": must be a string or a list of strings");
      List<TypedWord> words = analysis.parse(phrase.stringValue(), false).typed();
      if (!words.isEmpty() && counted(words).size() <= MAX_PHRASE_WORDS) {
        phrases.add(words);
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
