package tessera.server.read;

import java.io.IOException;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** A client of this node's own reads, whose requests count in no metric. Thread-safe. */
public interface SelfClient extends AutoCloseable {
  /** Makes one. */
  interface Opener {
    SelfClient open() throws IOException;
  }

  /** The answer, or nothing if the search was refused. */
  Optional<JsonNode> search(JsonNode search) throws IOException;

  void get(String id) throws IOException;

  @Override
  void close();
}
