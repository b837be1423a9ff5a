package tessera.index.search.request;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

/** A valid export. Immutable. */
public final class ExportRequest {
  private static final List<String> MEMBERS =
      List.of(
          "q",
          "in",
          "prefix",
          "typos",
          "match",
          "synonyms",
          "scope",
          "filter",
          "exclude",
          "fields",
          "part");

  public final Query query;
  public final Projection fields;
  public final long fingerprint;

  private ExportRequest(RequestBody body, Schema schema) {
    query = new Query(body, schema, body.read("part", Slice::parse).orElse(Slice.WHOLE));
    fields = body.fields(schema).orElseGet(() -> Projection.all(schema));
    fingerprint = query.fingerprint(new Order.ByRank()) + (query.variesByRelease(schema) ? 1 : 0);
  }

  /**
   * Reads an export's members. The caller removes those that choose the snapshot, and {@code
   * after}.
   *
   * @param body as {@link Json#read} gives it, with decimals exact
   * @throws Refusal naming the member and the cause
   */
  public static ExportRequest parse(JsonNode body, Schema schema) {
    Scopes.requireNoPair(body);
    return new ExportRequest(new RequestBody(body, MEMBERS), schema);
  }

  /**
   * As {@link SearchRequest#meaningIn}.
   *
   * @param misfits the field whose misfits are all that is exported, or nothing
   */
  public long meaningIn(IndexView view, String misfits) {
    Fingerprint meaning = new Fingerprint();
    meaning.add(fingerprint);
    query.addMeaningIn(view, meaning);
    meaning.add(misfits);
    return meaning.value();
  }

  /** Whether an id is in the slice that the request's {@code part} names. */
  public boolean isInPart(BytesRef id) {
    return query.part().contains(id);
  }

  /**
   * Reads back what {@link SearchAfter#encode()} gave.
   *
   * @throws Refusal if the bytes are no place, or one of another query or part
   */
  public SearchAfter place(byte[] encoded) {
    return SearchAfter.decode(encoded, fingerprint, 1);
  }
}
