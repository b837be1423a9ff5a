package tessera.bench.measure;

import java.util.Arrays;
import tessera.bench.engine.Update;

/**
 * Which reference categories are watched, and which words belong to one category alone. A listing
 * never changes its category, so a search that names a watched category, or one of its own words,
 * can match only watched listings.
 */
final class Aisles {
  private static final int WATCHED_ONE_IN = 64;
  private static final int FIRST_CATEGORY_WORD = 400_000;
  private static final int WORDS_PER_CATEGORY = 500;
  private static final int MAX_LETTERS = 8;
  private static final String CONSONANTS = "bdfghjklmnprtvz";
  private static final String VOWELS = "aeiou";
  private static final int SYLLABLES = CONSONANTS.length() * VOWELS.length();

  private Aisles() {}

  /** Takes a category such as {@code c65}, or an empty string for none. */
  static boolean isWatched(String category) {
    return !category.isEmpty() && Integer.parseInt(category.substring(1)) % WATCHED_ONE_IN == 1;
  }

  /** Whether the compact JSON of a listing, or of a search's filter, names a watched category. */
  static boolean holds(String json) {
    return isWatched(new Update(json).text("category"));
  }

  /** Whether a search names a watched category, or must have one of its own words exactly. */
  static boolean confines(String search) {
    return holds(search)
        || (!search.contains("\"prefix\"")
            && !search.contains("\"typos\"")
            && Arrays.stream(new Update(search).text("q").split(" ", -1))
                .anyMatch(word -> isWatched(categoryOf(word))));
  }

  /** The only category whose listings have the word, or an empty string. */
  static String categoryOf(String word) {
    long amongCategories = numberOf(word) - FIRST_CATEGORY_WORD;
    return amongCategories < 0 ? "" : "c" + amongCategories / WORDS_PER_CATEGORY;
  }

  /** Whether it is spelt as the workload's words, or its brands, are. */
  static boolean isWord(String word) {
    String bare = word.startsWith("x") ? word.substring(1) : word;
    return bare.length() <= MAX_LETTERS && numberOf(bare) >= 0;
  }

  /** Negative if it is no word. */
  private static long numberOf(String word) {
    if (word.length() % 2 != 0) {
      return -1;
    }
    long number = 0;
    for (int i = word.length() - 2; i >= 0; i -= 2) {
      int consonant = CONSONANTS.indexOf(word.charAt(i));
      int vowel = VOWELS.indexOf(word.charAt(i + 1));
      if (consonant < 0 || vowel < 0) {
        return -1;
      }
      number = number * SYLLABLES + (long) vowel * CONSONANTS.length() + consonant;
    }
    return number - SYLLABLES;
  }
}
