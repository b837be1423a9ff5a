package tessera.index.text;

import com.ibm.icu.text.UnicodeSet;
import java.util.regex.Pattern;

/**
 * The signs in a measure that a keyboard lacks or has in another alphabet: 100µF is 100uF, 8Ω is
 * 8ohm, a size may have a Cyrillic or Greek letter for its x, and Arabic has its own point and
 * comma. They are read before folding, from analysis 6 on.
 */
final class MeasureSigns {
  private static final UnicodeSet ALL = new UnicodeSet("[\u00b5\u03bc\u2126ΩωхХχΧ٫٬]").freeze();

  private static final Pattern SIGN =
      Pattern.compile(
          "(?<micro>(?<!\\p{L})[\u00b5\u03bc](?=[A-Za-z\u2126Ω]))"
              + "|(?<ohm>(?<=\\d[\\s-]?[kKmM\u00b5\u03bc]?\\s?)[\u2126Ωω](?!\\p{L}))"
              + "|(?<times>(?<=\\d(?:\\s?(?:[сcмm]?[мm]|\"))?\\s?)[хХχΧ](?=\\s?\\d))"
              + "|(?<=\\d)(?:(?<point>٫)|٬)(?=\\d)",
          Pattern.UNICODE_CHARACTER_CLASS);

  private static final Pattern ARABIC_SEPARATOR = Pattern.compile("(?<=\\p{Nd})[٫٬](?=\\p{Nd})");

  private MeasureSigns() {}

  /** With only the Arabic point and comma read, so that the 5 of 2٫5 is no number by itself. */
  static String withWholeNumbers(String text) {
    return text.indexOf('٫') < 0 && text.indexOf('٬') < 0
        ? text
        : ARABIC_SEPARATOR.matcher(text).replaceAll(sign -> sign.group().equals("٫") ? "." : ",");
  }

  static TextPassage read(TextPassage text) {
    return ALL.containsNone(text.text)
        ? text
        : text.replaceAll(
            SIGN,
            sign ->
                sign.group("micro") != null
                    ? "u"
                    : sign.group("ohm") != null
                        ? "ohm"
                        : sign.group("times") != null
                            ? "x"
                            : sign.group("point") != null ? "." : ",");
  }
}
