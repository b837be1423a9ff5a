package tessera.index.text;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The words of the phrases that have synonyms, for finding the one that a typo hides. */
final class RuleWords {
  private final List<String> spellings;

  /** For each, a bit for each of its letters, and above those its length. */
  private final long[] outlines;

  private record Reach(int edits, boolean asStart) {}

  private final WordMemo<List<String>> neighbours = new WordMemo<>(1 << 14);

  /** Takes each word in the singular and the plural. */
  RuleWords(Collection<String> spellings) {
    this.spellings = new PackedStrings(spellings);
    outlines =
        spellings.stream()
            .mapToLong(
                word ->
                    ((long) word.length() << Integer.SIZE)
                        | Integer.toUnsignedLong(lettersOf(word)))
            .toArray();
  }

  /** The others, folded, that are within so many edits of a word, or that have a start which is. */
  List<String> near(QueryWord word, int edits, boolean asStart) {
    List<String> all =
        neighbours.of(
            word.typed(), new Reach(edits, asStart), typed -> near(typed, edits, asStart));
    if (!all.contains(word.word())) {
      return all;
    }
    List<String> others = new ArrayList<>(all);
    others.remove(word.word());
    return others;
  }

  private List<String> near(String typed, int edits, boolean asStart) {
    int letters = lettersOf(typed);
    Set<String> found = new LinkedHashSet<>();
    for (int i = 0; i < outlines.length; i++) {
      int longer = (int) (outlines[i] >>> Integer.SIZE) - typed.length();
      // An edit takes away at most one letter, and brings at most one.
      if (Integer.bitCount(letters & ~(int) outlines[i]) <= edits
          && longer >= -edits
          && (asStart
              || (longer <= edits && Integer.bitCount((int) outlines[i] & ~letters) <= edits))
          && isWithin(edits, typed, spellings.get(i), asStart)) {
        found.add(Plurals.fold(spellings.get(i)));
      }
    }
    return List.copyOf(found);
  }

  private static int lettersOf(String word) {
    int letters = 0;
    for (int i = 0; i < word.length(); i++) {
      letters |= 1 << word.charAt(i);
    }
    return letters;
  }

  /** By the optimal string alignment distance to a word, or to the nearest of its starts. */
  private static boolean isWithin(int edits, String typed, String word, boolean toStart) {
    return isWithin(edits, typed, 0, word, 0, toStart);
  }

  /** The same for what follows a place in each. Each of the few edits has four forms. */
  private static boolean isWithin(
      int edits, String typed, int from, String word, int wordFrom, boolean toStart) {
    int i = from;
    int j = wordFrom;
    while (i < typed.length() && j < word.length() && typed.charAt(i) == word.charAt(j)) {
      i++;
      j++;
    }
    if (i == typed.length() || j == word.length()) {
      return typed.length() - i + (toStart ? 0 : word.length() - j) <= edits;
    }
    return edits > 0
        && (isWithin(edits - 1, typed, i + 1, word, j + 1, toStart)
            || isWithin(edits - 1, typed, i + 1, word, j, toStart)
            || isWithin(edits - 1, typed, i, word, j + 1, toStart)
            || (i + 1 < typed.length()
                && j + 1 < word.length()
                && typed.charAt(i) == word.charAt(j + 1)
                && typed.charAt(i + 1) == word.charAt(j)
                && isWithin(edits - 1, typed, i + 2, word, j + 2, toStart)));
  }
}
