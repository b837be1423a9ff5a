package tessera.bench.search;

import java.io.IOException;
import org.apache.lucene.util.BytesRefBuilder;
import tools.jackson.databind.JsonNode;

/** An index of the {@link Catalogue}, for one thread. */
@FunctionalInterface
public interface Contestant {
  /** The part that is timed. */
  @FunctionalInterface
  interface Search {
    /** Appends the members {@code hits}, {@code total} and {@code facets} of the HTTP answer. */
    void answer(BytesRefBuilder json) throws IOException;
  }

  /** Parses a request. */
  Search prepare(JsonNode request);
}
