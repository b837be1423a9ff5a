package tessera.cli.feed;

import java.io.IOException;
import java.io.Reader;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cli.feed.Dialect.Backslashes;

/** The backslash escapes that PostgreSQL, MySQL and WooCommerce write in tables. */
final class Escapes {
  static final String ADVICE =
      "give --backslashes unescape (for a database's dump), woocommerce or keep";

  /** Any other backslash is text, as in AC\DC, since some programs do not escape their own. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\([0bfnrtv\\\\,;|\"'\t\r\n]|u\\p{XDigit}{4})");

  /** In prose, WooCommerce escapes only a line's end and the text \n. It doubles quotes. */
  private static final Pattern WOOCOMMERCE_ESCAPE = Pattern.compile("\\\\(\\\\n|n)");

  /** Its columns in which it escapes only commas. */
  private static final Pattern WOOCOMMERCE_LIST =
      Pattern.compile("(?i)categories|tags|brands|images|shipping class|attribute \\d+ value.*");

  /** Its columns in which it escapes nothing. */
  private static final Pattern WOOCOMMERCE_PLAIN =
      Pattern.compile(
          "(?i)name|sku|purchase note|button text|meta:.*|.* url|\\w+ \\d+ (name|default)");

  /** What may end a cell. While it is parsed, an escaped one is a noncharacter from here on. */
  private static final String SYNTAX = ",;|\t\"\r\n";

  private static final char FIRST_MASK = '\uFDD0';
  private static final Pattern MASKED = Pattern.compile("(\\\\?)([\uFDD0-\uFDD6])");

  private Escapes() {}

  static boolean mayBeIn(String text) {
    return text.indexOf('\\') >= 0 && (text.endsWith("\\") || ESCAPE.matcher(text).find());
  }

  static BadRow doubtAbout(String text) {
    return BadRow.value(text, "has a backslash that may escape what follows it: " + ADVICE);
  }

  static String unescape(String text, Backslashes style) {
    boolean isWooCommerce = style == Backslashes.WOOCOMMERCE;
    if (text.indexOf('\\') < 0 || (isWooCommerce && Cells.readTyped(text).isContainer())) {
      return text; // It writes a plug-in's JSON as it is.
    }
    return (isWooCommerce ? WOOCOMMERCE_ESCAPE : ESCAPE)
        .matcher(text)
        .replaceAll(escape -> Matcher.quoteReplacement(meaning(escape)));
  }

  /** For a cell that is not split. */
  static String unescape(String text, String column, Backslashes style) {
    if (style == Backslashes.WOOCOMMERCE && text.indexOf('\\') >= 0) {
      if (WOOCOMMERCE_PLAIN.matcher(column).matches()) {
        return text;
      } else if (WOOCOMMERCE_LIST.matcher(column).matches()) {
        return unescapeInList(text, style);
      }
    }
    return unescape(text, style);
  }

  static String unescapeInList(String value, Backslashes style) {
    return style == Backslashes.WOOCOMMERCE ? value.replace("\\,", ",") : unescape(value, style);
  }

  private static String meaning(MatchResult escape) {
    return switch (escape.group(1).charAt(0)) {
      case 'b', 'f', 'n', 'r', 't' -> escape.group().translateEscapes();
      case '0' -> "\0";
      case 'v' -> "\013";
      case 'u' -> Character.toString(Integer.parseInt(escape.group(1).substring(1), 16));
      default -> escape.group(1);
    };
  }

  /** Hides escaped separators, quotation marks and line ends from a parser that knows no escape. */
  static Reader masking(Reader table) {
    return new Reader() {
      private boolean isEscaped;
      private boolean followsEscapedReturn;

      @Override
      public int read(char[] into, int offset, int length) throws IOException {
        int count = table.read(into, offset, length);
        for (int at = offset; at < offset + count; at++) {
          char next = into[at];
          if ((isEscaped || (followsEscapedReturn && next == '\n')) && SYNTAX.indexOf(next) >= 0) {
            into[at] = (char) (FIRST_MASK + SYNTAX.indexOf(next));
          }
          followsEscapedReturn = isEscaped && next == '\r';
          isEscaped = !isEscaped && next == '\\';
        }
        return count;
      }

      @Override
      public void close() throws IOException {
        table.close();
      }
    };
  }

  /**
   * Undoes {@link #masking}. A character that only the table needed escaped loses its backslash, so
   * that it can still separate the values of a list.
   */
  static String unmask(String cell, boolean isQuoted, char separator) {
    if (cell.indexOf('\\') < 0) {
      return cell;
    }
    return MASKED
        .matcher(cell)
        .replaceAll(
            mask -> {
              char meant = SYNTAX.charAt(mask.group(2).charAt(0) - FIRST_MASK);
              boolean endsCell =
                  meant == '\r' || meant == '\n' || (meant == separator && !isQuoted);
              return (endsCell ? "" : "$1") + meant;
            });
  }
}
