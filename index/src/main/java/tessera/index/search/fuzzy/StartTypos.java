package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.WordFilter.AND_MORE;
import static tessera.index.search.fuzzy.WordFilter.EMPTY_HASH;
import static tessera.index.search.fuzzy.WordFilter.extend;

import java.util.Set;
import tessera.index.text.Alphabets;

/** Finds the starts of words that are one edit from what has been typed so far. */
final class StartTypos {
  private final String typed;
  private final WordFilter words;
  private final Set<String> found;

  private StartTypos(String typed, WordFilter words, Set<String> found) {
    this.typed = typed;
    this.words = words;
    this.found = found;
  }

  /** Adds all those of the words that a filter covers, and perhaps a few others. */
  static void find(String typed, WordFilter words, Set<String> found) {
    new StartTypos(typed, words, found).editEachPlace();
  }

  /** Dropping the last letter covers every other edit of it. */
  private void editEachPlace() {
    String alphabet = Alphabets.of(typed);
    long hash = EMPTY_HASH;
    for (int at = 0; at < typed.length() - 1; at++) {
      String before = typed.substring(0, at);
      long next = nextLetters(before, at, hash);
      for (int i = 0; i < alphabet.length(); i++) {
        char letter = alphabet.charAt(i);
        if (has(next, letter)) {
          follow(before + letter + typed.substring(at), at, hash);
          follow(before + letter + typed.substring(at + 1), at, hash);
        }
      }
      follow(before + typed.substring(at + 1), at, hash);
      follow(before + typed.charAt(at + 1) + typed.charAt(at) + typed.substring(at + 2), at, hash);
      if (!has(next, typed.charAt(at))) {
        return;
      }
      hash = extend(hash, typed.charAt(at));
    }
    found.add(typed.substring(0, typed.length() - 1));
  }

  /** Goes on from an index, given the hash of what comes before it, while some word starts so. */
  private void follow(String start, int from, long hashBefore) {
    long hash = hashBefore;
    for (int at = from; at < start.length(); at++) {
      if (!has(nextLetters(start, at, hash), start.charAt(at))) {
        return;
      }
      hash = extend(hash, start.charAt(at));
    }
    found.add(start);
  }

  private long nextLetters(String start, int length, long hash) {
    return words.nextLetters(start.toCharArray(), length, extend(hash, AND_MORE), 1);
  }

  private static boolean has(long letters, char letter) {
    return ((letters >>> letter) & 1) != 0;
  }
}
