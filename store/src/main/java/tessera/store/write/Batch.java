package tessera.store.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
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

  /** An operation, with its document if it is a put. */
  record Line(Operation operation, @Nullable Document document) {}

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
    return new Line(
        operation,
        operation instanceof Operation.Put put ? Document.of(put.listing(), schema) : null);
  }
}
