package tessera.bench.engine;

/**
 * A read.
 *
 * @param kind its class in the workload
 * @param argument a listing's id for a get, and otherwise the body of a search or of many gets
 */
public record Query(String kind, String argument) {
  private static final String GET = "get";
  private static final int KIND_START = "{\"class\":\"".length();

  /** Takes a line of the workload apart, without the cost of parsing it. */
  public static Query of(String line) {
    int kindEnd = line.indexOf('"', KIND_START);
    String kind = line.substring(KIND_START, kindEnd);
    String value = line.substring(line.indexOf(':', kindEnd) + 1, line.length() - 1);
    return kind.equals(GET) ? get(value.substring(1, value.length() - 1)) : new Query(kind, value);
  }

  public static Query get(String id) {
    return new Query(GET, id);
  }

  /** What {@link #of} takes. */
  public String line() {
    String member = isGet() ? "\"id\":\"" + argument + "\"" : "\"search\":" + argument;
    return "{\"class\":\"" + kind + "\"," + member + "}";
  }

  /** Whether the body is that of a get of many ids, and not of a search. */
  public boolean isGets() {
    return argument.startsWith("{\"ids\":");
  }

  public boolean isGet() {
    return kind.equals(GET);
  }
}
