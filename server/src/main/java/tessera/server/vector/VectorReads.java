package tessera.server.vector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.vector.Vectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the keeper of codebooks asks about one field of the whole catalogue. */
public record VectorReads(Client client, Field field) {
  /** The most parts that an export may have. */
  private static final int MOST_PARTS = 65_536;

  /** A client of the node's own API. */
  public interface Client extends AutoCloseable {
    /** Nothing if it was refused. */
    Optional<JsonNode> search(JsonNode search) throws IOException;

    /** Gives each line, or throws. */
    void export(JsonNode export, Consumer<JsonNode> lines) throws IOException;

    @Override
    void close();
  }

  long count() throws IOException {
    return answer(holders().put("limit", 0).put("count_up_to", "all")).at("/total/value").asLong();
  }

  /** The codes of about so many of a count of vectors, chosen by the hash of their ids. */
  List<byte[]> codes(int wanted, long count) throws IOException {
    return sample(wanted, count, 0, field.name(), value -> Vectors.read(value, field.dimensions()));
  }

  /** The same for ids, from another part. */
  List<String> ids(int wanted, long count) throws IOException {
    return sample(wanted, count, 1, "id", JsonNode::stringValue);
  }

  /** The ids of the nearest to a listing. */
  List<String> nearest(String id, int limit, boolean isExact) throws IOException {
    ObjectNode search = Json.MAPPER.createObjectNode().put("limit", limit);
    search.putArray("fields");
    search
        .putObject("similar")
        .put("field", field.name())
        .put("id", id)
        .put("limit", limit)
        .put("effort", isExact ? "all" : null);
    return answer(search).path("hits").findValuesAsString("id");
  }

  private <T> List<T> sample(
      int wanted, long count, int part, String member, Function<JsonNode, T> reader)
      throws IOException {
    int parts = Math.clamp(count / wanted, 1, MOST_PARTS);
    ObjectNode export = holders();
    export.putArray("part").add(part * (parts - 1)).add(parts);
    export.putArray("fields").add(member);
    List<T> found = new ArrayList<>();
    client.export(
        export,
        line -> {
          // Whoever chooses the ids could put them all in one part.
          if (line.has("listing") && found.size() < 3L * wanted) {
            found.add(reader.apply(line.path("listing").path(member)));
          }
        });
    return found;
  }

  private ObjectNode holders() {
    ObjectNode read = Json.MAPPER.createObjectNode();
    read.putObject("filter").putObject(field.name()).put("exists", true);
    return read;
  }

  private JsonNode answer(JsonNode search) throws IOException {
    return client.search(search).orElseThrow(() -> new IOException("a search was refused"));
  }
}
