package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.UnicodeSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Which letters might a typo have put into a word, or left out of it? */
public final class Alphabets {
  /** A block with more is a syllabary, or holds ideographs. */
  private static final int MAX_LETTERS = 256;

  private static final UnicodeSet LETTERS =
      new UnicodeSet("[[[:L:][:M:]]&[\\u0000-\\uFFFF]]").freeze();
  private static final Map<Integer, String> BY_BLOCK = new ConcurrentHashMap<>();

  private static final String SMALL_ASCII = "abcdefghijklmnopqrstuvwxyz";

  private Alphabets() {}

  /**
   * The folded letters, ascending, of the one Unicode block that a folded word is written in. There
   * are none if it holds a digit or mixes blocks.
   */
  public static String of(String word) {
    if (isSmallAscii(word)) {
      return SMALL_ASCII;
    }
    int block = UCharacter.getIntPropertyValue(word.codePointAt(0), UProperty.BLOCK);
    String letters = BY_BLOCK.computeIfAbsent(block, Alphabets::lettersOf);
    for (int i = 0; i < word.length(); i++) {
      if (letters.indexOf(word.charAt(i)) < 0) {
        return "";
      }
    }
    return letters;
  }

  private static boolean isSmallAscii(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (word.charAt(i) < 'a' || word.charAt(i) > 'z') {
        return false;
      }
    }
    return true;
  }

  private static String lettersOf(int block) {
    StringBuilder letters = new StringBuilder();
    for (String letter :
        new UnicodeSet().applyIntPropertyValue(UProperty.BLOCK, block).retainAll(LETTERS)) {
      letters.append(Folding.fold(letter).equals(letter) ? letter : "");
    }
    return letters.length() > MAX_LETTERS ? "" : letters.toString();
  }
}
