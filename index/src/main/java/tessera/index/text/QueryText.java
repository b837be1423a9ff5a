package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import tessera.index.text.Piece.Kind;

/** A query's text, cut into pieces, and the words that each piece gives. */
final class QueryText {
  final Analysis analysis;
  final String written;
  final String folded;

  private final List<Piece> pieces;
  private final List<QueryWord> words = new ArrayList<>();

  /** For each piece, and for the end, how many words come before it. */
  private final int[] firstWords;

  QueryText(Analysis analysis, String written) {
    this.analysis = analysis;
    this.written = written;
    folded = analysis.fold(written);
    pieces = analysis.queryPieces(folded);
    firstWords = new int[pieces.size() + 1];
    for (int i = 0; i < pieces.size(); i++) {
      if (!analysis.isExtended() || !StopWords.isLeftOut(pieces, i, analysis.languages())) {
        addWords(pieces.get(i));
      }
      firstWords[i + 1] = words.size();
    }
  }

  List<Piece> pieces() {
    return pieces;
  }

  List<QueryWord> words() {
    return words;
  }

  /** The index of a piece's first word. One that is left out has none of its own. */
  int firstWordOf(int piece) {
    return firstWords[piece];
  }

  boolean isLeftOut(int piece) {
    return firstWords[piece] == firstWords[piece + 1];
  }

  /** The words of some other text, which is folded already. */
  List<String> formsOf(String other) {
    List<String> forms = new ArrayList<>();
    analysis.queryPieces(other).forEach(piece -> piece.queryWords(forms::add));
    return forms;
  }

  private void addWords(Piece piece) {
    boolean spelt = piece.kind() == Kind.WORD;
    piece.queryWords(word -> words.add(new QueryWord(word, spelt ? piece.typed() : word, spelt)));
  }
}
