package tessera.index.text;

import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;

/** Whether an element's own style makes a superscript of it. */
enum CssRaising {
  NONE,
  /** It also serves to lay out ordinary text, so it counts only on what looks like a mark. */
  SHIFT,
  SUPER;

  private static final Pattern SUPER_STYLE =
      Pattern.compile("(?i)(?:vertical-align|font-variant-position)\\s*+:\\s*+super");
  private static final Pattern SHIFT_STYLE =
      Pattern.compile(
          "(?i)vertical-align\\s*+:\\s*+(?:(?:text-)?top|[+0.]*+[1-9])"
              + "|(?<!-)(?:top\\s*+:\\s*+-|bottom\\s*+:\\s*+)[0.]*+[1-9]");
  private static final Pattern MARK =
      Pattern.compile("[\\[(.,]?\\d\\d?(?:[,/] ?\\d\\d?){0,3}[\\])]?|TM|SM");
  private static final int MAX_WRAPPERS = 3;

  static CssRaising of(String style) {
    if (SUPER_STYLE.matcher(style).find()) {
      return SUPER;
    }
    return SHIFT_STYLE.matcher(style).find() ? SHIFT : NONE;
  }

  boolean raises(Element element) {
    return this == SUPER || (this == SHIFT && holdsOnlyAMark(element));
  }

  private static boolean holdsOnlyAMark(Element element) {
    Node inner = element;
    for (int depth = 0; depth < MAX_WRAPPERS && inner.childNodeSize() == 1; depth++) {
      inner = inner.childNode(0);
    }
    return inner instanceof TextNode text && MARK.matcher(text.getWholeText().strip()).matches();
  }
}
