package tessera.index.text;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;

/**
 * A query's run of a script without spaces. Its words are its pairs of neighbouring characters, or
 * its one character.
 *
 * @param unfinished whether it ends the query, and is still being typed
 */
public record UnspacedRun(List<String> characters, int firstWord, boolean unfinished) {
  private static final List<String> VOICING_MARKS = List.of("\u3099", "\u309A");

  public int wordCount() {
    return Math.max(1, characters.size() - 1);
  }

  /**
   * A run may be several words, which a listing has apart. The pair that straddles two of them is
   * then missing, and the pairs on either side stand in for it.
   */
  void addBreaks(List<Alternative> alternatives, List<Alternative> fallbacks) {
    int count = characters.size();
    for (int cut = 1; cut < count; cut++) {
      int before = leastWordLength(cut - 1, -1);
      int after = leastWordLength(cut, 1);
      if (cut >= before && cut + after <= count) {
        alternatives.add(around(cut, before, after));
      } else if (count > 2 && cut == 1 && Scripts.isHan(letterAt(0))) {
        // A word of one character is likelier to be met by chance.
        fallbacks.add(around(cut, 1, 2));
      } else if (count > 2 && cut == count - 1 && Scripts.isHan(letterAt(cut))) {
        fallbacks.add(around(cut, 2, 1));
      }
    }
  }

  /** What its last word may become, if it is Korean or kana and still being typed. */
  void addContinuations(List<Alternative> alternatives) {
    int last = characters.size() - 1;
    int word = firstWord + Math.max(0, last - 1);
    String before = last == 0 ? "" : characters.get(last - 1);
    List<String> rests = new ArrayList<>(Hangul.continuations(letterAt(last)));
    for (String mark : VOICING_MARKS) {
      String voiced = Normalizer.normalize(characters.get(last) + mark, Normalizer.Form.NFC);
      if (voiced.length() == 1) {
        rests.add(voiced);
      }
    }
    for (String rest : rests) {
      List<String> longer = (before + rest).codePoints().mapToObj(Character::toString).toList();
      alternatives.add(new Alternative(word, word + 1, TextPiece.pairsOf(longer)));
    }
  }

  /** The pairs of so many characters on each side of a cut, in place of the pair across it. */
  private Alternative around(int cut, int before, int after) {
    List<String> words = TextPiece.pairsOf(characters.subList(cut - before, cut));
    words.addAll(TextPiece.pairsOf(characters.subList(cut, cut + after)));
    return new Alternative(firstWord + cut - 1, firstWord + cut, words);
  }

  /**
   * How many characters make a word, from one on in some direction. Kana and the letters of Thai
   * carry less than a character of Chinese or Korean does, and a mark counts as a letter here.
   */
  private int leastWordLength(int first, int step) {
    int lacking = Scripts.isHan(letterAt(first)) || Hangul.isSyllable(letterAt(first)) ? 2 : 3;
    int length = 0;
    for (int at = first; lacking > 0; at += step, length++) {
      String character = at >= 0 && at < characters.size() ? characters.get(at) : " ";
      lacking -= character.codePointCount(0, character.length());
    }
    return length;
  }

  private int letterAt(int index) {
    return characters.get(index).codePointAt(0);
  }
}
