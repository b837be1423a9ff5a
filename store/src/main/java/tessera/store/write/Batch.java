package tessera.store.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Numeral;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.schema.Schema;
import tessera.index.segment.Document;
import tessera.store.keys.RequestKey;

/** One write request, valid and analysed. */
public final class Batch {
  final List<Line> lines;
  final @Nullable RequestKey key;
  final long digest;
  final int sizeBytes;
  final Schema schema;

  /**
   * An operation, prepared.
   *
   * @param document its listing analysed, if it is a put
   * @param numerals what it sets, if it is a patch of nothing else
   */
  record Line(
      Id id, Operation operation, @Nullable Document document, @Nullable List<Numeral> numerals) {
    Line(Operation operation, @Nullable Document document, @Nullable List<Numeral> numerals) {
      this(new Id(operation.id()), operation, document, numerals);
    }
  }

  private Batch(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    this.lines = Operations.parse(ndjson, schema).stream().map(each -> line(each, schema)).toList();
    this.key = idempotencyKey == null ? null : RequestKey.of(idempotencyKey);
    this.digest = idempotencyKey == null ? 0 : RequestKey.digest(ndjson);
    this.sizeBytes = ndjson.length;
    this.schema = schema;
  }

  /**
   * Does the slow, stateless part of a write, on any thread. Throws a {@link
   * tessera.index.Refusal}.
   */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    return new Batch(ndjson, idempotencyKey, schema);
  }

  private static Line line(Operation operation, Schema schema) {
    return switch (operation) {
      case Operation.Put put -> new Line(put, Document.of(put.listing(), schema), null);
      case Operation.Patch patch ->
          new Line(patch, null, Numeral.allOf(patch, schema).orElse(null));
      case Operation.Delete delete -> new Line(delete, null, null);
    };
  }
}
