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
          && distance(typed, spellings.get(i), asStart) <= edits) {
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

  /** The optimal string alignment distance to a word, or to the nearest of its starts. */
  private static int distance(String typed, String word, boolean toStart) {
    int width = typed.length() + 1;
    int[] table = new int[width * (word.length() + 1)];
    int least = typed.length();
    for (int i = 0, at = 0; i <= word.length(); i++) {
      for (int j = 0; j < width; j++, at++) {
        if (i == 0 || j == 0) {
          table[at] = i + j;
          continue;
        }
        int changed = table[at - width - 1] + (word.charAt(i - 1) == typed.charAt(j - 1) ? 0 : 1);
        table[at] = Math.min(changed, Math.min(table[at - 1], table[at - width]) + 1);
        if (i > 1
            && j > 1
            && word.charAt(i - 1) == typed.charAt(j - 2)
            && word.charAt(i - 2) == typed.charAt(j - 1)) {
          table[at] = Math.min(table[at], table[at - 2 * width - 2] + 1);
        }
      }
      least = Math.min(least, table[at - 1]);
    }
    return toStart ? least : table[table.length - 1];
  }
}
