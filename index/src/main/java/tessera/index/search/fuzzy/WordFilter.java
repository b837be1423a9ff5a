package tessera.index.search.fuzzy;

import java.util.List;
import java.util.Set;
import tessera.index.terms.Term;
import tessera.index.text.QueryWord;

/**
 * Rules out guesses at a word, so that {@link Typos} need not spell them all out. It may let
 * through what no listing has, but never rules out a spelling, singular or plural, of a word that
 * it covers.
 *
 * <p>A guess comes as a {@linkplain #extend hash}, which takes a few instructions to update after
 * an edit. A set of letters has the bit {@code 1L << letter} for each.
 */
interface WordFilter {
  long ANY_LETTER = -1;
  long EMPTY_HASH = 1;
  long HASH_BASE = 0x9E37_79B9_7F4A_7C15L;

  /** Stands for any one letter. No word has it. */
  char BLANK = 0;

  /** Stands for any rest of a word. */
  char AND_MORE = 1;

  /** The hash of a text with one more letter. */
  static long extend(long hash, char letter) {
    return hash * HASH_BASE + letter;
  }

  static long hashOf(String text) {
    long hash = EMPTY_HASH;
    for (int at = 0; at < text.length(); at++) {
      hash = extend(hash, text.charAt(at));
    }
    return hash;
  }

  /** Mixes by laying the halves of a 128-bit product over each other. */
  static long fold(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }

  /** See {@link Typos#find}. */
  default void findTypos(QueryWord word, Set<Term> found) {
    Typos.find(word, this, found);
  }

  /** Says that these hashes are about to be asked about, so that the cache misses can overlap. */
  void prefetch(long[] hashes, int count);

  /**
   * The letters that may follow a start, in words long enough to be a typed one less a letter.
   *
   * @param hash of the start and {@link #AND_MORE}
   * @param more only words that go on for at least so many letters past the start matter
   */
  long nextLetters(char[] start, int length, long hash, int more);

  /** The letters that may make a spelling of a text with one {@link #BLANK}. */
  long fillers(long hash);

  boolean mayHaveSpelling(long hash);

  /** Adds to a set those of some guesses that pass a finer test. */
  void sift(List<Term> guesses, Set<Term> found);
}
