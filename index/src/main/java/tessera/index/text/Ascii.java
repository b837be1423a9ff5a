package tessera.index.text;

/** Tests on folded text, in which letters are small and every script's digits are 0 to 9. */
final class Ascii {
  private Ascii() {}

  /** As {@link String#endsWith}, which costs a call even if the last letters differ. */
  static boolean endsWith(String word, String ending) {
    int start = word.length() - ending.length();
    int left = ending.length();
    while (left > 0 && start >= 0 && word.charAt(start + left - 1) == ending.charAt(left - 1)) {
      left--;
    }
    return left == 0;
  }

  static boolean isLetter(int c) {
    return c >= 'a' && c <= 'z';
  }

  /** Whether any text is ASCII with nothing in it that could be HTML. */
  static boolean isShownAsItIs(String text) {
    for (int at = text.indexOf('&'); at >= 0; at = text.indexOf('&', at + 1)) {
      if (at + 1 < text.length() && text.charAt(at + 1) != ' ') {
        return false;
      }
    }
    return text.indexOf('<') < 0 && Folding.isAscii(text);
  }

  static boolean areLetters(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (!isLetter(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  /** False outside the text. */
  static boolean isDigitAt(CharSequence text, int index) {
    return index >= 0 && index < text.length() && isDigit(text.charAt(index));
  }

  static boolean hasDigit(CharSequence text) {
    for (int i = 0; i < text.length(); i++) {
      if (isDigit(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  /** Lowers an ASCII letter, and turns nothing else into one. */
  static byte lower(byte c) {
    return (byte) (c | 0x20);
  }

  static int countDigits(String word) {
    int digits = 0;
    for (int i = 0; i < word.length(); i++) {
      digits += isDigit(word.charAt(i)) ? 1 : 0;
    }
    return digits;
  }
}
