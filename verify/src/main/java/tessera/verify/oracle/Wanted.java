package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.text.Alphabets;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * One word of a query, and what counts as having it. Completions and typos are found by trying
 * every word that any listing ever had.
 */
final class Wanted {
  final int letters;
  private final QueryWord word;
  private final boolean unfinished;
  private final Vocabulary vocabulary;

  /** Empty if it can have no typos. */
  private final String alphabet;

  private final Set<Term> exact = new HashSet<>();
  private final Set<Term> slips = new HashSet<>();

  // A listing needs all the terms of any one list.
  private final List<List<Term>> alternatives = new ArrayList<>();
  private final List<List<Term>> guesses = new ArrayList<>();

  // Or all the words of one of these. The second count as a typo does.
  private final List<List<Wanted>> synonyms = new ArrayList<>();
  private final List<List<Wanted>> looseSynonyms = new ArrayList<>();

  private final List<List<Wanted>> standIns = new ArrayList<>();

  /**
   * @param starts none, unless it is unfinished
   */
  Wanted(QueryWord word, List<String> starts, Vocabulary vocabulary) {
    this.word = word;
    this.vocabulary = vocabulary;
    String typed = word.typed();
    unfinished = !starts.isEmpty();
    alphabet = word.spelt() && typed.length() <= 40 ? Alphabets.of(typed) : "";
    letters = word.word().codePointCount(0, word.word().length());
    exact.add(vocabulary.word(word.word()));
    for (String start : starts) {
      boolean inAnySpelling = start.equals(typed) && typed.codePointCount(0, typed.length()) >= 4;
      exact.addAll(vocabulary.words(other -> completes(other, start, inAnySpelling)));
    }
  }

  String typed() {
    return word.typed();
  }

  /** Lets a listing have all these terms instead. */
  void addAlternative(List<Term> terms) {
    alternatives.add(terms);
  }

  /** Lets it have any word that starts so. */
  void addStart(String start) {
    exact.addAll(vocabulary.words(other -> other.startsWith(start)));
  }

  /** Lets it have another word instead, in any way, which counts as a typo does. */
  void giveUpFor(Wanted other) {
    if (!other.equals(this)) {
      standIns.add(List.of(other));
    }
  }

  void addSynonym(List<Wanted> words, boolean isExact) {
    (isExact ? synonyms : looseSynonyms).add(words);
  }

  /** Lets it have all these terms, which count as a typo does. */
  void addGuess(List<Term> terms) {
    guesses.add(terms);
  }

  /** Whether a rule applies to it as it was typed. */
  boolean hasSynonym() {
    return !synonyms.isEmpty();
  }

  void allowTypos() {
    if (word.typed().length() >= 5) {
      slips.addAll(vocabulary.wordsWithoutDigits(this::isSlipFor));
    }
  }

  /** Allows those of a word that no listing has. */
  void allowTyposOfUnknown() {
    if (word.typed().length() == 4) {
      slips.addAll(vocabulary.wordsWithoutDigits(this::isSlipFor));
    }
    if (mayStartWithTypo()) {
      slips.addAll(vocabulary.wordsWithoutDigits(this::hasNearStart));
    }
  }

  /** A shopper's start of four letters may have a typo too, if no listing has it. */
  void allowTypoInShortStart() {
    if (unfinished && word.typed().length() == 4 && !alphabet.isEmpty()) {
      slips.addAll(vocabulary.wordsWithoutDigits(this::hasNearStart));
    }
  }

  /** Whether it gets typos even if some listing has it. */
  boolean isLongEnoughForTypos() {
    return word.maxTypos() > 0;
  }

  /** Whether it counts as a slip for a word, which is among some terms. */
  boolean hasSlip(String other, Supplier<List<Term>> terms) {
    return !slips.isEmpty()
        && vocabulary
            .known(other)
            .filter(term -> slips.contains(term) && terms.get().contains(term))
            .isPresent();
  }

  /** Whether it may be a slip for a rule's word, given whether no listing has it. */
  boolean mayMean(String other, boolean isUnknown) {
    if (other.equals(word.word())) {
      return false;
    }
    return (isUnknown && mayStartWithTypo())
        ? anySpelling(other, this::hasNearStart)
        : (isUnknown || word.typed().length() >= 5) && isSlipFor(other);
  }

  private boolean mayStartWithTypo() {
    return unfinished && word.typed().length() >= 5 && !alphabet.isEmpty();
  }

  /** Whether it is a few edits from some spelling of a word. */
  boolean isSlipFor(String other) {
    String typed = word.typed();
    int edits = typed.length() >= 9 ? 2 : 1;
    return typed.length() >= 4
        && mayBeNear(typed, other, edits)
        && isInAlphabet(other)
        && anySpelling(
            other,
            spelling ->
                Math.abs(typed.length() - spelling.length()) <= edits
                    && distance(typed.toCharArray(), spelling.toCharArray()) <= edits);
  }

  /** Whether it is among a listing's terms with no typo. */
  boolean isExactlyIn(List<Term> terms) {
    return !Collections.disjoint(exact, terms)
        || (!alternatives.isEmpty() && alternatives.stream().anyMatch(terms::containsAll))
        || anyHasAll(synonyms, other -> other.isExactlyIn(terms));
  }

  boolean isIn(List<Term> terms) {
    return isExactlyIn(terms)
        || (!slips.isEmpty() && !Collections.disjoint(slips, terms))
        || anyHasAll(standIns, other -> other.isIn(terms))
        || isGuessedIn(terms);
  }

  /** Whether it is there by a guess or a synonym. */
  private boolean isGuessedIn(List<Term> terms) {
    return (!guesses.isEmpty() && guesses.stream().anyMatch(terms::containsAll))
        || anyHasAll(synonyms, other -> other.isIn(terms))
        || anyHasAll(looseSynonyms, other -> other.isIn(terms));
  }

  boolean isPartlyIn(List<Term> terms) {
    return isIn(terms)
        || Stream.concat(alternatives.stream(), guesses.stream())
            .anyMatch(phrase -> !Collections.disjoint(phrase, terms))
        || allSynonyms().flatMap(List::stream).anyMatch(other -> other.isPartlyIn(terms));
  }

  static List<List<Term>> cluesOfEach(List<Wanted> words) {
    return words.stream().map(Wanted::clues).toList();
  }

  /** A listing that has this word has one of these. */
  List<Term> clues() {
    Stream<Term> firsts =
        Stream.concat(alternatives.stream(), guesses.stream()).map(List::getFirst);
    Stream<Term> ofSynonyms = allSynonyms().flatMap(words -> words.getFirst().clues().stream());
    return Stream.of(exact.stream(), slips.stream(), firsts, ofSynonyms)
        .flatMap(terms -> terms)
        .distinct()
        .toList();
  }

  /** No other term bears on whether a listing has this word. */
  Stream<Term> terms() {
    Stream<Term> inPhrases =
        Stream.concat(alternatives.stream(), guesses.stream()).flatMap(List::stream);
    Stream<Term> ofSynonyms = allSynonyms().flatMap(List::stream).flatMap(Wanted::terms);
    return Stream.of(exact.stream(), slips.stream(), inPhrases, ofSynonyms).flatMap(terms -> terms);
  }

  private Stream<List<Wanted>> allSynonyms() {
    return Stream.of(synonyms, looseSynonyms, standIns).flatMap(List::stream);
  }

  private static boolean anyHasAll(List<List<Wanted>> phrases, Predicate<Wanted> isHeld) {
    return !phrases.isEmpty()
        && phrases.stream().anyMatch(words -> words.stream().allMatch(isHeld));
  }

  private boolean hasNearStart(String other) {
    char[] typed = word.typed().toCharArray();
    return IntStream.rangeClosed(typed.length - 1, Math.min(other.length(), typed.length + 1))
            .mapToObj(length -> other.substring(0, length))
            .anyMatch(start -> isInAlphabet(start) && distance(typed, start.toCharArray()) <= 1)
        && other.chars().noneMatch(letter -> letter >= '0' && letter <= '9');
  }

  private boolean isInAlphabet(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (alphabet.indexOf(text.charAt(at)) < 0) {
        return false;
      }
    }
    return true;
  }

  static boolean completes(String word, String start, boolean inAnySpelling) {
    // No plural changes a first letter, which saves spelling out most words.
    return word.startsWith(start)
        || (inAnySpelling
            && word.charAt(0) == start.charAt(0)
            && anySpelling(word, spelling -> spelling.startsWith(start)));
  }

  /**
   * Each letter that was not typed takes an edit, unless a plural lacks it: it is one of the last
   * two, or a vowel of mouse, goose, foot or tooth. No plural is more than five letters longer or
   * shorter.
   */
  private static boolean mayBeNear(String typed, String word, int edits) {
    if (Math.abs(typed.length() - word.length()) > edits + 5) {
      return false;
    }
    int strangers = 0;
    for (int at = 0; at < word.length() - 2; at++) {
      char letter = word.charAt(at);
      strangers += letter != 'o' && letter != 'u' && typed.indexOf(letter) < 0 ? 1 : 0;
    }
    return strangers <= edits;
  }

  /** Letters added, dropped, changed, or swapped with a neighbour; none is edited twice. */
  private static int distance(char[] a, char[] b) {
    int[][] d = new int[a.length + 1][b.length + 1];
    for (int i = 0; i <= a.length; i++) {
      for (int j = 0; j <= b.length; j++) {
        if (i == 0 || j == 0) {
          d[i][j] = i + j;
          continue;
        }
        int changed = d[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        d[i][j] = Math.min(changed, Math.min(d[i - 1][j], d[i][j - 1]) + 1);
        if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          d[i][j] = Math.min(d[i][j], d[i - 2][j - 2] + 1);
        }
      }
    }
    return d[a.length][b.length];
  }

  private static boolean anySpelling(String word, Predicate<String> test) {
    return Plurals.spellings(word).stream().anyMatch(test);
  }
}
