package tessera.index.text;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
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

  /** Sorted; see {@link #keyOf}. */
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

  /** From analysis 2 on, "t shirt" is the phrase "tshirt". Two numbers stay apart. */
  String keyOf(List<String> phrase) {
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

  /** The synonyms of the phrase with this key, each once. */
  Set<List<String>> of(String key) {
    int index = Collections.binarySearch(keys, key);
    if (index < 0) {
      return Set.of();
    }
    Set<List<String>> synonyms = ofKeys(index, index + 1);
    if (!analysis.isExtended()) {
      synonyms.remove(wordsOf(key));
    }
    return synonyms;
  }

  /** The synonyms of all phrases whose keys start so, each once. The oldest analysis has none. */
  Set<List<String>> ofStart(String start) {
    return analysis.isExtended()
        ? ofKeys(placeOf(start), placeOf(start + Character.MAX_VALUE))
        : Set.of();
  }

  private int placeOf(String key) {
    int index = Collections.binarySearch(keys, key);
    return index < 0 ? -index - 1 : index;
  }

  private Set<List<String>> ofKeys(int from, int to) {
    Set<List<String>> synonyms = new LinkedHashSet<>();
    IntStream.range(from, to)
        .flatMap(key -> IntStream.of(rulesOfKeys[key]))
        .distinct()
        .flatMap(rule -> IntStream.of(targets[rule]))
        .mapToObj(number -> wordsOf(phrases.get(number)))
        .forEach(
            words -> {
              synonyms.add(words);
              if (analysis.isExtended()) {
                synonyms.add(List.of(keyOf(words)));
              }
            });
    return synonyms;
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
      List<List<String>> from = phrases(rule, mutual ? "words" : "from");
      List<List<String>> to = mutual ? from : phrases(rule, "to");
      requireOfOldest(!mutual || from.size() > 1, "words: must hold at least two phrases");
      for (List<String> phrase : from) {
        phrase.stream()
            .filter(word -> analysis.isExtended() && !Alphabets.of(word).isEmpty())
            .forEach(word -> spellings.addAll(Plurals.spellings(word)));
        List<Integer> own = rulesByKey.computeIfAbsent(keyOf(phrase), _ -> new ArrayList<>(1));
        if (own.isEmpty() || own.getLast() != index) {
          own.add(index);
        }
      }
      return to.stream()
          .map(words -> String.join(" ", words))
          .mapToInt(phrase -> numbers.computeIfAbsent(phrase, _ -> numbers.size()))
          .distinct()
          .toArray();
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
