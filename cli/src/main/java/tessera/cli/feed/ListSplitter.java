package tessera.cli.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.Backslashes;

/** Makes a list of a text, for {@code --split}. Any thread may use it. */
final class ListSplitter {
  private static final Pattern BRACKETED = Pattern.compile("\\[[^\\[\\]]*]");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");

  /** A set, tuple or vector as a program prints it, or values that are each in quotes. */
  private static final Pattern PRINTED =
      Pattern.compile(
          "(?s)\\w*+(\\([{\\[]?|\\{)'.*',?[})\\]]+|\\w*+\\(\".*\",?\\)"
              + "|'[^']*+'[^'\\w]++'.*'|\"[^\"]*+\"[^\"\\w]++\".*\"");

  private static final Pattern PARENTHESISED = Pattern.compile("\\([^()]*\\)");

  private final Pattern separator;

  /** One value of a PostgreSQL array: in quotes, or plain. */
  private final Pattern element;

  /** A separator, an escaped one, or another escape. */
  private final Pattern separatorOrEscape;

  private final @Nullable Backslashes backslashes;

  ListSplitter(String separatorPattern, @Nullable Backslashes backslashes) {
    this.backslashes = backslashes;
    separatorOrEscape = Pattern.compile("(?s)(%s)|\\\\(%<s)|\\\\.".formatted(separatorPattern));
    separator = Pattern.compile(separatorPattern);
    element =
        Pattern.compile(
            "(?s) *+(?:\"([^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)*+)\" *?|([^\"{}]*?))(?:"
                + separatorPattern
                + "|\\z)");
  }

  /** The list may stand in brackets, or in braces as PostgreSQL has it. Throws {@link BadRow}. */
  List<String> split(String text) {
    if (PRINTED.matcher(text).matches()
        || (PARENTHESISED.matcher(text).matches() && separator.matcher(text).find())) {
      throw unsplittable(text);
    }
    if (text.startsWith("{") && text.endsWith("}")) {
      return elements(
          backslashes == Backslashes.UNESCAPE ? Escapes.unescape(text, backslashes) : text);
    }
    boolean isBracketed = BRACKETED.matcher(text).matches();
    List<String> values =
        cut(isBracketed ? text.substring(1, text.length() - 1) : text)
            .map(String::strip)
            .filter(value -> !value.isEmpty())
            .toList();
    for (String value : values) {
      boolean opensQuote = value.startsWith("\"") && value.indexOf('"', 1) < 0;
      if (opensQuote || (isBracketed && (value.startsWith("\"") || value.startsWith("'")))) {
        throw unsplittable(text);
      }
    }
    return values;
  }

  private Stream<String> cut(String text) {
    if (backslashes == Backslashes.KEEP || text.indexOf('\\') < 0) {
      return separator.splitAsStream(text);
    }
    Matcher next = separatorOrEscape.matcher(text);
    if (backslashes == null) {
      if (next.results().anyMatch(found -> found.group(2) != null)) {
        throw Escapes.doubtAbout(text);
      }
      return separator.splitAsStream(text);
    }
    List<StringBuilder> values = new ArrayList<>(List.of(new StringBuilder()));
    while (next.find()) {
      String kept = next.group(2) != null ? "$2" : "$0";
      // A table may have no other way than \n to write a line's end that separates.
      boolean separates =
          next.group(1) != null
              || (next.group(2) == null
                  && separator.matcher(Escapes.unescape(next.group(), backslashes)).matches());
      next.appendReplacement(values.getLast(), separates ? "" : kept);
      if (separates) {
        values.add(new StringBuilder());
      }
    }
    next.appendTail(values.getLast());
    return values.stream().map(value -> Escapes.unescapeInList(value.toString(), backslashes));
  }

  private List<String> elements(String text) {
    List<String> values = new ArrayList<>();
    Matcher next = element.matcher(text);
    for (int at = 1; at < text.length() - 1; at = next.end()) {
      if (!next.region(at, text.length() - 1).lookingAt()) {
        throw unsplittable(text);
      }
      if (next.group(1) != null) {
        values.add(ESCAPE.matcher(next.group(1)).replaceAll("$1"));
      } else if (!next.group(2).isBlank() && !next.group(2).strip().equals("NULL")) {
        values.add(next.group(2).strip());
      }
    }
    return values;
  }

  private static BadRow unsplittable(String text) {
    return BadRow.value(
        text, "cannot be split, for its quotation marks or brackets: write it as a JSON list");
  }
}
