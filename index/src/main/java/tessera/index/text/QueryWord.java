package tessera.index.text;

import java.util.ArrayList;
import java.util.List;

/**
 * One word of a query, in its place.
 *
 * @param word what {@link Analysis#queryWords} gives for it
 * @param typed the same before its plural was folded
 * @param spelt false for an emoji or a pair of characters of an unspaced script, which have no
 *     spelling to finish or to get wrong
 */
public record QueryWord(String word, String typed, boolean spelt) {
  private static final int ONE_TYPO_FROM_LETTERS = 5;
  public static final int TWO_TYPOS_FROM_LETTERS = 9;
  private static final int MAX_LETTERS_WITH_TYPOS = 40;

  /** How many edits may separate it from the word that was meant: 0, 1 or 2. */
  public int maxTypos() {
    int letters = typed.length();
    if (!spelt
        || letters < ONE_TYPO_FROM_LETTERS
        || letters > MAX_LETTERS_WITH_TYPOS
        || Alphabets.of(typed).isEmpty()) {
      return 0;
    }
    return letters < TWO_TYPOS_FROM_LETTERS ? 1 : 2;
  }

  /** In order, repeats included. */
  public static List<QueryWord> allOf(String query) {
    List<QueryWord> words = new ArrayList<>();
    for (Piece piece : Splitter.split(Folding.fold(query))) {
      boolean spelt = piece.kind() == Piece.Kind.WORD;
      piece.queryWords(
          word ->
              words.add(new QueryWord(word, spelt ? piece.text().replace("'", "") : word, spelt)));
    }
    return words;
  }
}
