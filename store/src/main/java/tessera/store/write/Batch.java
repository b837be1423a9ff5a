package tessera.store.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.write.Document;
import tessera.store.keys.RequestKey;

/** One write request, analysed, or with the reason why it could not be. */
public final class Batch {
  final List<Line> lines;

  /** By line. A flush shares its lines out by them, without a cache miss on each. */
  final int[] idHashes;

  final @Nullable RequestKey key;
  final long digest;
  final int sizeBytes;
  final Schema schema;
  final @Nullable Refusal refusal;
  private final byte[] ndjson;

  /**
   * An operation, prepared.
   *
   * @param document its listing analysed, if it is a put and that is small enough to keep while it
   *     waits
   * @param overlay its changes, if it is a patch that names no term and not the rank
   */
  record Line(Id id, Operation operation, @Nullable Document document, @Nullable Overlay overlay) {
    Line(Operation operation, @Nullable Document document, @Nullable Overlay overlay) {
      this(new Id(operation.id()), operation, document, overlay);
    }
  }

  private Batch(byte[] ndjson, @Nullable RequestKey key, Schema schema) {
    List<Line> read = List.of();
    Refusal invalid = null;
    try {
      read = prepare(Operations.parse(ndjson, schema), schema);
    } catch (Refusal why) {
      invalid = why;
    }
    this.lines = read;
    this.idHashes = new int[read.size()];
    Arrays.setAll(idHashes, line -> lines.get(line).id.hashCode());
    this.refusal = invalid;
    this.ndjson = ndjson;
    this.key = key;
    this.digest = key == null ? 0 : RequestKey.digest(ndjson);
    this.sizeBytes = ndjson.length;
    this.schema = schema;
  }

  /**
   * Does the slow, stateless part of a write, on any thread. An invalid batch is refused when it is
   * submitted, unless it repeats one that an older schema took.
   */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    return new Batch(ndjson, idempotencyKey == null ? null : RequestKey.of(idempotencyKey), schema);
  }

  boolean onlyDeletes() {
    return lines.stream().allMatch(line -> line.operation instanceof Operation.Delete);
  }

  /** The same request, parsed for another schema. */
  Batch under(Schema other) {
    return new Batch(ndjson, key, other);
  }

  private static List<Line> prepare(List<Operation> operations, Schema schema) {
    List<Line> lines = new ArrayList<>(operations.size());
    long buildBytes = 0;
    for (Operation operation : operations) {
      Line line = line(operation, schema);
      Document document = line.document;
      buildBytes += document == null ? 0 : document.buildBytes();
      FlushMemory.require(buildBytes);
      lines.add(document != null && document.isSwollen() ? new Line(operation, null, null) : line);
    }
    return lines;
  }

  static Line line(Operation operation, Schema schema) {
    return switch (operation) {
      case Operation.Put put -> new Line(put, Document.of(put.listing(), schema), null);
      case Operation.Patch patch -> new Line(patch, null, Overlay.of(patch, schema));
      case Operation.Delete delete -> new Line(delete, null, null);
    };
  }
}
