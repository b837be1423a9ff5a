package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import java.util.ArrayList;
import java.util.List;

/**
 * The stretches of a folded text in which a phrase may lie, each from one space to another. Cutting
 * only those into tokens spares most of a description.
 */
final class PhraseWindows {
  /** The most letters by which two spellings of one word differ, as child and childrens do. */
  private static final int LONGEST_ENDING = 4;

  /** The matches of one stretch start within so many chars, which bounds its tokens' memory. */
  private static final int MAX_STARTS = 4_096;

  private static final int MAX_SIGN_CHARS = 4;

  /** What every match starts with, apart from any marks within it. */
  private final String anchor;

  /** More letters and digits than any match has. */
  private final int reach;

  PhraseWindows(List<Token> phrase) {
    String common = phrase.getFirst().text();
    for (String spelling : Plurals.spellings(phrase.getFirst().singular())) {
      while (!spelling.startsWith(common)) {
        common = common.substring(0, common.length() - 1);
      }
    }
    anchor = common.replace(".", "");
    reach = phrase.stream().mapToInt(token -> token.text().length() + LONGEST_ENDING).sum() + 1;
  }

  List<String> of(String folded) {
    List<String> windows = new ArrayList<>(0);
    for (int at = find(folded, 0), limit = 0; at >= 0; ) {
      int from = startOfContext(folded, at);
      int to = at;
      limit = at < limit ? limit : endOfWord(folded, at + MAX_STARTS);
      for (; at >= 0 && at <= Math.min(to, limit); at = find(folded, at + 1)) {
        to = endOfWord(folded, Math.max(to, endOfReach(folded, at)));
      }
      windows.add(folded.substring(from, to));
    }
    return windows;
  }

  /**
   * A number is read with any signs, and a fraction with a number before it that is not one too.
   */
  private static int startOfContext(String folded, int at) {
    int word = folded.lastIndexOf(' ', at) + 1;
    int end = word;
    while (end > 0 && Character.isWhitespace(folded.charAt(end - 1))) {
      end--;
    }
    for (int left = MAX_SIGN_CHARS; left > 0 && end > 0 && isSign(folded.charAt(end - 1)); left--) {
      word = folded.lastIndexOf(' ', end - 1) + 1;
      end -= end > 1 && folded.charAt(end - 2) == ' ' ? 2 : 1;
    }
    int before = folded.lastIndexOf(' ', end - 1) + 1;
    boolean isWhole = Ascii.isDigitAt(folded, end - 1) && folded.indexOf('/', before, end) < 0;
    return isWhole ? before : word;
  }

  private static boolean isSign(char c) {
    int type = UCharacter.getType(c);
    return type == UCharacterCategory.MATH_SYMBOL
        || type == UCharacterCategory.CURRENCY_SYMBOL
        || "-&➖➕".indexOf(c) >= 0;
  }

  private static int endOfWord(String folded, int at) {
    int space = folded.indexOf(' ', at);
    return space < 0 ? folded.length() : space;
  }

  private int find(String folded, int from) {
    int at = folded.indexOf(anchor.charAt(0), from);
    while (at >= 0 && !isAnchorAt(folded, at)) {
      at = folded.indexOf(anchor.charAt(0), at + 1);
    }
    return at;
  }

  private boolean isAnchorAt(String folded, int start) {
    int found = 0;
    for (int at = start; at < folded.length() && found < anchor.length(); at++) {
      if (folded.charAt(at) == anchor.charAt(found)) {
        found++;
      } else if (!isMark(folded.charAt(at))) {
        break;
      }
    }
    return found == anchor.length();
  }

  private int endOfReach(String folded, int start) {
    int at = start;
    for (int left = reach; left > 0 && at < folded.length(); at++) {
      left -= UCharacter.isLetterOrDigit(folded.charAt(at)) ? 1 : 0;
    }
    return at;
  }

  private static boolean isMark(char c) {
    return c < 0x80 ? !Ascii.isLetter(c) && !Ascii.isDigit(c) : Character.isWhitespace(c);
  }
}
