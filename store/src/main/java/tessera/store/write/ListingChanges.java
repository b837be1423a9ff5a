package tessera.store.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.listing.Numeral;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.segment.Reading;
import tessera.index.updates.PatchSet;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Editions;
import tessera.store.part.StoredSegment;

/**
 * The listings of one flush: what each id has come to, and the deletes, patches and segments that
 * result. {@link Versioning} does the same for versions.
 */
final class ListingChanges {
  /**
   * What the base has for one line.
   *
   * @param takesNumerals whether it is a patch that the base's listing could take in place. Finding
   *     that out misses the cache several times, which the look-ups can do side by side.
   */
  record InBase(Change untouched, boolean takesNumerals) {}

  private final Manifest base;
  private final Map<Id, Change> changes;
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final FlushMemory memory = new FlushMemory();
  private List<LiveSegment> segments = List.of();
  private long sizeBytes;

  ListingChanges(Manifest base, int lineCount) {
    this.base = base;
    this.changes = LinkedHashMap.newLinkedHashMap(lineCount);
  }

  /** Where each line's id is live in the base. Calls may overlap. */
  List<InBase> lookUp(List<Batch.Line> share) {
    return Reading.briefly(liveSegments(), readers -> lookUp(share, readers));
  }

  private static List<InBase> lookUp(List<Batch.Line> share, List<LiveSegment> readers) {
    IdFinder found = new IdFinder(readers, share.stream().map(line -> line.id().bytes()).toList());
    List<InBase> inBase = new ArrayList<>(share.size());
    for (int i = 0; i < share.size(); i++) {
      Change untouched = Change.untouched(found.segment(i), found.doc(i));
      inBase.add(new InBase(untouched, takes(untouched, share.get(i).numerals(), readers)));
    }
    return inBase;
  }

  private static boolean takes(
      Change change, @Nullable List<Numeral> numerals, List<LiveSegment> readers) {
    return numerals != null
        && change.inPlace()
        && PatchPolicy.allows(readers.get(change.segment()), change.position(), numerals);
  }

  /** Runs what may read the base's listings: {@link Pending} and {@link #patchings}. */
  <T> T whileReading(Supplier<T> action) {
    return Reading.briefly(
        liveSegments(),
        readers -> {
          segments = readers;
          return action.get();
        });
  }

  /** How many bytes of listings there are to index. */
  long sizeBytes() {
    return sizeBytes;
  }

  /** Whether indexing a further batch could take too much of the heap. */
  boolean isFull() {
    return memory.isFull();
  }

  /** Those that have a listing to be indexed. */
  List<Change> toIndex() {
    return changes.values().stream().filter(change -> change.listing() != null).toList();
  }

  /** The base's listings that are replaced or deleted. */
  Removals removals() {
    Removals removals = new Removals(base.segments());
    for (Change change : changes.values()) {
      if (change.removesOriginal()) {
        removals.add(change.segment(), change.position());
      }
    }
    return removals;
  }

  List<Edit.Patching> patchings() {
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

  /** The part that holds a share of {@link #toIndex}. Calls may overlap. */
  byte[] build(List<Change> share) throws IOException {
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

  /** A patch that has lost its stale fields may fit, where all that was sent did not. */
  private Change patched(
      Change now, Operation.Patch patch, @Nullable List<Numeral> numerals, InBase inBase) {
    return numerals != null
            && now.inPlace()
            && (inBase.takesNumerals || takes(now, numerals, segments))
        ? now.with(numerals)
        : now.rewritten(listingOf(now).patched(patch), null);
  }

  /** The listing as it is now. It must exist. */
  Listing listingOf(Change change) {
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

  private LiveSegment segmentOf(Change change) {
    return segments.get(change.segment());
  }

  private List<LiveSegment> liveSegments() {
    return base.segments().stream().map(StoredSegment::live).toList();
  }

  /** One batch's changes, kept apart until all its lines have succeeded. */
  final class Pending {
    private final Map<Id, Change> own;
    private long ownBytes;

    Pending(int lineCount) {
      own = LinkedHashMap.newLinkedHashMap(lineCount);
    }

    /** What the id has come to, after the lines so far. */
    Change find(Id id, InBase inBase) {
      return own.getOrDefault(id, changes.getOrDefault(id, inBase.untouched));
    }

    void apply(Batch.Line line, Change now, InBase inBase) {
      Change next =
          switch (line.operation()) {
            case Operation.Put put -> now.rewritten(put.listing(), line.document());
            case Operation.Patch patch -> patched(now, patch, line.numerals(), inBase);
            case Operation.Delete _ -> now.deleted();
          };
      ownBytes += sizeOf(next) - sizeOf(own.put(line.id(), next));
    }

    long sizeBytes() {
      return ownBytes;
    }

    /** Throws {@code too_large}, and accepts nothing, if indexing them would not fit the heap. */
    void accept() {
      memory.take(own, base.schema(), base.nextSchema());
      changes.putAll(own);
      sizeBytes += ownBytes;
    }
  }
}
