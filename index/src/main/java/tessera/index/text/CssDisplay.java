package tessera.index.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an element's own {@code style} does to its text. */
enum CssDisplay {
  /** Whatever its tag does. */
  USUAL(""),
  NONE("display:none"),
  INLINE("display:inline"),
  /** Text does not run on into it or out of it. */
  BLOCK("display:block"),
  /** Nor into or out of any of its children. */
  FLEX("display:flex"),
  /** As a block, but it names no display, and so does not show an element that is hidden. */
  OUT_OF_LINE("float:left");

  /** A comment, and then an escape, a string or a URL. A semicolon in these ends nothing. */
  private static final Pattern OPAQUE =
      Pattern.compile(
          "(/\\*.*?(?:\\*/|\\z))|\\\\.|\"(?:[^\"\\\\\\n]|\\\\.)*+\"?|'(?:[^'\\\\\\n]|\\\\.)*+'?"
              + "|url\\((?!\\s*+[\"'])[^)]*+",
          Pattern.DOTALL);

  private static final Pattern DECLARATION =
      Pattern.compile(
          "(?:^|;)\\s*+(display|float|position)\\s*+:\\s*+([a-z-]{1,24}+)"
              + "(?:\\([^;!]*+|(?<!none)(?:\\s++[a-z-]++){1,2}+)?\\s*+(!\\s*+important)?\\s*+(?=;|\\z)");

  /** A browser skips a declaration with any other value. */
  private static final Pattern KNOWN =
      Pattern.compile(
          "display:(?:contents|block|flow(?:-root)?|list-item|math|ruby(?:-text)?"
              + "|inline(?:-block|-flex|-grid|-table)?|flex|grid|-webkit-(?:inline-)?(?:box|flex)"
              + "|table(?:-caption|-cell|-(?:row|column)(?:-group)?|-(?:header|footer)-group)?|none)"
              + "|float:(?:left|right|inline-start|inline-end|none)"
              + "|position:(?:static|relative|absolute|fixed|sticky)"
              + "|\\w+:(?:inherit|initial|unset|revert(?:-layer)?|var)");

  /** The shortest that has this effect. */
  final String style;

  CssDisplay(String style) {
    this.style = style;
  }

  static CssDisplay of(String style) {
    Map<String, String> values = new HashMap<>();
    Set<String> important = new HashSet<>();
    String plain =
        OPAQUE
            .matcher(style.toLowerCase(Locale.ROOT))
            .replaceAll(part -> part.start(1) < 0 ? "?" : " ");
    for (Matcher each = DECLARATION.matcher(plain); each.find(); ) {
      String name = each.group(1);
      if (!KNOWN.matcher(name + ":" + each.group(2)).matches()) {
        continue;
      }
      if (each.group(3) != null || !important.contains(name)) {
        values.put(name, each.group(2));
      }
      if (each.group(3) != null) {
        important.add(name);
      }
    }
    CssDisplay display = named(values.getOrDefault("display", ""));
    boolean leavesTheLine =
        values.getOrDefault("float", "").matches("left|right|inline-.*")
            || values.getOrDefault("position", "").matches("absolute|fixed");
    if (!leavesTheLine || display == NONE || display == FLEX) {
      return display;
    }
    return display == USUAL ? OUT_OF_LINE : BLOCK;
  }

  private static CssDisplay named(String value) {
    return switch (value) {
      case "none" -> NONE;
      case "inline", "contents" -> INLINE;
      case "flex", "grid", "inline-flex", "inline-grid", "-webkit-box", "-webkit-flex" -> FLEX;
      case "block", "inline-block", "inline-table", "list-item", "flow-root" -> BLOCK;
      default -> value.startsWith("table") ? BLOCK : USUAL;
    };
  }
}
