package tessera.index.text;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a word that no listing has may stand for: two words, or itself with another ending. */
public final class Guesses {
  private static final int MIN_PART_LETTERS = 3;
  private static final int MAX_SPLIT_LETTERS = 30;
  private static final int MIN_STEM_LETTERS = 4;

  /** Shorter first words, as in "tshirt" and "drpepper". Any other would make "stable" a table. */
  private static final Set<String> SHORT_PARTS =
      Set.of("e", "i", "t", "u", "v", "x", "dr", "go", "hi", "mr", "no", "pc", "sd", "tv", "uv");

  /**
   * The endings within a group may replace each other. A bare e or er is not among those that may
   * be dropped, since a plane is no plan and a shower no show.
   */
  private static final List<List<String>> ENDINGS =
      List.of(
          List.of("", "ed", "ing", "en"),
          List.of("e", "ed", "ing", "en"),
          List.of("er", "ing"),
          List.of("al", "aux"),
          List.of("u", "ux"),
          List.of("z", "ce"));

  private Guesses() {}

  /** A listing has the word if it has all the words of any of these. */
  public static List<List<String>> of(QueryWord word) {
    Set<List<String>> guesses = new LinkedHashSet<>();
    if (word.spelt() && word.typed().length() <= MAX_SPLIT_LETTERS) {
      addSplits(word.typed(), guesses);
      if (word.word().chars().allMatch(Ascii::isLetter)) {
        otherEndings(word.word()).forEach(other -> guesses.add(List.of(Plurals.fold(other))));
      }
    }
    return List.copyOf(guesses);
  }

  private static void addSplits(String word, Set<List<String>> guesses) {
    boolean letters = !Alphabets.of(word).isEmpty();
    for (int cut = 1; cut < word.length(); cut++) {
      String first = word.substring(0, cut);
      String second = word.substring(cut);
      if (letters ? areWords(first, second) : areCodes(first, second)) {
        guesses.add(List.of(Plurals.fold(first), Plurals.fold(second)));
      }
    }
  }

  private static boolean areWords(String first, String second) {
    return second.length() >= MIN_PART_LETTERS
        && (first.length() >= MIN_PART_LETTERS || SHORT_PARTS.contains(first));
  }

  /** As in "55r16". The second must have a digit, or "4gb" would find "Class 4, 32 GB". */
  private static boolean areCodes(String first, String second) {
    return Ascii.isDigitAt(first, first.length() - 1)
        && Ascii.isLetter(second.charAt(0))
        && Ascii.hasDigit(second);
  }

  private static List<String> otherEndings(String word) {
    List<String> others = new ArrayList<>();
    for (List<String> group : ENDINGS) {
      for (String ending : group) {
        if (word.endsWith(ending) && word.length() - ending.length() >= MIN_STEM_LETTERS) {
          String stem = word.substring(0, word.length() - ending.length());
          for (String other : group) {
            // Endings of one length are a typo apart, and typos are the request's to allow.
            if (other.length() != ending.length()) {
              others.add(stem + other);
              others.add(withLastLetterFor(stem, ending, other) + other);
            }
          }
        }
      }
    }
    return others;
  }

  /** English doubles a last consonant before an ending: knit, knitted. */
  private static String withLastLetterFor(String stem, String ending, String other) {
    char last = stem.charAt(stem.length() - 1);
    if (ending.isEmpty()) {
      return stem + last;
    }
    boolean doubled = stem.charAt(stem.length() - 2) == last;
    return other.isEmpty() && doubled ? stem.substring(0, stem.length() - 1) : stem;
  }
}
