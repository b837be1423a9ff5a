package tessera.index.text;

import java.util.List;

/**
 * A query's run of a script without spaces. Its words are its pairs of neighbouring characters, or
 * its one character.
 */
final class UnspacedRun {
  private final int[] characters;
  private final int firstWord;

  UnspacedRun(String text, int firstWord) {
    characters = text.codePoints().toArray();
    this.firstWord = firstWord;
  }

  /**
   * A run may be several words, which a listing has apart. The pair that straddles two of them is
   * then missing, and the pairs on either side stand in for it.
   */
  void addBreaks(List<Alternative> alternatives, List<Alternative> fallbacks) {
    for (int cut = 1; cut < characters.length && characters.length > 2; cut++) {
      int before = leastWordLength(characters[cut - 1]);
      int after = leastWordLength(characters[cut]);
      if (cut >= before && cut + after <= characters.length) {
        alternatives.add(around(cut, before, after));
      } else if (cut == 1 && Scripts.isHan(characters[0])) {
        // A word of one character is likelier to be met by chance.
        fallbacks.add(around(cut, 1, 2));
      } else if (cut == characters.length - 1 && Scripts.isHan(characters[cut])) {
        fallbacks.add(around(cut, 2, 1));
      }
    }
  }

  /** What its last word may become, if it is Korean and still being typed. */
  void addContinuations(List<Alternative> alternatives) {
    int last = characters.length - 1;
    int word = firstWord + Math.max(0, last - 1);
    String before = last == 0 ? "" : Character.toString(characters[last - 1]);
    for (String rest : Hangul.continuations(characters[last])) {
      alternatives.add(new Alternative(word, word + 1, Piece.pairsOf(before + rest)));
    }
  }

  /** The pairs of so many characters on each side of a cut, in place of the pair across it. */
  private Alternative around(int cut, int before, int after) {
    List<String> words = Piece.pairsOf(new String(characters, cut - before, before));
    words.addAll(Piece.pairsOf(new String(characters, cut, after)));
    return new Alternative(firstWord + cut - 1, firstWord + cut, words);
  }

  /** Kana and the letters of Thai carry less than a character of Chinese or Korean does. */
  private static int leastWordLength(int character) {
    return Scripts.isHan(character) || Hangul.isSyllable(character) ? 2 : 3;
  }
}
