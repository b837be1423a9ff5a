package tessera.bench.measure;

import java.util.Locale;
import org.apache.lucene.internal.hppc.LongHashSet;
import tessera.bench.engine.Query;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * One driver's searches. If the scenario's may not repeat, one that has been given is drawn again
 * in its class, and each text belongs to one slice. That takes about 16 bytes a search.
 * Thread-safe.
 */
public final class QuerySource {
  private static final int MAX_DRAWS = 1 << 20;
  private static final long STRIDE = 0x9E3779B97F4A7C15L;

  private final Scenario scenario;
  private final int slice;
  private final int slices;
  private final LongHashSet given = new LongHashSet();

  public QuerySource(Scenario scenario) {
    this(scenario, 0, 1);
  }

  QuerySource(Scenario scenario, int slice, int slices) {
    this.scenario = scenario;
    this.slice = slice;
    this.slices = slices;
  }

  /** Takes a class of query, or an empty string for the mix. */
  public Query query(long n, String kind) {
    Query query = kind.isEmpty() ? scenario.query(n) : scenario.query(n, kind);
    for (int draw = 1; !scenario.repeats() && !query.isGet() && !claim(query); draw++) {
      if (draw == MAX_DRAWS) {
        throw new IllegalStateException("no new search of the class " + query.kind() + " is left");
      }
      query = scenario.query(n + draw * STRIDE, query.kind());
    }
    return query;
  }

  /** What makes two searches the same query: their words, or without any, their filters. */
  public static String subject(Query query) {
    JsonNode search = Json.parse(query.argument());
    return search.has("q")
        ? search.path("q").asString().strip().toLowerCase(Locale.ROOT)
        : search.path("filter").toString();
  }

  private boolean claim(Query query) {
    long hash = Json.hash(Json.tree(subject(query)));
    if (Math.floorMod(hash, slices) != slice) {
      return false;
    }
    synchronized (given) {
      return given.add(hash);
    }
  }
}
