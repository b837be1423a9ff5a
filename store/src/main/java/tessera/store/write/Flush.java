package tessera.store.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Numeral;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.segment.Document;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.segment.PatchSet;
import tessera.index.segment.Reading;
import tessera.index.segment.SegmentBuilder;
import tessera.store.keys.KeyRuns;
import tessera.store.keys.Receipt;
import tessera.store.keys.RequestKey;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Editions;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * Turns batches into one commit on top of a manifest. Several jobs look up their ids and keys, one
 * resolves them, and several build its parts. It changes nothing outside itself.
 */
final class Flush {
  /** Short patches can rewrite long listings, so a body's size does not bound its record's. */
  static final long MAX_BATCH_RESULT_BYTES = Math.min(128 << 20, FlushMemory.LISTING_BYTES);

  /** No further batch joins a flush that has this much to index. */
  private static final long FULL_BYTES = 16 << 20;

  /**
   * Building is most of a flush. Beyond this many bytes of listings, some 7 ms of it, it is split.
   */
  private static final long SPLIT_BYTES = 384 << 10;

  /** The most bytes of listings for one of its segments, unless there would be too many. */
  private static final long SEGMENT_BYTES = 2 << 20;

  private static final int LINES_PER_LOOK_UP = 1024;
  private static final int KEYS_PER_LOOK_UP = 1024;
  private static final int MAX_JOBS = 8;

  /** What became of a batch. */
  sealed interface Verdict {
    /** It is in this commit, or its key is in this or an earlier one. */
    record Logged(Receipt receipt) implements Verdict {}

    record Refused(Refusal refusal) implements Verdict {}
  }

  /**
   * What one job found in the base: a share of the lines' listings or versions, or of the keys'
   * receipts.
   */
  record Found(
      List<Change> listings,
      Map<Id, VersionTable.Entry> versions,
      Map<RequestKey, Receipt> receipts) {}

  /** An inline part, with its bytes. */
  record Built(Part part, byte[] bytes) {
    Built(PartId id, byte[] bytes) {
      this(Part.inline(id, bytes), bytes);
    }
  }

  private final Manifest base;
  private final List<Batch> batches;
  private final Versioning versioning;
  private final List<Batch.Line> lines = new ArrayList<>();
  private final Map<Id, Change> changes;
  private final SortedMap<RequestKey, Receipt> receipts = new TreeMap<>();
  private final Map<RequestKey, Receipt> receiptsInBase = new HashMap<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final FlushMemory memory = new FlushMemory();
  private List<LiveSegment> segments = List.of();
  private List<Change> live = List.of();
  private List<Edit.Removal> removals = List.of();
  private List<Edit.Patching> patchings = List.of();
  private long seq;
  private long sizeBytes;

  Flush(Manifest base, List<Batch> batches, Versioning versioning) {
    this.versioning = versioning;
    this.base = base;
    this.batches = batches;
    this.seq = base.seq();
    batches.forEach(batch -> lines.addAll(batch.lines));
    changes = LinkedHashMap.newLinkedHashMap(lines.size());
  }

  /** The jobs that find where each line's id is live and which keys are known. They may overlap. */
  List<Callable<Found>> lookUps() {
    List<Callable<Found>> jobs = new ArrayList<>();
    for (List<Batch.Line> share : shares(lines, Math.ceilDiv(lines.size(), LINES_PER_LOOK_UP))) {
      jobs.add(() -> new Found(lookUp(share), Map.of(), Map.of()));
      if (!base.versions().isEmpty()) {
        jobs.add(() -> new Found(List.of(), versioning.lookUp(share), Map.of()));
      }
    }
    for (List<Batch> share : shares(batches, Math.ceilDiv(batches.size(), KEYS_PER_LOOK_UP))) {
      jobs.add(() -> new Found(List.of(), Map.of(), lookUpKeys(share)));
    }
    return jobs;
  }

  /**
   * Applies batches in order until it is full. Each that it takes gets a verdict.
   *
   * @param found what {@link #lookUps} made, in their order
   */
  Flush resolve(List<Found> found) {
    return Reading.briefly(liveSegments(), readers -> resolve(found, readers));
  }

  private Flush resolve(List<Found> found, List<LiveSegment> readers) {
    segments = readers;
    List<Change> inBase = found.stream().flatMap(share -> share.listings.stream()).toList();
    found.forEach(share -> receiptsInBase.putAll(share.receipts));
    versioning.begin(found.stream().map(Found::versions));
    for (int i = 0, from = 0;
        i < batches.size() && sizeBytes + versioning.sizeBytes() < FULL_BYTES && !memory.isFull();
        i++) {
      Batch batch = batches.get(i);
      verdicts.add(judge(batch, inBase.subList(from, from + batch.lines.size())));
      from += batch.lines.size();
    }
    live = changes.values().stream().filter(change -> change.listing() != null).toList();
    removals = findRemovals();
    patchings = findPatchings();
    return this;
  }

  List<Verdict> verdicts() {
    return verdicts;
  }

  /** See {@link Versioning#sweptMillis}. */
  long sweptMillis() {
    return versioning.sweptMillis();
  }

  /** Whether any batch took a seq. */
  boolean hasCommit() {
    return seq > base.seq();
  }

  /** The jobs that build its parts, which may overlap. */
  List<Callable<Built>> builds(Function<PartId.Kind, PartId> newId, long servedMillis) {
    List<Callable<Built>> builds = new ArrayList<>();
    for (List<Change> share : shares(live, segmentCount())) {
      PartId id = newId.apply(PartId.Kind.SEGMENT);
      builds.add(() -> new Built(id, buildSegment(share)));
    }
    if (versioning.hasRows()) {
      PartId id = newId.apply(PartId.Kind.VERSIONS);
      builds.add(() -> new Built(id, versioning.build()));
    }
    if (!receipts.isEmpty()) {
      PartId id = newId.apply(PartId.Kind.KEYS);
      builds.add(() -> new Built(id, KeyRuns.build(receipts, servedMillis)));
    }
    return builds;
  }

  /** The commit, given what {@link #builds} made, in their order. */
  Edit.Commit commit(List<Built> built, long servedMillis) {
    List<Part> parts = built.stream().map(Built::part).toList();
    Optional<Part> keys = receipts.isEmpty() ? Optional.empty() : Optional.of(parts.getLast());
    List<Part> segments = keys.isEmpty() ? parts : parts.subList(0, parts.size() - 1);
    return new Edit.Commit(base.seq() + 1, seq, servedMillis, segments, keys, removals, patchings);
  }

  /**
   * A large flush means a long queue, and then fewer segments to merge save more time than more
   * threads would.
   */
  private int segmentCount() {
    return (int) Math.max(sizeBytes > SPLIT_BYTES ? 2 : 1, Math.ceilDiv(sizeBytes, SEGMENT_BYTES));
  }

  /** So many even shares, unless that is too many. */
  private static <T> List<List<T>> shares(List<T> all, int wanted) {
    int count = Math.min(wanted, Math.min(MAX_JOBS, all.size()));
    return IntStream.range(0, count)
        .mapToObj(i -> all.subList(all.size() * i / count, all.size() * (i + 1) / count))
        .toList();
  }

  private List<Change> lookUp(List<Batch.Line> share) {
    List<byte[]> ids = share.stream().map(line -> line.id().bytes()).toList();
    IdFinder found = Reading.briefly(liveSegments(), readers -> new IdFinder(readers, ids));
    return IntStream.range(0, share.size())
        .mapToObj(i -> Change.untouched(found.segment(i), found.position(i)))
        .toList();
  }

  private Map<RequestKey, Receipt> lookUpKeys(List<Batch> share) {
    Map<RequestKey, Receipt> known = new HashMap<>();
    for (Batch batch : share) {
      RequestKey key = batch.key;
      if (key != null) {
        base.receipt(key).ifPresent(receipt -> known.put(key, receipt));
      }
    }
    return known;
  }

  private Verdict judge(Batch batch, List<Change> inBase) {
    RequestKey key = batch.key;
    if (key != null) {
      Receipt first = receipts.getOrDefault(key, receiptsInBase.get(key));
      if (first != null) {
        return new Verdict.Logged(first);
      }
    }
    Draft draft = new Draft(batch);
    try {
      for (int i = 0; i < batch.lines.size(); i++) {
        draft.apply(batch.lines.get(i), inBase.get(i));
      }
      memory.take(draft.own, base.schema(), base.nextSchema());
    } catch (Refusal refusal) {
      return new Verdict.Refused(refusal);
    }
    changes.putAll(draft.own);
    draft.versions.accept();
    sizeBytes += draft.resultBytes;
    Receipt receipt =
        new Receipt(
            batch.digest,
            ++seq,
            List.copyOf(draft.missing),
            draft.hasVersions ? List.copyOf(draft.stale) : null);
    if (key != null) {
      receipts.put(key, receipt);
    }
    return new Verdict.Logged(receipt);
  }

  private byte[] buildSegment(List<Change> share) throws IOException {
    List<Document> documents = share.stream().map(this::documentOf).toList();
    byte[] segment = SegmentBuilder.build(documents, base.schema());
    ByteArrayOutputStream part = new ByteArrayOutputStream(segment.length + 64);
    part.write(segment);
    Schema next = base.nextSchema();
    if (next != null) {
      part.write(
          SegmentBuilder.build(
              documents.stream()
                  .map(each -> Document.of(each.listing().under(next), next))
                  .toList(),
              next));
      Editions.finish(part, segment.length, next);
    }
    StoredSegment.writeTrailer(part, documents.size(), IntStream.empty(), PatchSet.EMPTY);
    return part.toByteArray();
  }

  private Document documentOf(Change change) {
    return change.document() != null
        ? change.document()
        : Document.of(Objects.requireNonNull(change.listing()), base.schema());
  }

  private List<Edit.Removal> findRemovals() {
    Removals listings = new Removals(base.segments());
    for (Change change : changes.values()) {
      if (change.removesOriginal()) {
        listings.add(change.segment(), change.position());
      }
    }
    return Stream.concat(listings.edits(), versioning.removals(base.versions()).edits()).toList();
  }

  private List<Edit.Patching> findPatchings() {
    Map<Integer, PatchSet.Builder> bySegment = new TreeMap<>();
    for (Change change : changes.values()) {
      for (Numeral numeral : change.numerals()) {
        PatchSet.Builder patches =
            bySegment.computeIfAbsent(change.segment(), _ -> new PatchSet.Builder());
        segmentOf(change).addPatch(change.position(), numeral, patches);
      }
    }
    List<Edit.Patching> found = new ArrayList<>();
    bySegment.forEach(
        (segment, patches) ->
            found.add(new Edit.Patching(base.segments().get(segment).id(), patches.build())));
    return found;
  }

  private LiveSegment segmentOf(Change change) {
    return segments.get(change.segment());
  }

  private List<LiveSegment> liveSegments() {
    return base.segments().stream().map(StoredSegment::live).toList();
  }

  /** One batch's changes, kept apart until all its lines have succeeded. */
  private final class Draft {
    final Map<Id, Change> own;
    final List<String> missing = new ArrayList<>();
    final List<String> stale = new ArrayList<>();
    final Versioning.Pending versions = versioning.new Pending();
    boolean hasVersions;
    long resultBytes;

    Draft(Batch batch) {
      own = LinkedHashMap.newLinkedHashMap(batch.lines.size());
    }

    void apply(Batch.Line line, Change inBase) {
      Operation sent = line.operation();
      Change now = own.getOrDefault(line.id(), changes.getOrDefault(line.id(), inBase));
      Operation admitted = versions.admit(line, now.exists() ? () -> listingOf(now) : null);
      hasVersions |= sent.version() != Operation.UNVERSIONED;
      if (admitted == null) {
        stale.add(new String(sent.id(), UTF_8));
      }
      if (!now.exists() && !(sent instanceof Operation.Put)) {
        missing.add(new String(sent.id(), UTF_8));
      } else if (admitted != null) {
        resultBytes +=
            change(admitted.equals(sent) ? line : Batch.line(admitted, base.schema()), now);
      }
      if (resultBytes + versions.sizeBytes() > MAX_BATCH_RESULT_BYTES) {
        throw Refusal.Code.TOO_LARGE.because(
            "line %d: the listings that this batch changes come to more than %d MiB; split it"
                .formatted(sent.line(), MAX_BATCH_RESULT_BYTES >> 20));
      }
    }

    /** Returns how many more bytes there are to index. */
    private int change(Batch.Line line, Change now) {
      Change next =
          switch (line.operation()) {
            case Operation.Put put -> now.rewritten(put.listing(), line.document());
            case Operation.Patch patch -> patched(now, patch, line.numerals());
            case Operation.Delete _ -> now.deleted();
          };
      return sizeOf(next) - sizeOf(own.put(line.id(), next));
    }

    private Change patched(Change now, Operation.Patch patch, @Nullable List<Numeral> numerals) {
      return numerals != null
              && now.inPlace()
              && PatchPolicy.allows(segmentOf(now), now.position(), numerals)
          ? now.with(numerals)
          : now.rewritten(listingOf(now).patched(patch), null);
    }

    private Listing listingOf(Change change) {
      if (change.listing() != null) {
        return change.listing();
      }
      segmentOf(change).segment().expectStored(change.position());
      segmentOf(change).stored(change.position(), stored);
      change.numerals().forEach(numeral -> numeral.writeInto(stored));
      return Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), base.schema());
    }

    private static int sizeOf(@Nullable Change change) {
      return change == null || change.listing() == null ? 0 : change.listing().stored().length;
    }
  }
}
