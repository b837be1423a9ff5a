package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import java.util.List;

/**
 * What a shopper has typed to find one among some short values, such as brands. Each of its words
 * must start a word of the value, whatever their case and accents.
 */
public record WordStarts(List<String> folded) {
  public static WordStarts of(String typed) {
    return new WordStarts(
        WordSplitter.splitByIcu(fold(typed)).stream().map(TextPiece::text).distinct().toList());
  }

  public boolean isEmpty() {
    return folded.isEmpty();
  }

  public boolean areIn(String value) {
    String text = fold(value);
    return folded.stream().allMatch(start -> startsAWord(start, text));
  }

  private static String fold(String text) {
    return Analysis.foldByNewestRules(text).replace("'", "");
  }

  /** A word of an unspaced script may start anywhere. */
  private static boolean startsAWord(String start, String text) {
    for (int at = text.indexOf(start); at >= 0; at = text.indexOf(start, at + 1)) {
      if (at == 0
          || !UCharacter.isLetterOrDigit(text.codePointBefore(at))
          || WordSplitter.isUnspaced(text.codePointBefore(at))
          || WordSplitter.isUnspaced(start.codePointAt(0))) {
        return true;
      }
    }
    return false;
  }
}
