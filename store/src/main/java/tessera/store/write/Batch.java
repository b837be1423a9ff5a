package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.write.Document;
import tessera.store.keys.RequestKey;

/** One write request, analysed, or with the reason why it could not be. */
public final class Batch {
  /** Each is put again to every listing that an earlier one has changed. */
  private static final int MAX_SELECTING_LINES = 32;

  private static final int MAX_FILTER_VALUES = 100_000;

  final List<Line> lines;

  /** Whether any line has a {@link Rule}. */
  final boolean hasRules;

  private final boolean isBulk;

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
   * @param rule all that makes it more than its operation, which is a plain one
   */
  record Line(
      Id id,
      Operation operation,
      @Nullable Document document,
      @Nullable Overlay overlay,
      @Nullable Rule rule) {
    Line(Operation operation, @Nullable Document document, @Nullable Overlay overlay) {
      this(new Id(operation.id()), operation, document, overlay, null);
    }

    /** The filter that selects its listings, if it names none. */
    @Nullable ListingFilter where() {
      return rule == null ? null : rule.where();
    }

    /** The same line for one of those. */
    Line of(Id listing) {
      return new Line(listing, operation, document, overlay, rule);
    }

    Line with(@Nullable Document otherDocument, @Nullable Rule otherRule) {
      return new Line(id, operation, otherDocument, overlay, otherRule);
    }
  }

  private Batch(
      byte[] ndjson,
      @Nullable RequestKey key,
      long digest,
      Schema schema,
      List<Line> read,
      @Nullable Refusal refusal) {
    this.lines = read;
    this.idHashes = new int[read.size()];
    Arrays.setAll(idHashes, line -> lines.get(line).id.hashCode());
    this.hasRules = read.stream().anyMatch(line -> line.rule != null);
    this.isBulk = hasRules && read.stream().anyMatch(line -> line.where() != null);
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
   */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    return idempotencyKey == null
        ? read(ndjson, null, 0, schema)
        : read(ndjson, RequestKey.of(idempotencyKey), RequestKey.digest(ndjson), schema);
  }

  private static Batch read(byte[] ndjson, @Nullable RequestKey key, long digest, Schema schema) {
    try {
      return new Batch(
          ndjson, key, digest, schema, prepare(Operations.parse(ndjson, schema), schema), null);
    } catch (RuntimeException failure) {
      Refusal why = failure instanceof Refusal refusal ? refusal : Faults.refusalFor(failure);
      return new Batch(ndjson, key, digest, schema, List.of(), why);
    }
  }

  /** Whether it selects listings by a filter, and so may take long however short it is. */
  public boolean isBulk() {
    return isBulk;
  }

  boolean onlyDeletes() {
    return lines.stream().allMatch(line -> line.operation instanceof Operation.Delete);
  }

  /** The same request, parsed for another schema. */
  Batch under(Schema other) {
    return read(ndjson, key, digest, other);
  }

  /** The same request without its lines. Flushing it only puts the refusal under its key. */
  Batch refusedFor(Refusal why) {
    return new Batch(ndjson, key, digest, schema, List.of(), why);
  }

  private static List<Line> prepare(List<Operation> operations, Schema schema) {
    List<Line> lines = new ArrayList<>(operations.size());
    long buildBytes = 0;
    int filterValues = 0;
    int selectingLines = 0;
    Effort effort = new Effort();
    for (Operation operation : operations) {
      if ((operation instanceof Operation.Dependent dependent ? dependent.plain() : operation)
          instanceof Operation.Put put) {
        effort.analyse(put.listing(), schema);
      }
      Line line = line(operation, schema);
      Document document = line.document;
      buildBytes += document == null ? 0 : document.buildBytes();
      FlushMemory.require(buildBytes);
      if (line.rule != null) {
        filterValues += line.rule.valueCount();
        selectingLines += line.where() == null ? 0 : 1;
        requireAtMost(filterValues, MAX_FILTER_VALUES, "values in all its filters");
        requireAtMost(selectingLines, MAX_SELECTING_LINES, "of delete_where and patch_where");
      }
      lines.add(document != null && document.isSwollen() ? line.with(null, line.rule) : line);
    }
    return lines;
  }

  private static void requireAtMost(int count, int limit, String what) {
    if (count > limit) {
      throw TOO_LARGE.because("a batch may hold up to " + limit + " " + what);
    }
  }

  static Line line(Operation operation, Schema schema) {
    return switch (operation) {
      case Operation.Put put -> new Line(put, Document.of(put.listing(), schema), null);
      case Operation.Patch patch -> new Line(patch, null, Overlay.of(patch, schema));
      case Operation.Delete delete -> new Line(delete, null, null);
      case Operation.Dependent dependent -> {
        Line plain = line(dependent.plain(), schema);
        yield plain.with(plain.document, Rule.of(dependent, schema));
      }
    };
  }
}
