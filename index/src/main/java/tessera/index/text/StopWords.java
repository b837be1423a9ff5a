package tessera.index.text;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Which words of a query only link the others. Listings keep all their words. */
final class StopWords {
  private static final Map<Language, Set<String>> BY_LANGUAGE =
      Stream.of(Language.values())
          .collect(toUnmodifiableMap(language -> language, Language::stopWords));

  /** Those of a later language count only where some field has it. */
  static final Set<String> OF_ANY_LANGUAGE =
      Stream.of(Language.values())
          .filter(language -> language.firstAnalysis() < Analysis.SIXTH_VERSION)
          .flatMap(language -> language.stopWords().stream())
          .collect(toUnmodifiableSet());

  private final List<TextPiece> pieces;
  private final Analysis analysis;

  /** The text of each piece with its accents, since "thé" is tea. */
  private final List<String> accented = new ArrayList<>();

  StopWords(String written, List<TextPiece> pieces, Analysis analysis) {
    this.pieces = pieces;
    this.analysis = analysis;
    Map<String, Queue<String>> byFolded = new HashMap<>();
    if (!Folding.isAscii(written)) {
      for (TextPiece piece : WordSplitter.split(Folding.keepingAccents(written))) {
        byFolded
            .computeIfAbsent(Folding.fold(piece.text()), _ -> new ArrayDeque<>())
            .add(piece.text());
      }
    }
    for (TextPiece piece : pieces) {
      Queue<String> spellings = byFolded.get(piece.text());
      accented.add(spellings == null || spellings.isEmpty() ? piece.text() : spellings.remove());
    }
  }

  /** Whether a piece is left out: it is a stop word of English, or in every text field. */
  boolean isLeftOut(int index) {
    if (accented.get(index).equals("a")) {
      // It is an article in "case for a phone", but not in "vitamin a serum".
      return index > 0 && standsFree(index) && isListed(index - 1);
    }
    return mayBeOne(index) && isListed(index);
  }

  /**
   * Whether it is a stop word in some language. In another it may mean something, as "van" does.
   */
  boolean mayBeOne(int index) {
    boolean isListed = OF_ANY_LANGUAGE.contains(accented.get(index));
    for (Language language : analysis.languages()) {
      isListed |= isOf(language, index);
    }
    return isListed && standsFree(index);
  }

  private boolean isListed(int index) {
    return isOf(Language.ENGLISH, index) || analysis.isAllOf(language -> isOf(language, index));
  }

  boolean isOf(Language language, int index) {
    return BY_LANGUAGE.getOrDefault(language, Set.of()).contains(accented.get(index));
  }

  /** The last word links nothing ("slip on"), and these are no links: "all-in-one", "55 in tv". */
  private boolean standsFree(int index) {
    TextPiece piece = pieces.get(index);
    if (index == pieces.size() - 1 || piece.isLinked()) {
      return false;
    }
    TextPiece before = index == 0 ? null : pieces.get(index - 1);
    return before == null
        || !(before.isLinked() || (before.endsWithDigit() && MeasureUnits.isUnit(piece.text())));
  }
}
