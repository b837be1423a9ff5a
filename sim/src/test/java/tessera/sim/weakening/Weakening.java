package tessera.sim.weakening;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One rule of the protocol taken out of the product's source, and the scenario that must then fail.
 * They are listed in {@code weakenings.txt}, which begins with its own grammar.
 *
 * @param scenario {@code Class.method} in {@code tessera.sim.scenario}, or another module's test in
 *     full
 * @param symptom a pattern in the failure, which shows that it failed for the right reason
 */
record Weakening(String name, List<Replacement> edits, String scenario, String symptom) {
  private static final Pattern ENTRY =
      Pattern.compile("= (\\w+)\\R((?:[@+-].*\\R)+)! ([\\w.]+)\\R! (.+)");
  private static final Pattern EDIT = Pattern.compile("@ (\\w+)\\R- (.+)\\R((?:\\+.*\\R)*)");

  /** Text of the class with this simple name, and what takes its place. */
  record Replacement(String className, String before, String after) {
    /** Ignores whitespace. Fails unless there is just one match, so that no edit goes stale. */
    String applyTo(String source) {
      String anySpacing =
          before
              .replaceAll("\\s", "")
              .chars()
              .mapToObj(c -> Pattern.quote(Character.toString(c)))
              .collect(Collectors.joining("\\s*"));
      Matcher matcher = Pattern.compile(anySpacing).matcher(source);
      long matches = matcher.results().count();
      if (matches != 1) {
        throw new IllegalStateException(
            "weakenings.txt needs one match in %s, but has %d, of: %s"
                .formatted(className, matches, before));
      }
      return matcher.replaceFirst(Matcher.quoteReplacement(after));
    }
  }

  /** Or with {@code -Dweakenings=REGEX}, those of such a name. */
  static List<Weakening> all() throws IOException {
    try (InputStream in = Weakening.class.getResourceAsStream("weakenings.txt")) {
      String text = new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^#.*\\R", "");
      return Stream.of(text.strip().split("\\R{2,}"))
          .map(Weakening::parse)
          .filter(each -> each.name.matches(System.getProperty("weakenings", ".*")))
          .toList();
    }
  }

  private static Weakening parse(String paragraph) {
    Matcher entry = ENTRY.matcher(paragraph);
    if (!entry.matches() || !EDIT.matcher(entry.group(2)).replaceAll("").isEmpty()) {
      throw new IllegalArgumentException("not a weakening: " + paragraph);
    }
    List<Replacement> edits =
        EDIT.matcher(entry.group(2))
            .results()
            .map(
                edit ->
                    new Replacement(
                        edit.group(1),
                        edit.group(2),
                        edit.group(3).replaceAll("(?m)^\\+", "").strip()))
            .toList();
    return new Weakening(entry.group(1), edits, entry.group(3), entry.group(4));
  }

  @Override
  public String toString() {
    return name;
  }
}
