package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What else the words of a query may stand for: two of them as one, one as two, or one with another
 * ending. These go by the query alone, so no listing can hide another. They rank as typos do.
 *
 * <p>The index has no positions, so it cannot tell whether two parts are neighbours. Guesses that
 * prose would often meet by chance therefore count only in the headline. See
 * journal/bugs/joined-words-lose-hits.md.
 */
public final class WordGuesses {
  private static final int MIN_JOINED_LETTERS = 5;
  private static final int MIN_PART_LETTERS = 3;
  private static final int MAX_SPLIT_LETTERS = 30;
  private static final int MIN_STEM_LETTERS = 4;

  /** Shorter first words, as in "tshirt" and "drpepper". Any other would make "stable" a table. */
  private static final Set<String> SHORT_PARTS =
      Set.of("e", "i", "t", "u", "v", "x", "dr", "go", "hi", "mr", "no", "pc", "sd", "tv", "uv");

  /** Shorter second words, as in "popup" and "minipc". */
  private static final Set<String> SHORT_ENDS = Set.of("in", "on", "up", "pc", "tv");

  /** Any long text has some of these, as it has stop words. */
  private static final Set<String> FUNCTION_WORDS =
      Set.of(
          """
          able all any are but can for has her his how its less like more not now off one our out \
          over that this under was you your\
          """
              .split(" ", -1));

  /**
   * The endings within a group may replace each other. A bare e or er is not among those that may
   * be dropped, since a plane is no plan and a shower no show.
   */
  private static final String[][] ENDINGS = {
    {"", "ed", "ing", "en"},
    {"e", "ed", "ing", "en"},
    {"er", "ing"},
    {"al", "aux"},
    {"u", "ux"},
    {"z", "ce"}
  };

  /** Knows of some words that no listing has them. By default it knows of none. */
  public interface Sieve {
    Sieve NONE = new Sieve() {};

    /**
     * A quick test that saves making most guesses. It takes a range of one text followed by
     * another, which may be a plural.
     */
    default boolean mayBeHeld(String text, int from, int to, String rest) {
      return true;
    }

    /**
     * Hears ahead of the quick tests, so that it can prepare for all at once. They are put to any
     * sieve that it chooses, which must pass the ends of words and nothing else.
     */
    default void expect(Consumer<Sieve> tests) {}

    /** Whether a word with no digit may start so. It takes four letters or more. */
    default boolean mayBeStart(String start) {
      return true;
    }

    /** Those of some folded words that pass a finer test. */
    default Set<String> among(List<String> words) {
      return Set.copyOf(words);
    }
  }

  private WordGuesses() {}

  /** Those of a query under analysis 2 or later, less some that can find nothing. */
  public static List<Alternative> of(ParsedQuery query, Analysis analysis, Sieve sieve) {
    return of(query, analysis, sieve, word -> ofWord(word, analysis, sieve));
  }

  /** The same, given what {@link #ofWord} gives. */
  public static List<Alternative> of(
      ParsedQuery query,
      Analysis analysis,
      Sieve sieve,
      Function<QueryWord, List<Alternative>> ofWord) {
    List<Alternative> all = joinsAndSplits(query.typed(), ofUnstemmed(sieve, analysis), false);
    all.addAll(query.fallbacks());
    all = sifted(inEachForm(all, analysis, sieve), sieve);
    for (int place = 0; place < query.words().size(); place++) {
      QueryWord word = query.words().get(place);
      for (Alternative own : mayBeSplit(word) ? ofWord.apply(word) : List.<Alternative>of()) {
        all.add(new Alternative(place, place + 1, own.words(), own.needsHeadline()));
      }
    }
    return all;
  }

  /** The splits and other endings of one word, as if it stood first. */
  public static List<Alternative> ofWord(QueryWord word, Analysis analysis, Sieve sieve) {
    TypedWord first = new TypedWord(word, 0, true, false);
    sieve.expect(
        listener -> {
          addSplits(first, listener, new ArrayList<>(0));
          var _ = otherEndings(word.word(), listener);
        });
    List<Alternative> splits = new ArrayList<>();
    addSplits(first, ofUnstemmed(sieve, analysis), splits);
    List<Alternative> all = inEachForm(splits, analysis, sieve);
    for (String other : otherEndings(word.word(), sieve)) {
      all.add(new Alternative(0, 1, List.of(Plurals.fold(other)), true));
    }
    return sifted(all, sieve);
  }

  /** Those that are the query's own words, with a space more or less. */
  static List<Alternative> joinedOrSplit(ParsedQuery query, Analysis analysis) {
    List<Alternative> all = joinsAndSplits(query.typed());
    all.addAll(query.fallbacks());
    return inEachForm(all, analysis, Sieve.NONE);
  }

  /** What is no word may still have the stem of one, unless it is a first part. */
  private static Sieve ofUnstemmed(Sieve sieve, Analysis analysis) {
    if (analysis.languages().isEmpty()) {
      return sieve;
    }
    return analysis.languages().stream().anyMatch(analysis::cutsCompoundsOf)
        ? Sieve.NONE
        : new Sieve() {
          @Override
          public boolean mayBeHeld(String text, int from, int to, String rest) {
            return from > 0 || !rest.isEmpty() || sieve.mayBeHeld(text, from, to, rest);
          }
        };
  }

  /**
   * Tells for a word of the query whether some of {@link #joinedOrSplit} that stand for it are
   * among a text's words. It stems only the cuts of the words that it is asked about.
   */
  static Predicate<String> areHeld(ParsedQuery query, Analysis analysis, Set<String> held) {
    List<Alternative> all = joinsAndSplits(query.typed());
    all.addAll(query.fallbacks());
    List<String> forms = query.forms();
    Sieve sieve =
        new Sieve() {
          @Override
          public Set<String> among(List<String> words) {
            return words.stream().filter(held::contains).collect(Collectors.toSet());
          }
        };
    return form ->
        all.stream()
            .filter(guess -> forms.subList(guess.from(), guess.to()).contains(form))
            .flatMap(guess -> inEachForm(List.of(guess), analysis, sieve).stream())
            .anyMatch(guess -> held.containsAll(guess.words()));
  }

  /** The same for those that an unfinished query is on the way to. */
  public static List<HalfTypedGuess> halfTyped(ParsedQuery query, Analysis analysis, Sieve sieve) {
    if (query.unfinished() == null) {
      return List.of();
    }
    List<TypedWord> words = query.typed();
    List<TypedWord> counted = SynonymTable.counted(words);
    TypedWord last = counted.getLast();
    List<HalfTypedGuess> all = new ArrayList<>(2);
    if (counted.size() > 1) {
      addHalfJoin(counted.get(counted.size() - 2), last, sieve, all);
    }
    int before = words.lastIndexOf(last) - 1;
    if (before >= 0 && !words.get(before).counts()) {
      addHalfJoin(words.get(before), last, sieve, all);
    }
    String word = last.word().typed();
    IntPredicate mayBeHeld =
        cut ->
            sieve.mayBeHeld(word, 0, cut, "")
                || (!analysis.languages().isEmpty()
                    && !sieve.among(stemsOfFirst(word.substring(0, cut), analysis)).isEmpty());
    for (WordSplit split : splitsOf(last.word(), mayBeHeld)) {
      if (split.second().typed().length() >= MIN_PART_LETTERS) {
        all.add(new HalfTypedGuess.Split(last.place(), split));
      }
    }
    return all;
  }

  /** The splits to whose parts synonym rules apply. */
  public static List<WordSplit> splitsForRules(QueryWord word) {
    List<WordSplit> splits = splitsOf(word, _ -> true);
    splits.removeIf(WordSplit::needsHeadline);
    return splits;
  }

  private static List<Alternative> sifted(List<Alternative> all, Sieve sieve) {
    if (all.isEmpty()) {
      return all;
    }
    List<String> longest = new ArrayList<>(all.size());
    all.forEach(guess -> longest.add(longestOf(guess)));
    Set<String> found = sieve.among(longest);
    all.removeIf(guess -> !found.contains(longestOf(guess)));
    List<String> parts = new ArrayList<>();
    all.forEach(guess -> parts.addAll(guess.words().size() > 1 ? guess.words() : List.of()));
    Set<String> foundParts = sieve.among(parts);
    all.removeIf(guess -> guess.words().size() > 1 && !foundParts.containsAll(guess.words()));
    return all;
  }

  /** Their words are as typed, with any plural. */
  static List<Alternative> joinsAndSplits(List<TypedWord> words) {
    return joinsAndSplits(words, Sieve.NONE, true);
  }

  private static List<Alternative> joinsAndSplits(
      List<TypedWord> words, Sieve sieve, boolean withSplits) {
    List<Alternative> all = new ArrayList<>();
    TypedWord counted = null;
    for (int i = 0; i < words.size(); i++) {
      TypedWord word = words.get(i);
      if (i > 0 && word.counts() != words.get(i - 1).counts()) {
        addJoin(words.get(i - 1), word, sieve, all);
      }
      if (word.counts()) {
        if (counted != null) {
          addJoin(counted, word, sieve, all);
        }
        if (withSplits) {
          addSplits(word, sieve, all);
        }
        counted = word;
      }
    }
    return all;
  }

  private static void addJoin(
      TypedWord left, TypedWord right, Sieve sieve, List<Alternative> guesses) {
    String first = left.word().typed();
    if (sieve.mayBeHeld(first, 0, first.length(), right.word().typed())
        && mayBeJoined(left.word(), right.word())) {
      List<String> joined = List.of(first + right.word().typed());
      int end = right.place() + (right.counts() ? 1 : 0);
      guesses.add(new Alternative(left.place(), end, joined, !left.counts() || !right.counts()));
    }
  }

  private static void addHalfJoin(
      TypedWord left, TypedWord last, Sieve sieve, List<HalfTypedGuess> guesses) {
    String start = left.word().typed() + last.word().typed();
    if (mayBeJoined(left.word(), last.word()) && sieve.mayBeStart(start)) {
      guesses.add(new HalfTypedGuess.Joined(left.place(), start, !left.counts()));
    }
  }

  private static boolean mayBeJoined(QueryWord left, QueryWord right) {
    String first = left.typed();
    String second = right.typed();
    return left.spelt()
        && right.spelt()
        && first.length() + second.length()
            >= MIN_JOINED_LETTERS - (SHORT_PARTS.contains(first) ? 1 : 0)
        && (!(Ascii.hasDigit(first) || Ascii.hasDigit(second)) || areCodes(first, second));
  }

  private static void addSplits(TypedWord typed, Sieve sieve, List<Alternative> guesses) {
    String word = typed.word().typed();
    IntPredicate mayBeHeld =
        cut -> sieve.mayBeHeld(word, cut, word.length(), "") && sieve.mayBeHeld(word, 0, cut, "");
    for (WordSplit split : splitsOf(typed.word(), mayBeHeld)) {
      List<String> parts = List.of(split.first().typed(), split.second().typed());
      guesses.add(new Alternative(typed.place(), typed.place() + 1, parts, split.needsHeadline()));
    }
  }

  /**
   * @param mayCut says where a word of letters is worth cutting
   */
  private static List<WordSplit> splitsOf(QueryWord whole, IntPredicate mayCut) {
    List<WordSplit> splits = new ArrayList<>(0);
    String word = mayBeSplit(whole) ? whole.typed() : "";
    boolean letters = !Ascii.hasDigit(word);
    for (int cut = 1; cut < word.length() - 1; cut++) {
      if (letters ? !mayCut.test(cut) : !Ascii.isDigitAt(word, cut - 1)) {
        continue;
      }
      String first = word.substring(0, cut);
      String second = word.substring(cut);
      if (letters
          ? areWords(first, second) && !Character.isLowSurrogate(word.charAt(cut))
          : areCodes(first, second)) {
        boolean isCommon = letters && (isInAnyProse(first) || isInAnyProse(second));
        splits.add(new WordSplit(QueryWord.of(first), QueryWord.of(second), isCommon));
      }
    }
    return splits;
  }

  /** Takes guesses as typed. Stemming is slow, and most cuts give no first word. */
  private static List<Alternative> inEachForm(
      List<Alternative> typed, Analysis analysis, Sieve sieve) {
    if (typed.isEmpty()) {
      return typed;
    }
    List<List<String>> firsts = new ArrayList<>(typed.size());
    List<String> allFirsts = new ArrayList<>();
    for (Alternative guess : typed) {
      firsts.add(formsOfFirst(guess, analysis));
      allFirsts.addAll(firsts.getLast());
    }
    Set<String> held = sieve.among(allFirsts);
    List<Alternative> all = new ArrayList<>();
    for (int i = 0; i < typed.size(); i++) {
      Alternative guess = typed.get(i);
      Consumer<List<String>> add =
          words -> all.add(new Alternative(guess.from(), guess.to(), words, guess.needsHeadline()));
      List<String> own = firsts.get(i);
      own.retainAll(held);
      if (guess.words().size() == 1) {
        formsOfLast(guess, analysis).forEach(joined -> add.accept(List.of(joined)));
      } else if (!own.isEmpty()) {
        for (String last : formsOfLast(guess, analysis)) {
          own.forEach(first -> add.accept(List.of(first, last)));
        }
      }
    }
    return all;
  }

  /** None for a joined word. */
  private static List<String> formsOfFirst(Alternative guess, Analysis analysis) {
    List<String> forms = new ArrayList<>(2);
    if (guess.words().size() > 1) {
      forms.add(Plurals.fold(guess.words().getFirst()));
      forms.addAll(stemsOfFirst(guess.words().getFirst(), analysis));
    }
    return forms;
  }

  /** A first part is not inflected, but a compound has its parts only as stems. */
  static List<String> stemsOfFirst(String typed, Analysis analysis) {
    List<Language> cut = new ArrayList<>(0);
    for (Language language : analysis.languages()) {
      CompoundCuts cuts = CompoundCuts.of(language, analysis);
      if (cuts != null && cuts.mayBePart(typed)) {
        cut.add(language);
      }
    }
    return cut.isEmpty() ? List.of() : Stems.ofWord(typed, cut, analysis);
  }

  private static List<String> formsOfLast(Alternative guess, Analysis analysis) {
    String typed = guess.words().getLast();
    List<String> forms = new ArrayList<>(List.of(Plurals.fold(typed)));
    forms.addAll(Stems.ofWord(typed, analysis));
    return forms;
  }

  /** It is the least likely to be a word by chance. */
  private static String longestOf(Alternative guess) {
    String first = guess.words().getFirst();
    String last = guess.words().getLast();
    return first.length() > last.length() ? first : last;
  }

  private static boolean mayBeSplit(QueryWord word) {
    return word.spelt() && word.typed().length() <= MAX_SPLIT_LETTERS;
  }

  private static boolean areWords(String first, String second) {
    return second.length() >= MIN_PART_LETTERS
        ? first.length() >= MIN_PART_LETTERS || SHORT_PARTS.contains(first)
        : first.length() >= MIN_PART_LETTERS && SHORT_ENDS.contains(second);
  }

  private static boolean isInAnyProse(String part) {
    return part.length() < MIN_PART_LETTERS
        || FUNCTION_WORDS.contains(part)
        || StopWords.OF_ANY_LANGUAGE.contains(part);
  }

  /**
   * As in "55r16" and "ps5controller". A measure is not cut, or "4gb" would find "Class 4, 32 GB".
   */
  private static boolean areCodes(String first, String second) {
    return Ascii.isDigitAt(first, first.length() - 1)
        && Ascii.isLetter(second.charAt(0))
        && (Ascii.hasDigit(second)
            || (Ascii.isLetter(first.charAt(0)) && second.length() >= MIN_STEM_LETTERS));
  }

  private static List<String> otherEndings(String word, Sieve sieve) {
    List<String> others = new ArrayList<>(0);
    for (String[] group : ENDINGS) {
      for (String ending : group) {
        if (word.length() - ending.length() >= MIN_STEM_LETTERS && Ascii.endsWith(word, ending)) {
          addOthers(word, ending, group, sieve, others);
        }
      }
    }
    return others.isEmpty() || Ascii.areLetters(word) ? others : List.of();
  }

  /** English doubles a last consonant before an ending: knit, knitted. */
  private static void addOthers(
      String word, String ending, String[] group, Sieve sieve, List<String> others) {
    int stem = word.length() - ending.length();
    char last = word.charAt(stem - 1);
    char before = word.charAt(stem - 2);
    for (String other : group) {
      // Endings of one length are a typo apart, and typos are the request's to allow.
      if (other.length() != ending.length()) {
        addIfHeld(word, stem, other, sieve, others);
        if (ending.isEmpty() && isVowel(before) && !isVowel(last)) {
          addIfHeld(word, stem, last + other, sieve, others);
        } else if (other.isEmpty() && before == last) {
          addIfHeld(word, stem - 1, other, sieve, others);
        }
      }
    }
  }

  private static void addIfHeld(
      String word, int stem, String ending, Sieve sieve, List<String> others) {
    if (sieve.mayBeHeld(word, 0, stem, ending)) {
      others.add(word.substring(0, stem) + ending);
    }
  }

  private static boolean isVowel(char letter) {
    return "aeiou".indexOf(letter) >= 0;
  }
}
