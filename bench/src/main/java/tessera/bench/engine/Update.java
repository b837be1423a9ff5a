package tessera.bench.engine;

import static java.util.stream.Collectors.joining;

import java.util.List;

/**
 * A line of the workload, such as {@code {"put":{"id":"a",...}}}. The id comes first and needs no
 * escapes, so the driver can take the line apart without parsing it.
 */
public record Update(String line) {
  public static Update put(String listing) {
    return new Update("{\"put\":" + listing + "}");
  }

  public static Update delete(String id) {
    return new Update("{\"delete\":{\"id\":\"" + id + "\"}}");
  }

  /** The body of a batch. */
  public static String ndjson(List<Update> updates) {
    return updates.stream().map(Update::line).collect(joining("\n"));
  }

  /** {@code put}, {@code patch} or {@code delete}. */
  public String verb() {
    return line.substring(2, line.indexOf('"', 2));
  }

  /** The object that follows the verb. */
  public String object() {
    return line.substring(line.indexOf(':') + 1, line.lastIndexOf('}', line.length() - 2) + 1);
  }

  /** The digits of its version, or an empty string. */
  public String version() {
    int end = line.length() - 1;
    return line.charAt(end - 1) == '}' ? "" : line.substring(line.lastIndexOf(':') + 1, end);
  }

  public String id() {
    return text("id");
  }

  /** The value of a member that is a string, or an empty string if there is none. */
  public String text(String member) {
    String opening = "\"" + member + "\":\"";
    int at = line.indexOf(opening);
    int start = at + opening.length();
    return at < 0 ? "" : line.substring(start, line.indexOf('"', start));
  }
}
