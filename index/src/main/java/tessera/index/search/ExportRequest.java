package tessera.index.search;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** A valid export. Immutable. */
public final class ExportRequest {
  private static final List<String> MEMBERS =
      List.of("q", "prefix", "typos", "match", "synonyms", "filter", "exclude", "fields", "part");

  final Query query;
  final Projection fields;
  final long fingerprint;

  private ExportRequest(Body body, Schema schema) {
    query = new Query(body, schema, body.read("part", Part::parse).orElse(Part.WHOLE));
    fields = body.fields(schema);
    fingerprint = query.fingerprint(new Order.ByRank());
  }

  /**
   * Reads an export's members. The caller removes those that choose the snapshot, and {@code
   * after}.
   *
   * @param body as {@link Json#read} gives it, with decimals exact
   * @throws Refusal naming the member and the cause
   */
  public static ExportRequest parse(JsonNode body, Schema schema) {
    return new ExportRequest(new Body(body, MEMBERS), schema);
  }

  /** Whether an id is in the slice that the request's {@code part} names. */
  public boolean isInPart(BytesRef id) {
    return query.part().contains(id);
  }

  /**
   * Reads back what {@link Place#encode()} gave.
   *
   * @throws Refusal if the bytes are no place, or one of another query or part
   */
  public Place place(byte[] encoded) {
    return Place.decode(encoded, fingerprint);
  }
}
