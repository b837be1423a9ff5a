package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.index.text.TextPiece.Kind;

/** A query's text, cut into pieces, and the words that each piece gives. */
final class QueryText {
  static final int MAX_JOINED_PIECES = 4;

  final Analysis analysis;
  final String written;
  final String folded;

  private final List<TextPiece> pieces;
  private final List<QueryWord> words = new ArrayList<>();

  private final List<TypedWord> typed = new ArrayList<>();
  private final List<Integer> links = new ArrayList<>(0);
  private final Map<Language, BitSet> linksByLanguage = new TreeMap<>();

  /** For each piece, and for the end, how many words come before it. */
  private final int[] firstWords;

  QueryText(Analysis analysis, String written) {
    this(analysis, written, !analysis.isExtended());
  }

  private QueryText(Analysis analysis, String written, boolean keepsStopWords) {
    this.analysis = analysis;
    this.written = written;
    folded = analysis.foldQuery(written);
    pieces = analysis.queryPieces(folded);
    firstWords = new int[pieces.size() + 1];
    StopWords stopWords = new StopWords(written, pieces, analysis);
    for (int i = 0; i < pieces.size(); i++) {
      boolean counts = keepsStopWords || !stopWords.isLeftOut(i);
      if (counts && stopWords.mayBeOne(i)) {
        links.add(words.size());
        for (Language language : keepsStopWords ? List.<Language>of() : analysis.languages()) {
          if (stopWords.isOf(language, i)) {
            linksByLanguage.computeIfAbsent(language, _ -> new BitSet()).set(words.size());
          }
        }
      }
      addWords(pieces.get(i), counts);
      firstWords[i + 1] = words.size();
    }
  }

  static QueryText withStopWords(Analysis analysis, String written) {
    return new QueryText(analysis, written, true);
  }

  List<TextPiece> pieces() {
    return pieces;
  }

  List<QueryWord> words() {
    return words;
  }

  List<TypedWord> typed() {
    return typed;
  }

  /** The places of the stop words that are none in some text field. */
  List<Integer> links() {
    return links;
  }

  /** Those of them that are stop words in some other field, by its language. */
  Map<Language, BitSet> linksByLanguage() {
    return linksByLanguage;
  }

  /** The index of a piece's first word. One that is left out has none of its own. */
  int firstWordOf(int piece) {
    return firstWords[piece];
  }

  private boolean isLeftOut(int piece) {
    return firstWords[piece] == firstWords[piece + 1];
  }

  /**
   * Whether a piece and the next may be one word: they are linked (wi-fi), or a word and its number
   * (iphone 13). Two numbers are never joined, since 5-8 is not 58.
   */
  boolean joinsNext(int index) {
    TextPiece left = pieces.get(index);
    TextPiece right = pieces.get(index + 1);
    if (left.kind() != Kind.WORD
        || right.kind() != Kind.WORD
        || isLeftOut(index)
        || isLeftOut(index + 1)) {
      return false;
    }
    return right.startsWithDigit()
        ? !left.endsWithDigit() && (left.isLinked() || left.gap().isBlank())
        : left.isLinked();
  }

  /** The words of some other text, which is folded already. */
  List<String> formsOf(String other) {
    List<String> forms = new ArrayList<>();
    analysis.queryPieces(other).forEach(piece -> piece.queryWords(forms::add));
    return forms;
  }

  private void addWords(TextPiece piece, boolean counts) {
    boolean spelt = piece.kind() == Kind.WORD;
    piece.queryWords(
        form -> {
          QueryWord word = new QueryWord(form, spelt ? piece.typed() : form, spelt);
          typed.add(new TypedWord(word, words.size(), counts, !spelt || piece.isLinked()));
          if (counts) {
            words.add(word);
          }
        });
  }
}
