package tessera.index.search.request;

import java.util.Optional;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.text.ParsedQuery;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The other meaning of a search whose whole {@code q} is an operator, such as {@code -Nx3kQ}. If a
 * listing in the scope has that id, it is ordinary text. Immutable.
 */
public final class IdReading {
  private final RequestBody body;
  private final Schema schema;
  private final ParsedQuery text;

  private IdReading(RequestBody body, Schema schema, ParsedQuery text) {
    this.body = body;
    this.schema = schema;
    this.text = text;
  }

  static Optional<IdReading> of(RequestBody body, Query query, Schema schema) {
    if (query.operators().isEmpty() || query.asTyped().strip().contains(" ")) {

      return Optional.empty();
    }
    ParsedQuery text = schema.analysis().parse(query.asTyped(), false);
    return text.ids().isEmpty() ? Optional.empty() : Optional.of(new IdReading(body, schema, text));
  }

  /** A search whose page is full if there is such a listing. */
  public SearchRequest probe() {
    return SearchRequest.parse(probeMembers(), schema);
  }

  public JsonNode probeMembers() {
    ObjectNode members = Json.MAPPER.createObjectNode().put("limit", 1);
    members.putArray("fields");
    text.ids().forEach(members.putObject("filter").putArray("id")::add);
    body.read("scope", scope -> scope).ifPresent(scope -> members.set("scope", scope));
    return members;
  }

  SearchRequest request() {
    return new SearchRequest(body, schema, true);
  }

  int wordCount() {
    return text.words().size();
  }
}
