package tessera.store.write;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Operation;
import tessera.index.listing.Overlay;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.write.Document;
import tessera.store.keys.IdempotencyKey;

/** One write request, analysed, or with the reason why it could not be. */
public final class Batch {
  final List<Line> lines;

  /** Whether any line has a {@link DependentOperation}. */
  final boolean hasRules;

  private final boolean isBulk;
  private final int rewrites;

  /** By line. A flush shares its lines out by them, without a cache miss on each. */
  final int[] idHashes;

  final @Nullable IdempotencyKey key;
  final long digest;
  final int sizeBytes;
  final Schema schema;
  final @Nullable Refusal refusal;
  private final byte[] ndjson;

  /** What its account holds for its lines, and for indexing those that are puts. */
  final long heapBytes;

  private final HeapPool.Account heap;

  /**
   * An operation, prepared.
   *
   * @param document its listing analysed, if it is a put and that is small enough to keep while it
   *     waits
   * @param overlay its changes, if it is a patch that names no term and not the rank
   * @param rule all that makes it more than its operation, which is a plain one
   */
  record Line(
      ListingId id,
      Operation operation,
      @Nullable Document document,
      @Nullable Overlay overlay,
      @Nullable DependentOperation rule) {
    Line(Operation operation, @Nullable Document document, @Nullable Overlay overlay) {
      this(new ListingId(operation.id()), operation, document, overlay, null);
    }

    boolean isRewrite() {
      return overlay == null && operation instanceof Operation.Patch;
    }

    /** The filter that selects its listings, if it names none. */
    @Nullable ListingFilter where() {
      return rule == null ? null : rule.where();
    }

    /** The versions that it restores, if it does. */
    byte @Nullable [] restored() {
      return rule == null ? null : rule.restored();
    }

    boolean hasVersions() {
      return operation.version() != Operation.UNVERSIONED || restored() != null;
    }

    /** The same line for one of the listings that its filter selects. */
    Line of(ListingId listing) {
      return new Line(listing, operation, document, overlay, rule);
    }

    Line with(@Nullable Document otherDocument, @Nullable DependentOperation otherRule) {
      return new Line(id, operation, otherDocument, overlay, otherRule);
    }
  }

  private Batch(
      byte[] ndjson,
      @Nullable IdempotencyKey key,
      long digest,
      Schema schema,
      List<Line> read,
      HeapPool.Account heap,
      long heapBytes,
      @Nullable Refusal refusal) {
    this.heap = heap;
    this.heapBytes = heapBytes;
    this.lines = read;
    this.idHashes = new int[read.size()];
    Arrays.setAll(idHashes, line -> lines.get(line).id.hashCode());
    this.hasRules = read.stream().anyMatch(line -> line.rule != null);
    this.isBulk = hasRules && read.stream().anyMatch(line -> line.where() != null);
    this.rewrites = (int) read.stream().filter(Line::isRewrite).count();
    this.refusal = refusal;
    this.ndjson = ndjson;
    this.key = key;
    this.digest = digest;
    this.sizeBytes = ndjson.length;
    this.schema = schema;
  }

  /**
   * Does the slow, stateless part of a write, on any thread. An invalid batch is refused when it is
   * submitted, unless it repeats one that an older schema took.
   *
   * @param heap is charged for it. The caller closes that when the batch has its outcome.
   */
  public static Batch parse(
      byte[] ndjson, @Nullable String idempotencyKey, Schema schema, HeapPool.Account heap) {
    return idempotencyKey == null
        ? read(ndjson, null, 0, schema, heap)
        : read(
            ndjson, IdempotencyKey.of(idempotencyKey), IdempotencyKey.digest(ndjson), schema, heap);
  }

  /** For a store without a node, whose caller bounds how many batches are under way. */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    return parse(ndjson, idempotencyKey, schema, new HeapPool(HeapBudget.OF_THIS_JVM).open());
  }

  private static Batch read(
      byte[] ndjson,
      @Nullable IdempotencyKey key,
      long digest,
      Schema schema,
      HeapPool.Account heap) {
    try {
      BatchReader reader = new BatchReader(schema, heap);
      List<Line> lines = reader.read(ndjson);
      return new Batch(ndjson, key, digest, schema, lines, heap, reader.heapBytes(), null);
    } catch (RuntimeException failure) {
      var _ = heap.resize(0);
      Refusal why =
          failure instanceof Refusal refusal ? refusal : InternalErrors.refusalFor(failure);
      return new Batch(ndjson, key, digest, schema, List.of(), heap, 0, why);
    }
  }

  /** Whether it selects listings by a filter, and so may take long however short it is. */
  public boolean isBulk() {
    return isBulk;
  }

  /** How many of its patches may have their listings indexed again. */
  public int rewrites() {
    return rewrites;
  }

  boolean onlyDeletes() {
    return lines.stream()
        .allMatch(line -> line.operation instanceof Operation.Delete && line.restored() == null);
  }

  /** The same request, parsed for another schema. */
  Batch under(Schema other) {
    return read(ndjson, key, digest, other, heap);
  }

  /** The same request without its lines. Flushing it only puts the refusal under its key. */
  Batch refusedFor(Refusal why) {
    return new Batch(ndjson, key, digest, schema, List.of(), heap, 0, why);
  }

  static Line line(Operation operation, Schema schema) {
    return switch (operation) {
      case Operation.Put put -> new Line(put, Document.of(put.listing(), schema), null);
      case Operation.Patch patch -> new Line(patch, null, Overlay.of(patch, schema));
      case Operation.Delete delete -> new Line(delete, null, null);
      case Operation.Dependent dependent -> {
        Line plain = line(dependent.plain(), schema);
        yield plain.with(plain.document, DependentOperation.of(dependent, schema));
      }
    };
  }
}
