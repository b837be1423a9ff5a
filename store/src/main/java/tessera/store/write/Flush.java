package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.segment.Document;
import tessera.index.segment.SegmentBuilder;
import tessera.store.keys.KeyRuns;
import tessera.store.keys.Receipt;
import tessera.store.keys.RequestKey;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * Turns batches into one commit on top of a manifest, in three steps that jobs take in turn: {@link
 * #resolve}, {@link #analyse} and {@link #build}. It changes nothing outside itself.
 */
final class Flush {
  /** Short patches can rewrite long listings, so a body's size does not bound its record's. */
  static final long MAX_BATCH_RESULT_BYTES = 128 << 20;

  /** No further batch joins a flush that has this much to index. */
  private static final long FULL_BYTES = 16 << 20;

  private static final int NOWHERE = -1;

  /** What became of a batch. */
  sealed interface Verdict {
    /** It is in this commit, or its key is in this or an earlier one. */
    record Logged(Receipt receipt) implements Verdict {}

    record Refused(Refusal refusal) implements Verdict {}
  }

  /** The commit, and the bytes of its parts. */
  record Built(Edit.Commit edit, List<byte[]> parts) {}

  /**
   * Where an id is live in the base manifest, and what the flush has made of it.
   *
   * @param listing null if it is deleted
   * @param document null if it is deleted, or patched and not yet analysed
   */
  private record Change(
      int segment, int position, @Nullable Listing listing, @Nullable Document document) {
    Change to(@Nullable Listing newListing, @Nullable Document newDocument) {
      return new Change(segment, position, newListing, newDocument);
    }
  }

  private final Manifest base;
  private final Map<BytesRef, Change> changes = new LinkedHashMap<>();
  private final SortedMap<RequestKey, Receipt> receipts = new TreeMap<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<Listing> patched = new ArrayList<>();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private Document[] analysed = new Document[0];
  private long seq;
  private long sizeBytes;

  Flush(Manifest base) {
    this.base = base;
    this.seq = base.seq();
  }

  /** Applies batches in order until it is full. Each that it takes gets a verdict. */
  Flush resolve(List<Batch> batches) {
    for (int i = 0; i < batches.size() && sizeBytes < FULL_BYTES; i++) {
      verdicts.add(judge(batches.get(i)));
    }
    for (Change change : changes.values()) {
      if (change.listing != null && change.document == null) {
        patched.add(change.listing);
      }
    }
    analysed = new Document[patched.size()];
    return this;
  }

  List<Verdict> verdicts() {
    return verdicts;
  }

  /** Whether any batch took a seq. */
  boolean hasCommit() {
    return seq > base.seq();
  }

  /** How many listings {@link #analyse} must be given. */
  int patchedCount() {
    return patched.size();
  }

  /** Analyses a range of the patched listings. Jobs with disjoint ranges may overlap. */
  Flush analyse(int from, int to) {
    for (int i = from; i < to; i++) {
      analysed[i] = Document.of(patched.get(i), base.schema());
    }
    return this;
  }

  Built build(PartId segmentId, PartId keysId, long servedMillis) throws IOException {
    Optional<byte[]> segment = buildSegment();
    Optional<byte[]> keys =
        receipts.isEmpty() ? Optional.empty() : Optional.of(KeyRuns.build(receipts, servedMillis));
    Edit.Commit edit =
        new Edit.Commit(
            base.seq() + 1,
            seq,
            servedMillis,
            segment.map(bytes -> Part.inline(segmentId, bytes)),
            keys.map(bytes -> Part.inline(keysId, bytes)),
            removals());
    return new Built(edit, Stream.concat(segment.stream(), keys.stream()).toList());
  }

  private Verdict judge(Batch batch) {
    RequestKey key = batch.key;
    if (key != null) {
      Optional<Receipt> first = Optional.ofNullable(receipts.get(key)).or(() -> base.receipt(key));
      if (first.isPresent()) {
        return new Verdict.Logged(first.get());
      }
    }
    Draft draft = new Draft();
    try {
      batch.lines.forEach(draft::apply);
    } catch (Refusal refusal) {
      return new Verdict.Refused(refusal);
    }
    changes.putAll(draft.own);
    sizeBytes += draft.resultBytes;
    Receipt receipt = new Receipt(batch.digest, ++seq, List.copyOf(draft.missing));
    if (key != null) {
      receipts.put(key, receipt);
    }
    return new Verdict.Logged(receipt);
  }

  private Optional<byte[]> buildSegment() throws IOException {
    List<Document> documents = new ArrayList<>(List.of(analysed));
    changes.values().stream()
        .map(Change::document)
        .filter(Objects::nonNull)
        .forEach(documents::add);
    if (documents.isEmpty()) {
      return Optional.empty();
    }
    byte[] segment = SegmentBuilder.build(documents, base.schema());
    ByteArrayOutputStream part = new ByteArrayOutputStream(segment.length + 64);
    part.write(segment);
    StoredSegment.writeTrailer(part, documents.size(), IntStream.empty());
    return Optional.of(part.toByteArray());
  }

  private List<Edit.Removal> removals() {
    Map<Integer, IntStream.Builder> bySegment = new TreeMap<>();
    for (Change change : changes.values()) {
      if (change.segment != NOWHERE) {
        bySegment.computeIfAbsent(change.segment, _ -> IntStream.builder()).add(change.position);
      }
    }
    List<Edit.Removal> removals = new ArrayList<>();
    bySegment.forEach(
        (segment, positions) ->
            removals.add(
                new Edit.Removal(
                    base.segments().get(segment).id(), positions.build().sorted().toArray())));
    return removals;
  }

  /** One batch's changes, kept apart until all its lines have succeeded. */
  private final class Draft {
    final Map<BytesRef, Change> own = new LinkedHashMap<>();
    final List<String> missing = new ArrayList<>();
    long resultBytes;

    void apply(Batch.Line line) {
      Operation operation = line.operation();
      BytesRef id = new BytesRef(operation.id());
      Change earlier = own.containsKey(id) ? own.get(id) : changes.get(id);
      Change now = earlier != null ? earlier : locate(operation.id());
      boolean exists = earlier != null ? earlier.listing != null : now.segment != NOWHERE;
      if (!exists && !(operation instanceof Operation.Put)) {
        missing.add(new String(operation.id(), UTF_8));
        return;
      }
      Change next =
          switch (operation) {
            case Operation.Put put -> now.to(put.listing(), line.document());
            case Operation.Patch patch -> now.to(listingOf(now).patched(patch), null);
            case Operation.Delete _ -> now.to(null, null);
          };
      resultBytes += sizeOf(next) - sizeOf(own.put(id, next));
      if (resultBytes > MAX_BATCH_RESULT_BYTES) {
        throw Refusal.Code.TOO_LARGE.because(
            "line %d: the listings that this batch changes come to more than %d MiB; split it"
                .formatted(operation.line(), MAX_BATCH_RESULT_BYTES >> 20));
      }
    }

    private Change locate(byte[] id) {
      List<StoredSegment> segments = base.segments();
      for (int segment = 0; segment < segments.size(); segment++) {
        int position = segments.get(segment).live().find(id);
        if (position >= 0) {
          return new Change(segment, position, null, null);
        }
      }
      return new Change(NOWHERE, NOWHERE, null, null);
    }

    private Listing listingOf(Change change) {
      if (change.listing != null) {
        return change.listing;
      }
      base.segments().get(change.segment).live().segment().stored(change.position, stored);
      return Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), base.schema());
    }

    private static int sizeOf(@Nullable Change change) {
      return change == null || change.listing == null ? 0 : change.listing.stored().length;
    }
  }
}
