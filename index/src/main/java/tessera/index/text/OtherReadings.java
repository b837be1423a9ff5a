package tessera.index.text;

import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.parser.Tag;

/**
 * What a seller may have meant by a text, besides what is indexed. A write spares a listing unless
 * every reading selects it.
 */
final class OtherReadings {
  /** A tag with attributes may have been cut off. */
  private static final Pattern TAG =
      Pattern.compile("<([a-zA-Z][a-zA-Z\\d]*+)(?:\\s[^<>=]*+=[^<>]*+>?|\\s*+/?>)");

  private static final Pattern OPENING = Pattern.compile("<([a-zA-Z][a-zA-Z\\d]*+)");
  private static final Pattern PADDING = Pattern.compile("(?<![\\p{L}\\d.,])0+(?=[1-9]|0[.,]\\d)");

  private OtherReadings() {}

  /** What is shown of a text, without any tag that was too little to make it HTML. */
  static String withoutTags(String shown) {
    return shown.indexOf('<') < 0
        ? shown
        : TAG.matcher(shown)
            .replaceAll(tag -> isOfHtml(tag) ? " " : Matcher.quoteReplacement(tag.group()));
  }

  /** A text with the &lt;XL&gt; that a browser hides as a word, and with 02.50 as 2.50. */
  static String plain(String text) {
    String html = EscapedHtml.read(Analysis.wellFormed(text));
    String kept = escapeUnknownTags(html);
    String plain = kept.indexOf('0') < 0 ? kept : PADDING.matcher(kept).replaceAll("");
    return plain.equals(html) ? text : plain;
  }

  /** A text in which a browser would show the &lt;XL&gt;. */
  static String withUnknownTagsAsText(String text) {
    String html = EscapedHtml.read(Analysis.wellFormed(text));
    String kept = escapeUnknownTags(html);
    return kept.equals(html) ? text : kept;
  }

  private static String escapeUnknownTags(String html) {
    return Html.isIn(html)
        ? OPENING.matcher(html).replaceAll(tag -> isOfHtml(tag) ? "$0" : "&lt;$1")
        : html;
  }

  /** One capital is more likely a size. */
  private static boolean isOfHtml(MatchResult tag) {
    String name = tag.group(1);
    return (name.length() > 1 || Character.isLowerCase(name.charAt(0)))
        && Tag.isKnownTag(name.toLowerCase(Locale.ROOT));
  }
}
