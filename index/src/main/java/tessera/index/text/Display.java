package tessera.index.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an element's own {@code style} does to its text. */
enum Display {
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

  private static final Pattern DECLARATION =
      Pattern.compile(
          "(?:^|;)\\s*+(display|float|position)\\s*+:\\s*+([a-z-]{1,24}+)\\s*+(!\\s*+important)?",
          Pattern.CASE_INSENSITIVE);

  /** The shortest that has this effect. */
  final String style;

  Display(String style) {
    this.style = style;
  }

  static Display of(String style) {
    Map<String, String> values = new HashMap<>();
    Set<String> important = new HashSet<>();
    for (Matcher each = DECLARATION.matcher(style); each.find(); ) {
      String name = each.group(1).toLowerCase(Locale.ROOT);
      if (each.group(3) != null || !important.contains(name)) {
        values.put(name, each.group(2).toLowerCase(Locale.ROOT));
      }
      if (each.group(3) != null) {
        important.add(name);
      }
    }
    Display display = named(values.getOrDefault("display", ""));
    boolean leavesTheLine =
        values.getOrDefault("float", "").matches("left|right|inline-.*")
            || values.getOrDefault("position", "").matches("absolute|fixed");
    if (!leavesTheLine || display == NONE || display == FLEX) {
      return display;
    }
    return display == USUAL ? OUT_OF_LINE : BLOCK;
  }

  private static Display named(String value) {
    return switch (value) {
      case "none" -> NONE;
      case "inline", "contents" -> INLINE;
      case "flex", "grid", "inline-flex", "inline-grid", "-webkit-box", "-webkit-flex" -> FLEX;
      case "block", "inline-block", "inline-table", "list-item", "flow-root" -> BLOCK;
      default -> value.startsWith("table") ? BLOCK : USUAL;
    };
  }
}
