package tessera.index.text;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tessera.index.text.TextPiece.Kind;

/** The codes of a query: its chains of linked pieces, each as the one word that a listing has. */
final class Codes {
  /** A query with more codes than this is no search for one part. */
  static final int MAX_CODES = 8;

  private record Chain(int from, int to) {}

  private Codes() {}

  static List<Alternative> of(QueryText query) {
    List<Chain> chains = chainsOf(query.pieces());
    List<Alternative> codes = new ArrayList<>(0);
    for (Chain chain : chains.size() > MAX_CODES ? List.<Chain>of() : chains) {
      int from = query.firstWordOf(chain.from);
      int to = query.firstWordOf(chain.to);
      wordOf(query.pieces().subList(chain.from, chain.to), query)
          .ifPresent(word -> codes.add(new Alternative(from, to, List.of(word))));
    }
    return codes;
  }

  private static List<Chain> chainsOf(List<TextPiece> pieces) {
    List<Chain> chains = new ArrayList<>(0);
    int first = 0;
    for (int end = 1; end <= pieces.size(); end++) {
      if (end == pieces.size() || !areLinked(pieces.get(end - 1), pieces.get(end))) {
        if (end - first > 1) {
          chains.add(new Chain(first, end));
        }
        first = end;
      }
    }
    return chains;
  }

  static boolean areLinked(TextPiece left, TextPiece right) {
    return left.isLinked() && left.kind() == Kind.WORD && right.kind() == Kind.WORD;
  }

  /**
   * From version 3 on, it is a word that a listing with the same text has. A chain that gives none,
   * being too long, is no code, or no listing would have all the query's codes.
   */
  private static Optional<String> wordOf(List<TextPiece> chain, QueryText query) {
    if (!query.analysis.isRevised()) {
      return Optional.of(joined(chain, ""));
    }
    String text = query.folded.substring(chain.getFirst().start(), chain.getLast().end());
    if (text.length() > 2 * WordSplitter.MAX_WORD_CHARS) {
      return Optional.empty();
    }
    Set<String> stored = new HashSet<>();
    query.analysis.indexRules(text, stored::add);
    return Stream.of(chain, WordSplitter.splitByIcu(text))
        .flatMap(pieces -> Stream.of(joined(pieces, Spellings.NUMBER_LINK), joined(pieces, "")))
        .filter(stored::contains)
        .findFirst();
  }

  private static String joined(List<TextPiece> pieces, String betweenDigits) {
    StringBuilder word = new StringBuilder();
    for (TextPiece piece : pieces) {
      if (Ascii.isDigitAt(word, word.length() - 1) && piece.startsWithDigit()) {
        word.append(betweenDigits);
      }
      word.append(piece.typed());
    }
    return Plurals.fold(word.toString());
  }
}
