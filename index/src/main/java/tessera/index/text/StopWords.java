package tessera.index.text;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Which words of a query only link the others. Listings keep all their words. */
final class StopWords {
  private static final Map<Language, Set<String>> BY_LANGUAGE =
      Stream.of(Language.values())
          .collect(toUnmodifiableMap(language -> language, Language::stopWords));

  static final Set<String> OF_ANY_LANGUAGE =
      BY_LANGUAGE.values().stream().flatMap(Set::stream).collect(toUnmodifiableSet());

  private StopWords() {}

  /** Whether a piece is left out: it is a stop word of English, or of one of these languages. */
  static boolean isLeftOut(List<Piece> pieces, int index, List<Language> languages) {
    String word = pieces.get(index).text();
    if (word.equals("a")) {
      // It is an article in "case for a phone", but not in "vitamin a serum".
      return index > 0
          && standsFree(pieces, index)
          && isListed(pieces.get(index - 1).text(), languages);
    }
    return mayBeOne(pieces, index) && isListed(word, languages);
  }

  /**
   * Whether it is a stop word in some language. In another it may mean something, as "van" does.
   */
  static boolean mayBeOne(List<Piece> pieces, int index) {
    return OF_ANY_LANGUAGE.contains(pieces.get(index).text()) && standsFree(pieces, index);
  }

  private static boolean isListed(String word, List<Language> languages) {
    return Stream.concat(Stream.of(Language.ENGLISH), languages.stream())
        .anyMatch(language -> BY_LANGUAGE.getOrDefault(language, Set.of()).contains(word));
  }

  /** The last word links nothing ("slip on"), and these are no links: "all-in-one", "55 in tv". */
  private static boolean standsFree(List<Piece> pieces, int index) {
    Piece piece = pieces.get(index);
    if (index == pieces.size() - 1 || piece.isLinked()) {
      return false;
    }
    Piece before = index == 0 ? null : pieces.get(index - 1);
    return before == null
        || !(before.isLinked() || (before.endsWithDigit() && Units.isUnit(piece.text())));
  }
}
