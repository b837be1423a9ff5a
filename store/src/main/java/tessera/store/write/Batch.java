package tessera.store.write;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.BatchShare;
import tessera.index.listing.BatchSplitter;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.Operation;
import tessera.index.listing.Overlay;
import tessera.index.listing.RejectedLine;
import tessera.index.listing.SplitBatch;
import tessera.index.listing.ValidLines;
import tessera.index.listing.WriteMode;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.write.Document;
import tessera.store.config.Formats;
import tessera.store.keys.IdempotencyKey;

/** One write request, analysed, or with the reason why it could not be. */
public final class Batch {
  public final List<Line> lines;

  /** Whether any line has a {@link DependentOperation}. */
  public final boolean hasRules;

  private final boolean isBulk;
  private final boolean selectsByWords;
  private final int rewrites;

  /** By line. A flush shares its lines out by them, without a cache miss on each. */
  public final int[] idHashes;

  public final @Nullable IdempotencyKey key;
  public final long digest;
  public final int sizeBytes;
  public final Schema schema;
  public final @Nullable Refusal refusal;

  /** Of a share that could not be read: the client's number of the line at fault. */
  public final int refusedLine;

  /** On the primary of several partitions, this stands in for its lines. */
  public final @Nullable SplitBatch split;

  /** What its account holds for its lines, and for indexing those that are puts. */
  public final long heapBytes;

  /** The lines that it goes on without. Null unless it skips invalid ones. */
  public final @Nullable List<RejectedLine> rejected;

  public final MatchLimits limits;

  private final Source source;

  /**
   * An operation, prepared.
   *
   * @param document its listing analysed, if it is a put and that is small enough to keep while it
   *     waits
   * @param overlay its changes, if it is a patch that names no term and not the rank
   * @param rule all that makes it more than its operation, which is a plain one
   */
  public record Line(
      ListingId id,
      Operation operation,
      @Nullable Document document,
      @Nullable Overlay overlay,
      @Nullable DependentOperation rule) {
    public Line(Operation operation, @Nullable Document document, @Nullable Overlay overlay) {
      this(new ListingId(operation.id()), operation, document, overlay, null);
    }

    boolean isRewrite() {
      return overlay == null && operation instanceof Operation.Patch;
    }

    /** The filter that selects its listings, if it names none. */
    public @Nullable ListingFilter where() {
      return rule == null ? null : rule.where();
    }

    /** The near matches that its filter spares, if that has words. */
    public @Nullable ListingFilter near() {
      return rule == null ? null : rule.near();
    }

    /** Whether it is a patch by filter that may bring back the puts that are kept out. */
    public boolean selectsHeldPuts() {
      return rule != null
          && rule.where() != null
          && !rule.readsListing()
          && operation instanceof Operation.Patch
          && operation.version() != Operation.UNVERSIONED;
    }

    /** The versions that it restores, if it does. */
    public byte @Nullable [] restored() {
      return rule == null ? null : rule.restored();
    }

    /** Those that it has remembered if it has a version, and otherwise forgotten. */
    public List<ExactFilter> filters() {
      return rule == null ? List.of() : rule.filters();
    }

    /** Whether it only restores a remembered filter, and so concerns no listing. */
    public boolean restoresFilter() {
      return restored() != null && ExactFilter.isKey(new BytesRef(id.bytes()));
    }

    public boolean hasVersions() {
      return operation.version() != Operation.UNVERSIONED || restored() != null;
    }

    /** The same line for one of the listings that its filter selects. */
    public Line of(ListingId listing) {
      return new Line(listing, operation, document, overlay, rule);
    }

    /** Its operation. A patch by filter gets the id of the listing that the line is {@link #of}. */
    public Operation operationWithId() {
      return operation instanceof Operation.Patch it && where() != null
          ? new Operation.Patch(
              it.line(), it.version(), it.orEqual(), it.origin(), id.bytes(), it.changes())
          : operation;
    }

    Line with(@Nullable Document otherDocument, @Nullable DependentOperation otherRule) {
      return new Line(id, operation, otherDocument, overlay, otherRule);
    }
  }

  /**
   * What was sent.
   *
   * @param share if this is one partition's share of a batch
   * @param partitions if more than 1, the batch is to be split among so many
   * @param readsConditions whether those of a split batch are read here too
   */
  private record Source(
      byte[] ndjson,
      WriteMode mode,
      @Nullable IdempotencyKey key,
      long digest,
      @Nullable BatchShare share,
      int partitions,
      HeapPool.Account heap,
      boolean readsConditions) {
    int lineNumber(int place) {
      return share == null
          ? place
          : share.lineNumbers()[Math.min(place, share.lineNumbers().length) - 1];
    }
  }

  private Batch(
      Source source,
      Schema schema,
      List<Line> read,
      @Nullable SplitBatch split,
      long heapBytes,
      @Nullable List<RejectedLine> rejected,
      @Nullable Refusal refusal,
      int refusedLine,
      @Nullable BatchReader reader) {
    this.source = source;
    this.selectsByWords = reader != null && reader.selectsByWords();
    this.limits = reader == null ? MatchLimits.NONE : reader.limits();
    this.rejected = rejected;
    this.heapBytes = heapBytes;
    this.lines = read;
    this.split = split;
    this.idHashes = new int[read.size()];
    Arrays.setAll(idHashes, line -> lines.get(line).id.hashCode());
    this.hasRules = read.stream().anyMatch(line -> line.rule != null);
    this.isBulk =
        split != null
            ? split.hasFilter()
            : hasRules && read.stream().anyMatch(line -> line.where() != null);
    this.rewrites =
        split != null ? split.rewrites() : (int) read.stream().filter(Line::isRewrite).count();
    this.refusal = refusal;
    this.refusedLine = refusedLine;
    this.key = source.key;
    this.digest = source.digest;
    this.sizeBytes = source.ndjson.length;
    this.schema = schema;
  }

  /**
   * Does the slow, stateless part of a write, on any thread. An invalid batch is refused when it is
   * submitted, unless it repeats one that an older schema took.
   *
   * @param partitions the cluster's. With more than one, it is only split among them.
   * @param heap is charged for it. The caller closes that when the batch has its outcome.
   */
  public static Batch parse(
      byte[] ndjson,
      @Nullable String idempotencyKey,
      WriteMode mode,
      Schema schema,
      int partitions,
      HeapPool.Account heap) {
    IdempotencyKey key =
        idempotencyKey == null || mode.isDryRun() ? null : IdempotencyKey.of(idempotencyKey);
    long digest = key == null ? 0 : IdempotencyKey.digest(ndjson);
    // The same body is another request if it skips lines.
    digest = mode.skipsInvalid() ? ~digest : digest;
    return read(new Source(ndjson, mode, key, digest, null, partitions, heap, false), schema);
  }

  /** The same, all or nothing. */
  public static Batch parse(
      byte[] ndjson,
      @Nullable String idempotencyKey,
      Schema schema,
      int partitions,
      HeapPool.Account heap) {
    return parse(ndjson, idempotencyKey, WriteMode.REFUSE, schema, partitions, heap);
  }

  /** The same, in a cluster of one partition. */
  public static Batch parse(
      byte[] ndjson, @Nullable String idempotencyKey, Schema schema, HeapPool.Account heap) {
    return parse(ndjson, idempotencyKey, schema, 1, heap);
  }

  /** For a store without a node, whose caller bounds how many batches are under way. */
  public static Batch parse(byte[] ndjson, @Nullable String idempotencyKey, Schema schema) {
    return parse(ndjson, idempotencyKey, schema, new HeapPool(HeapBudget.OF_THIS_JVM).open());
  }

  /** One partition's share of a batch, whose lines keep the numbers that the client knows. */
  public static Batch parse(BatchShare share, Schema schema, HeapPool.Account heap) {
    return read(
        new Source(share.ndjson(), WriteMode.REFUSE, null, 0, share, 1, heap, false), schema);
  }

  private static Batch read(Source source, Schema schema) {
    BatchReader reader = new BatchReader(schema, source.heap);
    try {
      byte[] ndjson = source.ndjson;
      List<RejectedLine> rejected = null;
      if (source.mode.skipsInvalid()) {
        ValidLines valid = reader.withoutInvalid(ndjson);
        ndjson = valid.ndjson();
        rejected = valid.rejected();
        if (valid.count() == 0) {
          SplitBatch none = source.partitions > 1 ? SplitBatch.EMPTY : null;
          return new Batch(source, schema, List.of(), none, 0, rejected, null, 0, null);
        }
      }
      if (source.partitions > 1) {
        SplitBatch split = split(ndjson, source, schema, reader);
        return new Batch(source, schema, List.of(), split, 0, rejected, null, 0, reader);
      }
      List<Line> lines = reader.read(ndjson, source::lineNumber);
      BatchShare share = source.share;
      if (share != null) {
        lines.stream()
            .filter(line -> line.where() == null && !line.restoresFilter())
            .forEach(line -> share.requireOwn(line.id.bytes()));
      }
      return new Batch(source, schema, lines, null, reader.heapBytes(), rejected, null, 0, reader);
    } catch (RuntimeException failure) {
      var _ = source.heap.resize(0);
      Refusal why =
          failure instanceof Refusal refusal ? refusal : InternalErrors.refusalFor(failure);
      return new Batch(
          source,
          schema,
          List.of(),
          null,
          0,
          null,
          why,
          source.lineNumber(reader.count() + 1),
          null);
    }
  }

  /** Reads the batch whole only if it may break a limit that no one partition can check. */
  private static SplitBatch split(byte[] ndjson, Source source, Schema schema, BatchReader reader) {
    long rejectedBytes = reader.heapBytes();
    SplitBatch split =
        BatchSplitter.split(
                ndjson,
                source.partitions,
                schema,
                bytes -> source.heap.cover(rejectedBytes + bytes))
            .orElse(null);
    if (split == null
        || split.hasFilter()
        || split.conditionalBytes()
            > (source.readsConditions ? 0 : BatchReader.MAX_FILTER_VALUES)) {
      reader.read(ndjson, source::lineNumber);
      long splitBytes = Objects.requireNonNull(split, "a valid batch splits").sizeBytes();
      var _ = source.heap.resize(rejectedBytes + splitBytes);
    }
    return Objects.requireNonNull(split);
  }

  /** How many operations it has. */
  public int lineCount() {
    return split == null ? lines.size() : split.lineCount();
  }

  /** Whether it selects listings by a filter, and so may take long however short it is. */
  public boolean isBulk() {
    return isBulk;
  }

  /** Whether it is only judged. It then has no key. */
  public boolean isDryRun() {
    return source.mode.isDryRun();
  }

  /** How many of its patches may have their listings indexed again. */
  public int rewrites() {
    return rewrites;
  }

  public boolean onlyDeletes() {
    return split != null
        ? split.onlyDeletes()
        : lines.stream()
            .allMatch(
                line -> line.operation instanceof Operation.Delete && line.restored() == null);
  }

  /**
   * The same request, ready for {@link #objectionUnder} these formats. Until they rise, a primary
   * cannot leave conditions to its builders, which may run the previous release.
   */
  public Batch readyFor(Formats formats) {
    if (formats.hasLog(Formats.SEVENTH_LOG) || split == null || split.conditionalBytes() == 0) {
      return this;
    }
    return read(
        new Source(
            source.ndjson, source.mode, key, digest, null, source.partitions, source.heap, true),
        schema);
  }

  /** What each release does in its own way, none may do while two may run. */
  public @Nullable Refusal objectionUnder(Formats formats) {
    if (selectsByWords && !formats.hasLog(Formats.SEVENTH_LOG)) {
      return Formats.needsThisRelease("a write that selects by words or a phrase");
    } else if (formats.hasLog(Formats.SIXTH_LOG)) {
      return null;
    } else if (!limits.equals(MatchLimits.NONE)) {
      return Formats.needsThisRelease("\"at_most\"");
    }
    return DottedNames.areIn(source.ndjson, schema)
        ? Formats.needsThisRelease("a write that names one attribute")
        : null;
  }

  /** The same request, parsed for another schema. */
  public Batch under(Schema other) {
    return read(source, other);
  }

  /** The same request without its lines. Flushing it only puts the refusal under its key. */
  public Batch refusedFor(Refusal why) {
    return new Batch(source, schema, List.of(), null, 0, null, why, 0, null);
  }

  public static Line line(Operation operation, Schema schema) {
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
