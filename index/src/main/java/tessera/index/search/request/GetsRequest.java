package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.List;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * A valid request for many listings by id. Immutable.
 *
 * @param ids as UTF-8, in the order asked, repeats included
 */
public record GetsRequest(List<byte[]> ids, Projection fields) {
  private static final int MAX_IDS = 1_000;

  /**
   * Reads its members. The caller removes those that choose the snapshot.
   *
   * @throws Refusal naming the member and the cause
   */
  public static GetsRequest parse(JsonNode members, Schema schema) {
    RequestBody body = new RequestBody(members, List.of("ids", "fields"));
    List<String> ids =
        body.read("ids", list -> RequestBody.ids(list, MAX_IDS))
            .orElseThrow(() -> INVALID_REQUEST.because("ids: must be a list of ids"));
    return new GetsRequest(
        ids.stream().map(id -> id.getBytes(UTF_8)).toList(),
        body.fields(schema).orElseGet(() -> Projection.all(schema)));
  }

  /** As {@link SearchRequest#isHeavy}. */
  public boolean isHeavy() {
    return ids.size() > SearchRequest.LIGHT_LIMIT;
  }
}
