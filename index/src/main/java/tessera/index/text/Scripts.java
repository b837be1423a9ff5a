package tessera.index.text;

import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;

/** Folds hiragana to katakana, and traditional Chinese characters to simplified ones. */
final class Scripts {
  private static final char FIRST_HIRAGANA = 'ぁ';
  private static final char LAST_HIRAGANA = 'ゖ';
  private static final char FIRST_KATAKANA = 'ァ';
  private static final UnicodeSet HAN = new UnicodeSet("[:sc=Han:]").freeze();

  /** Loading ICU's rules takes a while, so it waits for the first Chinese character. */
  private static final class Simplified {
    static final Transliterator RULES = Transliterator.getInstance("Traditional-Simplified");

    /** By character, or 0 until it is met. Threads that race here write the same value. */
    static final char[] KNOWN = new char[Character.MAX_VALUE + 1];

    /** The character is taken alone, so that it folds the same in a query as in any listing. */
    static char of(char han) {
      char simple = KNOWN[han];
      if (simple == 0) {
        String text = RULES.transliterate(String.valueOf(han));
        simple = text.length() == 1 ? text.charAt(0) : han;
        KNOWN[han] = simple;
      }
      return simple;
    }
  }

  private Scripts() {}

  static String fold(String text) {
    if (Folding.isAscii(text)) {
      return text;
    }
    char[] folded = text.toCharArray();
    for (int i = 0; i < folded.length; i++) {
      if (folded[i] >= FIRST_HIRAGANA && folded[i] <= LAST_HIRAGANA) {
        folded[i] = (char) (folded[i] - FIRST_HIRAGANA + FIRST_KATAKANA);
      } else if (folded[i] > LAST_HIRAGANA && isHan(folded[i])) {
        folded[i] = Simplified.of(folded[i]);
      }
    }
    return new String(folded);
  }

  static boolean isHan(int character) {
    return HAN.contains(character);
  }
}
