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
