package tessera.index.text;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;

/**
 * Removes the differences that a shopper does not see or type: case, accents, width, Unicode form,
 * the style of a dash or a quote, and the way that a number is punctuated.
 */
final class Folding {
  private static final Normalizer2 NFKC = Normalizer2.getNFKCInstance();
  private static final Normalizer2 NFKC_CASEFOLD = Normalizer2.getNFKCCasefoldInstance();
  private static final Normalizer2 NFKD = Normalizer2.getNFKDInstance();
  private static final Normalizer2 NFD = Normalizer2.getNFDInstance();

  /** Lucene's folding takes the voicing marks off kana, which makes バッグ (bag) パック (pack). */
  private static final Normalizer2 FOLD =
      new FilteredNormalizer2(
          ICUFoldingFilter.NORMALIZER, new UnicodeSet("[^\\u3040-\\u30FF]").freeze());

  private static final Normalizer2 FOLD_BUT_TONES =
      new FilteredNormalizer2(
          ICUFoldingFilter.NORMALIZER,
          new UnicodeSet("[^\\u3040-\\u30FF[[:lb=SA:]-[:DI:]]]").freeze());

  private static final UnicodeSet UNSEEN_IN_NAMES =
      new UnicodeSet("[[:DI:]\\u0300-\\u036F]").freeze();

  /** Unicode's stream-safe limit. Putting marks in order takes time quadratic in their number. */
  private static final int MAX_MARKS = 30;

  private static final UnicodeSet FRACTIONS = new UnicodeSet("[:dt=fraction:]").freeze();
  private static final UnicodeSet SKIN_TONES = new UnicodeSet("[:Emoji_Modifier:]").freeze();

  private static final UnicodeSet OF_UMLAUTS = new UnicodeSet("[äöüÄÖÜ\\u0308\\u0344]").freeze();
  private static final Pattern UMLAUT = Pattern.compile("[äöüÄÖÜ]|[aouAOU][\\u0308\\u0344]");
  private static final Pattern NUMBER = Pattern.compile("\\d(?:[.,]?\\d)++");
  private static final Pattern ENGLISH = Pattern.compile("[1-9]\\d{0,2}(?:,\\d{3})++(?:\\.\\d+)?");
  private static final Pattern GERMAN = Pattern.compile("\\d+(?:\\.\\d{3})*+,\\d+");

  private Folding() {}

  static String fold(String text) {
    return fold(text, FOLD);
  }

  /** Spares the marks of Thai, Lao, Khmer and Burmese too: ขาว (white) is not ข้าว (rice). */
  static String keepingToneMarks(String text) {
    return fold(text, FOLD_BUT_TONES);
  }

  /**
   * Folds the form and accents of Latin letters but not their case. Unspaced scripts are spaces.
   */
  static String keepingCase(String text) {
    if (isAscii(text)) {
      return text;
    }
    StringBuilder kept = new StringBuilder(text.length());
    NFKD.normalize(prepare(text))
        .codePoints()
        .filter(c -> !UNSEEN_IN_NAMES.contains(c))
        .forEach(c -> kept.appendCodePoint(WordSplitter.isUnspaced(c) ? ' ' : c));
    return kept.toString();
  }

  private static String fold(String text, Normalizer2 folding) {
    String folded = prepare(text);
    folded =
        isAscii(folded)
            ? folded.toLowerCase(Locale.ROOT)
            : folding.normalize(NFKC.normalize(folded));
    if (folded.indexOf('×') >= 0) {
      folded = folded.replaceAll("(?<=\\d)×|×(?=\\d)", "x").replace("×", " x ");
    }
    return hasCommaAfterDigit(folded)
        ? NUMBER.matcher(folded).replaceAll(number -> withoutCommas(number.group()))
        : folded;
  }

  /** Folds case, width and Unicode form, but leaves accents and numbers as they are. */
  static String keepingAccents(String text) {
    return NFKC_CASEFOLD.normalize(prepare(text)).replace('’', '\'').replace("i\u0307", "i");
  }

  /** The text as typed on a keyboard without ä, ö and ü, if it has any. */
  static Optional<String> withUmlautsSpeltOut(String text) {
    if (isAscii(text) || OF_UMLAUTS.containsNone(text)) {
      return Optional.empty();
    }
    // Nothing else may change, or one umlaut would alter the words of the whole text.
    String speltOut =
        UMLAUT.matcher(text).replaceAll(umlaut -> NFD.normalize(umlaut.group()).charAt(0) + "e");
    return speltOut.equals(text) ? Optional.empty() : Optional.of(speltOut);
  }

  /** Deals with the characters that ICU would glue to a word, or drop from between two. */
  private static String prepare(String text) {
    if (needsNoPreparing(text)) {
      return text;
    }
    StringBuilder prepared = new StringBuilder(text.length());
    int marks = 0;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      at += Character.charCount(c);
      if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
        c = ' '; // The tokenizer can lose the word before half a pair.
      }
      marks = c < 0x80 || (NFKC.hasBoundaryBefore(c) && FOLD.hasBoundaryBefore(c)) ? 0 : marks + 1;
      switch (c) {
        case '™', '℠', '®', '©', '^', '·', '\u200B' -> prepared.append(' ');
        case '`', '´', 'ʼ' -> prepared.append('\'');
        case '_' -> prepared.append('-');
        default -> {
          if (c >= 0x80 && FRACTIONS.contains(c)) {
            prepared.append(' '); // 1½ is not 11/2
          }
          if (marks <= MAX_MARKS && !SKIN_TONES.contains(c)) {
            prepared.appendCodePoint(c);
          }
        }
      }
    }
    return prepared.toString();
  }

  /** The only ASCII characters that are replaced lie between ^ and `. */
  private static boolean needsNoPreparing(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= 0x80 || (c >= '^' && c <= '`')) {
        return false;
      }
    }
    return true;
  }

  /** Commas group thousands (1,250), or mark decimals (5,5 and 1.250,5), or part a list (6,7,8). */
  private static String withoutCommas(String number) {
    if (ENGLISH.matcher(number).matches()) {
      return number.replace(",", "");
    }
    return GERMAN.matcher(number).matches()
        ? number.replace(".", "").replace(',', '.')
        : number.replace(",", ", ");
  }

  private static boolean hasCommaAfterDigit(String text) {
    for (int comma = text.indexOf(','); comma >= 0; comma = text.indexOf(',', comma + 1)) {
      if (Ascii.isDigitAt(text, comma - 1)) {
        return true;
      }
    }
    return false;
  }

  static boolean isAscii(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all < 0x80;
  }
}
