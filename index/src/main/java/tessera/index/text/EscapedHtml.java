package tessera.index.text;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import org.jsoup.parser.Parser;

/**
 * Text without tags that is HTML once its entities are read, as some shops store their
 * descriptions. From analysis 6 on it is that HTML.
 */
final class EscapedHtml {
  /** Each system that passes a text on may escape it again. The limit keeps the time linear. */
  private static final int MAX_ESCAPES = 4;

  private static final Pattern ENTITY = Pattern.compile("&#?\\w{1,32};");

  private EscapedHtml() {}

  /** Takes and gives UTF-8. */
  static BytesRef read(BytesRef text) {
    if (!Markup.has(text, '&') || !Markup.has(text, ';')) {
      return text;
    }
    String written = text.utf8ToString();
    String html = read(written);
    return html.equals(written) ? text : new BytesRef(html);
  }

  /** Any other text stays as it is. */
  static String read(String text) {
    TextPassage whole = TextPassage.of(text);
    return read(whole, whole).text;
  }

  /** Reads the start of a text as many times as the whole needs. */
  static TextPassage read(TextPassage start, TextPassage whole) {
    TextPassage read = start;
    TextPassage all = whole;
    for (int i = 0; i < MAX_ESCAPES && all.text.indexOf('&') >= 0 && !Html.hasTag(all.text); i++) {
      TextPassage next = unescaped(all, false);
      if (next.text.equals(all.text) || !Html.isIn(next.text)) {
        break;
      }
      // Beside entities alone, the parser would take the <XL> of a size for a tag.
      boolean keepsBrackets = !Html.hasTag(next.text);
      next = keepsBrackets ? unescaped(all, true) : next;
      read = read.equals(all) ? next : unescaped(read, keepsBrackets);
      all = next;
    }
    return read;
  }

  private static TextPassage unescaped(TextPassage text, boolean keepsBrackets) {
    Map<String, String> known = new HashMap<>();
    return text.replaceAll(
        ENTITY,
        entity -> {
          String meant =
              known.computeIfAbsent(entity.group(), name -> Parser.unescapeEntities(name, false));
          return keepsBrackets && meant.equals("<") ? entity.group() : meant;
        });
  }
}
