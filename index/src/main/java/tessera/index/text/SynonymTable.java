package tessera.index.text;

import static java.util.stream.Collectors.joining;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tools.jackson.databind.JsonNode;

/**
 * The rules of {@link Synonyms} under one analysis. Each phrase is held once, and leads to its
 * rules, so the table is of the order of their JSON in size. Immutable.
 */
final class SynonymTable {
  static final int MAX_PHRASE_WORDS = 8;
  static final String LANGUAGE = "language";
  private static final int MAX_PER_PHRASE = 100;
  private static final int[] NO_RULES = {};

  /** Of the pairs of characters in a phrase's unspaced runs, each of which counts as one word. */
  private static final int MAX_PHRASE_PAIRS = 49;

  private final Analysis analysis;

  /** Those that rules lead to, by number, as the rules have them. */
  private final List<String> phrases;

  /** By rule, the numbers of the phrases that it leads to. */
  private final int[][] targets;

  /** By rule, the language to which it is confined, if it names one. */
  private final @Nullable Language[] languages;

  /** Sorted; see {@link Phrase#key}. Under the oldest analysis, words with spaces between. */
  private final PackedStrings keys;

  private final int[][] rulesOfKeys;

  /** Has the text of each key. Nearly every look-up ends here. */
  private final TextSieve keyTexts;

  /** The same phrases, by their other spellings. */
  private final LatticeIndex lattices;

  private final int[][] rulesOfLattices;

  /** Whether they all {@linkplain #isPlain are plain}. */
  private final boolean arePlain;

  final RuleWords words;

  /** By word and how it is read: whether some part of a split of it has a synonym. */
  final WordMemo<Boolean> partsWithSynonyms = new WordMemo<>(1 << 14);

  /** Under the oldest analysis it throws a {@link Refusal} that names the rule and the cause. */
  SynonymTable(JsonNode rules, Analysis analysis) {
    this.analysis = analysis;
    require(rules.isArray(), "must be a list of rules");
    Draft draft = new Draft();
    targets = new int[rules.size()][];
    languages = new Language[rules.size()];
    for (int rule = 0; rule < targets.length; rule++) {
      try {
        JsonNode code = rules.get(rule).path(LANGUAGE);
        languages[rule] = code.isMissingNode() ? null : Language.of(code);
        targets[rule] = draft.add(rule, rules.get(rule));
      } catch (Refusal refusal) {
        throw refusal.at("rule " + (rule + 1));
      }
    }
    phrases = new PackedStrings(draft.texts);
    keys = new PackedStrings(draft.rulesByKey.keySet());
    rulesOfKeys = draft.usefulRules(draft.rulesByKey, !analysis.isExtended());
    keyTexts = new TextSieve(keys.stream().mapToInt(String::length).sum());
    for (String key : keys) {
      int separator = key.indexOf(Phrase.SEPARATOR);
      keyTexts.add(separator < 0 ? key : key.substring(0, separator));
    }
    lattices = new LatticeIndex(draft.rulesByLattice.keySet());
    rulesOfLattices = draft.usefulRules(draft.rulesByLattice, false);
    arePlain = draft.arePlain;

    words = new RuleWords(draft.spellings);
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Takes the analysis of the fields that are searched. */
  Reader reader(Analysis searched) {
    return new Reader(searched);
  }

  /** Looks up the phrases of one query, and makes the text of each synonym just once. */
  final class Reader {
    private final Map<Integer, String> made = new HashMap<>();
    private final Analysis searched;

    private Reader(Analysis searched) {
      this.searched = searched;
    }

    /** The synonyms of some words of a query, apart or run together, each once. */
    Set<String> of(List<TypedWord> words) {
      Set<String> synonyms = Set.of();
      List<Phrase> typed =
          analysis.isExtended()
              ? Phrase.ofQuery(words, false)
              : List.of(new Phrase(spaced(words), ""));
      for (Phrase phrase : typed) {
        if (keyTexts.mayHave(phrase.text())) {
          synonyms = new LinkedHashSet<>(synonyms);
          addOfKeys(phrase, (char) (Phrase.SEPARATOR + 1), synonyms);
        }
      }
      return synonyms;
    }

    /** The synonyms of all phrases that start so, each once. */
    Set<String> ofStart(Phrase start) {
      Set<String> synonyms = new LinkedHashSet<>();
      if (keyTexts.mayHaveStart(start.text(), start.text().length())) {
        addOfKeys(start, Character.MAX_VALUE, synonyms);
      }
      return synonyms;
    }

    /**
     * Gives those of the phrases that a query has in any spelling, and of those that it starts.
     * What only one language's stems lead to is confined to that language.
     */
    void ofSpellings(
        SpellingLattice query,
        Consumer<Synonym> found,
        Consumer<Synonym> completed,
        SearchContext context) {
      Set<Match> inAnyField = new HashSet<>();
      boolean mixes = searched.mixesLanguages();
      lattices.find(
          query,
          word -> !(mixes && Language.isStem(word)),
          (from, to, phrase, isStart) -> {
            if (mixes) {
              inAnyField.add(new Match(from, to, phrase, isStart));
            }
            for (int rule : rulesOfLattices[phrase]) {
              giveTargets(
                  rule, null, text -> query.replace(from, to, text, isStart ? completed : found));
            }
          },
          context);
      for (Language language : mixes ? searched.languages() : List.<Language>of()) {
        String mark = language.stemMark();
        lattices.find(
            query,
            word -> !Language.isStem(word) || word.startsWith(mark),
            (from, to, phrase, isStart) -> {
              if (!inAnyField.contains(new Match(from, to, phrase, isStart))) {
                Consumer<Synonym> taker = isStart ? completed : found;
                for (int rule : rulesOfLattices[phrase]) {
                  giveTargets(rule, language, text -> query.replace(from, to, text, taker));
                }
              }
            },
            context);
      }
    }

    /** Takes the keys that start with a phrase's text, and whose next char is below a bound. */
    private void addOfKeys(Phrase phrase, char bound, Set<String> synonyms) {
      String text = phrase.text();
      BitSet taken = new BitSet();
      for (int key = keys.placeOf(text); key < keys.size(); key++) {
        String own = keys.get(key);
        if (!own.startsWith(text)
            || (own.length() > text.length() && own.charAt(text.length()) >= bound)) {
          break;
        }
        for (int rule : phrase.fits(own) ? rulesOfKeys[key] : NO_RULES) {
          if (!taken.get(rule)) {
            taken.set(rule);
            giveTargets(rule, null, synonyms::add);
          }
        }
      }
    }

    /** Takes the language whose stems have led to the rule, if only those have. */
    private void giveTargets(int rule, @Nullable Language ofStems, Consumer<String> texts) {
      Language own = languages[rule];
      if (own != null && (ofStems == null ? !searched.languages().contains(own) : own != ofStems)) {
        return;
      }
      Language only = own != null && searched.mixesLanguages() ? own : ofStems;
      for (int number : targets[rule]) {
        String text = made.computeIfAbsent(number, phrases::get);
        texts.accept(only == null ? text : SynonymPhrase.confined(text, only));
      }
    }
  }

  /** False if {@link Reader#ofSpellings} would give a query nothing that the keys do not. */
  boolean needsLattice(ParsedQuery query) {
    return !arePlain || !isPlain(query);
  }

  /** Whether a text is just words, each with one spelling. */
  private static boolean isPlain(ParsedQuery text) {
    return text.alternatives().isEmpty()
        && text.completions().isEmpty()
        && text.words().stream().allMatch(QueryWord::spelt);
  }

  /** False if no phrase, nor the start of one, is these words and some more. */
  boolean mayGoOn(List<TypedWord> words) {
    if (!analysis.isExtended()) {
      return true;
    }
    String singular = Phrase.innerText(words, false);
    String typed = Phrase.innerText(words, true);
    return keyTexts.mayHaveStart(singular, singular.length())
        || keyTexts.mayHaveStart(typed, Plurals.settledLength(typed, 1));
  }

  /** Those of a rule's phrase, both with its stop words and without. */
  static Stream<Phrase> spellingsOf(List<TypedWord> phrase) {
    List<TypedWord> counted = counted(phrase);
    Stream<Phrase> spellings = Phrase.ofRule(counted).stream();
    return counted.size() == phrase.size()
        ? spellings
        : Stream.concat(spellings, Phrase.ofRule(phrase).stream());
  }

  static List<TypedWord> counted(List<TypedWord> words) {
    List<TypedWord> counted = new ArrayList<>(words);
    counted.removeIf(word -> !word.counts());
    return counted;
  }

  private static String spaced(List<TypedWord> words) {
    return words.size() == 1
        ? words.getFirst().word().word()
        : counted(words).stream().map(typed -> typed.word().word()).collect(joining(" "));
  }

  /** A range of a query's units that is a phrase, or its start. */
  private record Match(int from, int to, int phrase, boolean isStart) {}

  /** A phrase of a rule. */
  private record Given(String text, ParsedQuery parsed) {}

  /** What is needed only while the rules are read. */
  private final class Draft {
    final Map<String, Integer> numbers = new HashMap<>();
    final List<String> texts = new ArrayList<>();
    final SortedMap<String, List<Integer>> rulesByKey = new TreeMap<>();
    final Map<String, List<Integer>> rulesByLattice = new LinkedHashMap<>();
    final Set<String> spellings = new LinkedHashSet<>();
    boolean arePlain = true;

    /** Returns the rule's targets. */
    int[] add(int index, JsonNode rule) {
      Language language = languages[index];
      int size = rule.size() - (language == null ? 0 : 1);
      boolean mutual = size == 1 && rule.has("words");
      require(
          mutual || (size == 2 && rule.has("from") && rule.has("to")),
          "must have words, or from and to, and may have a language");
      List<Given> from = phrases(rule, mutual ? "words" : "from", language);
      List<Given> to = mutual ? from : phrases(rule, "to", language);
      requireOfOldest(!mutual || from.size() > 1, "words: must hold at least two phrases");
      from.forEach(phrase -> addSource(phrase.parsed, index));
      return to.stream().mapToInt(phrase -> numberOf(phrase, language)).distinct().toArray();
    }

    private void addSource(ParsedQuery phrase, int rule) {
      arePlain &= isPlain(phrase);
      SpellingLattice lattice = new SpellingLattice(phrase);
      if (lattice.size() <= LatticeIndex.MAX_UNITS) {
        lead(rulesByLattice, LatticeIndex.pack(lattice), rule);
      }
      if (!analysis.isExtended()) {
        lead(rulesByKey, spaced(phrase.typed()), rule);
        return;
      }
      spellingsOf(phrase.typed()).forEach(spelling -> lead(rulesByKey, spelling.key(), rule));
      for (int unit = 0; unit < lattice.size(); unit++) {
        for (SpellingLattice.Edge edge : lattice.edgesFrom(unit)) {
          if (!Alphabets.of(edge.word()).isEmpty()) {
            spellings.addAll(Plurals.spellings(edge.word()));
          }
        }
      }
    }

    /** Under the oldest analysis, whose limits count, phrases with the same words are one. */
    private int numberOf(Given phrase, @Nullable Language language) {
      String key = analysis.isExtended() ? phrase.text : spaced(phrase.parsed.typed());
      return numbers.computeIfAbsent(
          language == null ? key : SynonymPhrase.confined(key, language),
          _ -> {
            texts.add(phrase.text);
            return texts.size() - 1;
          });
    }

    private static void lead(Map<String, List<Integer>> rulesByKey, String key, int rule) {
      List<Integer> own = rulesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
      if (own.isEmpty() || own.getLast() != rule) {
        own.add(rule);
      }
    }

    int[][] usefulRules(Map<String, List<Integer>> rulesByKey, boolean isLimited) {
      int[][] rules = new int[rulesByKey.size()][];
      int[] marks = new int[numbers.size()];
      int index = 0;
      for (Map.Entry<String, List<Integer>> key : rulesByKey.entrySet()) {
        rules[index] = usefulRules(key.getKey(), key.getValue(), marks, index + 1, isLimited);
        index++;
      }
      return rules;
    }

    /**
     * Those that give a key something new. Phrases that it has already get its mark.
     *
     * @throws Refusal if it is limited, and they give it too much
     */
    private int[] usefulRules(
        String key, List<Integer> rules, int[] marks, int mark, boolean isLimited) {
      if (!isLimited && rules.size() == 1) {
        return new int[] {rules.getFirst()};
      }
      Integer itself = numbers.get(key);
      if (isLimited && itself != null) {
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
        if (count > MAX_PER_PHRASE && isLimited) {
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
  private List<Given> phrases(JsonNode rule, String member, @Nullable Language language) {
    Analysis own = analysis.narrowedTo(language);
    JsonNode given = rule.get(member);
    List<Given> phrases = new ArrayList<>();
    for (JsonNode phrase : given.isArray() ? given.values() : List.of(given)) {
      require(
          phrase.isString() && UnicodeUtil.validUTF16String(phrase.stringValue()),
          member + ": must be a string or a list of strings");
      // A cursor ends a phrase with a NUL, which means no more than any control character does.
      String text = phrase.stringValue().replace('\0', '\1');
      ParsedQuery parsed = own.parse(text, false);
      if (isWithinLimits(parsed.words())) {
        phrases.add(new Given(text, parsed));
      } else if (!analysis.isExtended()) {
        throw INVALID_REQUEST.because(
            "%s: %s must hold from 1 to %d words, and up to %d characters of scripts without spaces"
                .formatted(member, Json.excerpt(text), MAX_PHRASE_WORDS, MAX_PHRASE_PAIRS + 1));
      }
    }
    requireOfOldest(!phrases.isEmpty(), member + ": must not be empty");
    return phrases;
  }

  private static boolean isWithinLimits(List<QueryWord> words) {
    long count =
        IntStream.range(0, words.size())
            .filter(i -> i == 0 || words.get(i).spelt() || words.get(i - 1).spelt())
            .count();
    return count >= 1
        && count <= MAX_PHRASE_WORDS
        && words.stream().filter(word -> !word.spelt()).count() <= MAX_PHRASE_PAIRS;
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
