package tessera.index.text;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Words that some texts must be indexed by between them, and what else only the texts can show.
 *
 * @param words for each, its spellings, of which each is some words that are needed together. The
 *     first is the word itself.
 * @param check null if the words suffice
 * @param guessedAt the query, if its words may also be joined or split
 * @param sieve what it rules out fails the check
 */
public record TextPattern(
    Analysis analysis,
    List<List<List<String>>> words,
    @Nullable Predicate<List<Value>> check,
    @Nullable ParsedQuery guessedAt,
    @Nullable PhraseSieve sieve) {
  private static final Pattern NO_SPACE = Pattern.compile("(?U)\\S++");

  /** One word, which any text has. */
  private static final List<List<List<String>>> ANY_TEXT = List.of(List.of(List.of()));

  public TextPattern(
      Analysis analysis, List<List<List<String>>> words, @Nullable Predicate<List<Value>> check) {
    this(analysis, words, check, null, null);
  }

  /** One value of a field. */
  public record Value(String text, @Nullable Language language) {
    String shownBy(Analysis analysis) {
      return analysis.shown(Analysis.wellFormed(text));
    }

    Value withoutTags(Analysis analysis) {
      String shown = shownBy(analysis);
      String untagged = OtherReadings.withoutTags(shown);
      return untagged.equals(shown) ? this : new Value(untagged, language);
    }

    Value plain() {
      return new Value(OtherReadings.plain(text), language);
    }

    Value withNewestHtml(Analysis analysis) {
      return new Value(analysis.withNewestHtml(text), language);
    }
  }

  /** Every word of a text, by any spelling, stem or part that the index has. */
  public static TextPattern ofWords(String text, Analysis analysis) {
    return new TextPattern(analysis, spellingsOf(everyWordOf(text, analysis)), null);
  }

  /** The same, and also with any two joined or any one split. */
  public static TextPattern ofGuessedWords(String text, Analysis analysis) {
    ParsedQuery query = everyWordOf(text, analysis);
    return new TextPattern(analysis, spellingsOf(query), null, query, null);
  }

  /** Every word of a text, or all of them together, as they were typed. For one field. */
  public static TextPattern ofTyped(String text, boolean isPhrase, Analysis analysis) {
    Language language = analysis.languages().stream().findAny().orElse(null);
    TypedWords typed = new TypedWords(text, isPhrase, language);
    return new TextPattern(
        analysis,
        ofWords(text, analysis).words,
        values -> typed.areIn(values.stream().map(Value::text).toList()));
  }

  /** Every word, without a guess. */
  public static TextPattern ofCertainWords(String text, Analysis analysis) {
    CertainWords certain = new CertainWords(analysis.withNewestHtml(text), analysis);
    return new TextPattern(
        analysis,
        ofWords(text, analysis).words,
        values ->
            certain.areIn(values.stream().map(value -> value.withNewestHtml(analysis)).toList()));
  }

  /** A text's words side by side in one value. It takes no stems, and so no languages. */
  public static TextPattern ofPhrase(String text, Presence least, int analysisVersion) {
    Analysis analysis = new Analysis(analysisVersion, List.of());
    Value wanted = new Value(text, null);
    UnaryOperator<String> reading =
        own ->
            analysis.shown(
                Analysis.wellFormed(
                    least == Presence.CERTAIN ? analysis.withNewestHtml(own) : own));
    PhraseMatcher phrase = new PhraseMatcher(reading.apply(text));
    return new TextPattern(
        analysis,
        spellingsOf(analysis.parse(wanted.shownBy(analysis), false)),
        inAny(value -> phrase.isIn(value.text, least, reading)),
        null,
        phrase.sieve(least));
  }

  /**
   * A text's pattern where the index may have misread either side: by the HTML of an older
   * analysis, or by {@link OtherReadings}. No list can lead there, since it may lack the words.
   *
   * @param ofNewest gives a text's pattern under the newest analysis
   */
  public static TextPattern ofMisread(
      String text, Function<String, TextPattern> ofNewest, Analysis own) {
    String plain = OtherReadings.plain(text);
    List<TextPattern> patterns = Stream.of(text, plain).distinct().map(ofNewest).toList();
    return new TextPattern(
        own,
        ANY_TEXT,
        values -> {
          List<Value> others = values.stream().map(Value::plain).toList();
          if (patterns.size() == 1
              && others.equals(values)
              && values.stream().allMatch(value -> value.withNewestHtml(own).equals(value))) {
            return false;
          }
          List<Value> all = Stream.concat(values.stream(), others.stream()).distinct().toList();
          return patterns.stream().anyMatch(pattern -> pattern.isIn(all));
        });
  }

  /** The same, but not in values of which one is some text, however it is spaced. */
  public TextPattern unlessOneIs(String text) {
    List<String> wanted = NO_SPACE.matcher(text).results().map(MatchResult::group).toList();
    Predicate<Value> isIt =
        value -> {
          Matcher own = NO_SPACE.matcher(value.text);
          return wanted.stream().allMatch(word -> own.find() && own.group().equals(word))
              && !own.find();
        };
    return new TextPattern(
        analysis, words, inAny(isIt).negate().and(this::passesCheck), guessedAt, sieve);
  }

  /** Whether a text may have it whatever words that is indexed by. */
  public boolean needsNoWord() {
    return words.equals(ANY_TEXT);
  }

  /** A phrase by any guess, which may also put it within compounds. */
  public static TextPattern ofGuessedPhrase(String text, Analysis analysis) {
    TextPattern phrase = ofPhrase(text, Presence.GUESSED, analysis.version());
    String shown = new Value(text, null).shownBy(analysis);
    List<String> wanted = lettersOf(shown).toList();
    Predicate<Value> hasAsPart =
        value ->
            analysis.cutsCompoundsOf(value.language())
                && lettersOf(value.shownBy(analysis))
                    .anyMatch(letters -> wanted.stream().anyMatch(letters::contains));
    ParsedQuery query = analysis.parse(shown, false);
    return new TextPattern(
        analysis, spellingsOf(query), inAny(hasAsPart).or(phrase::passesCheck), query, null);
  }

  /** The {@link #words} with any joins and splits, which are too many for a batch to keep. */
  public List<List<List<String>>> allSpellings() {
    if (guessedAt == null) {
      return words;
    }
    List<Alternative> all = new ArrayList<>(guessedAt.alternatives());
    all.addAll(WordGuesses.joinedOrSplit(guessedAt, analysis));
    return spellingsOf(guessedAt, all);
  }

  /** One with no word is in no text. */
  public boolean isIn(List<Value> values) {
    return passesCheck(values) && hasWords(values);
  }

  /** As {@link #isIn}, for values that are known to have the words. */
  public boolean passesCheck(List<Value> values) {
    return check == null || check.test(values);
  }

  /** Its HTML is read as a listing's is, since it may be copied from one. */
  private static ParsedQuery everyWordOf(String text, Analysis analysis) {
    return analysis.parseEveryWord(new Value(text, null).shownBy(analysis));
  }

  private static List<List<List<String>>> spellingsOf(ParsedQuery query) {
    return spellingsOf(query, query.alternatives());
  }

  private static List<List<List<String>>> spellingsOf(ParsedQuery query, List<Alternative> others) {
    Map<String, Set<List<String>>> spellings = new LinkedHashMap<>();
    List<String> forms = query.forms();
    forms.forEach(form -> spellings.put(form, new LinkedHashSet<>(List.of(List.of(form)))));
    for (Alternative other : others) {
      for (String form : forms.subList(other.from(), other.to())) {
        Objects.requireNonNull(spellings.get(form)).add(other.words());
      }
    }
    return spellings.values().stream().map(List::copyOf).toList();
  }

  /** A text's words run together, with its umlauts and its plurals written either way. */
  private static Stream<String> lettersOf(String shown) {
    return Stream.concat(Stream.of(shown), Folding.withUmlautsSpeltOut(shown).stream())
        .map(Tokens::of)
        .flatMap(words -> Stream.of(words, words.stream().map(Plurals::fold).toList()))
        .map(words -> String.join("", words));
  }

  private static Predicate<List<Value>> inAny(Predicate<Value> test) {
    return values -> {
      for (Value value : values) {
        if (test.test(value)) {
          return true;
        }
      }
      return false;
    };
  }

  private boolean hasWords(List<Value> values) {
    Boolean isFound;
    try {
      isFound = guessedAt == null ? hasWordsByStretches(values) : null;
    } catch (RuntimeException | StackOverflowError fault) {
      isFound = null; // Indexing goes on despite a fault of the rules, and reports it.
    }
    return isFound == null ? hasIndexedWords(values) : isFound;
  }

  /** Null if only indexing the values can tell, since that may not give all that is found here. */
  private @Nullable Boolean hasWordsByStretches(List<Value> values) {
    SoughtWords sought = new SoughtWords();
    words.forEach(word -> word.forEach(spelling -> spelling.forEach(sought::add)));
    Set<String> possible = new HashSet<>();
    Set<String> sure = new HashSet<>();
    for (Value value : values) {
      String shown =
          Ascii.isShownAsItIs(value.text)
              ? value.text
              : analysis.shown(new BytesRef(value.text)).utf8ToString();
      StretchTracer.Finds finds =
          (word, from, to) -> {
            possible.add(word);
            // The allowance never ends for a word as it is written, or for a stem but a compound's.
            if (Language.isStem(word)
                ? !analysis.cutsCompoundsOf(value.language)
                : Plurals.fold(shown.substring(from, to).toLowerCase(Locale.ROOT)).equals(word)) {
              sure.add(word);
            }
          };
      if (!StretchTracer.find(shown, value.language, analysis, sought, finds)) {
        return null;
      }
    }
    return areAmong(sure, _ -> false)
        ? Boolean.TRUE
        : areAmong(possible, _ -> false) ? null : Boolean.FALSE;
  }

  private boolean hasIndexedWords(List<Value> values) {
    Set<String> held = new HashSet<>();
    for (Value value : values) {
      analysis.indexWordsDespiteFaults(
          new BytesRef(value.text), value.language, word -> held.add(word.utf8ToString()));
    }
    Predicate<String> isGuessed =
        guessedAt == null ? _ -> false : WordGuesses.areHeld(guessedAt, analysis, held);
    return areAmong(held, isGuessed);
  }

  private boolean areAmong(Set<String> held, Predicate<String> isGuessed) {
    return !words.isEmpty()
        && words.stream()
            .allMatch(
                word ->
                    word.stream().anyMatch(held::containsAll)
                        || isGuessed.test(word.getFirst().getFirst()));
  }
}
