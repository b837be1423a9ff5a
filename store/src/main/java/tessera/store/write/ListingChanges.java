package tessera.store.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.schema.Schema;
import tessera.index.segment.IdFinder;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;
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
   * @param outcome what the line makes of that, if it is known. Most lines are the first of their
   *     id in a flush, so the look-ups work this out side by side, and spare the serial step.
   */
  record InBase(Change untouched, @Nullable Change outcome) {}

  /** One look-up works out no more outcomes than this, since the flush may not take them all. */
  private static final long MAX_OUTCOME_BYTES = 4 << 20;

  private final Manifest base;
  private final Map<Id, Change> changes;

  private final FlushMemory memory = new FlushMemory();
  private Updater updater;
  private long sizeBytes;

  ListingChanges(Manifest base, int lineCount) {
    this.base = base;
    this.changes = LinkedHashMap.newLinkedHashMap(lineCount);
    this.updater = new Updater(base, List.of());
  }

  /** Where each line's id is live in the base. Calls may overlap. */
  List<InBase> lookUp(List<Batch.Line> share) {
    return Reading.briefly(liveSegments(), readers -> lookUp(share, readers));
  }

  private List<InBase> lookUp(List<Batch.Line> share, List<LiveSegment> readers) {
    IdFinder found = new IdFinder(readers, share.stream().map(line -> line.id().bytes()).toList());
    Updater ahead = new Updater(base, readers);
    List<InBase> inBase = new ArrayList<>(share.size());
    long outcomeBytes = 0;
    for (int i = 0; i < share.size(); i++) {
      if (i % ListingReader.GROUP == 0 && outcomeBytes < MAX_OUTCOME_BYTES) {
        fetchGroup(share, found, i, ahead);
      }
      Change untouched = Change.untouched(found.segment(i), found.doc(i));
      Change outcome =
          untouched.exists() && outcomeBytes < MAX_OUTCOME_BYTES
              ? unlessRefused(ahead, share.get(i), untouched)
              : null;
      outcomeBytes += outcome == null || outcome.document() != null ? 0 : outcome.sizeBytes();
      inBase.add(new InBase(untouched, outcome));
    }
    return inBase;
  }

  private static void fetchGroup(
      List<Batch.Line> share, IdFinder found, int first, Updater updater) {
    for (int i = first; i < Math.min(first + ListingReader.GROUP, share.size()); i++) {
      if (found.segment(i) != IdFinder.NOWHERE) {
        updater.expect(share.get(i), found.segment(i), found.doc(i));
      }
    }
    updater.fetchExpected();
  }

  /** A refusal is left to the serial step, where earlier lines may have changed the listing. */
  private static @Nullable Change unlessRefused(Updater updater, Batch.Line line, Change now) {
    try {
      return updater.apply(line, now);
    } catch (Refusal refusal) {
      return null;
    }
  }

  /** Runs what may read the base's listings: {@link Pending} and {@link #listingOf}. */
  <T> T whileReading(Supplier<T> action) {
    return Reading.briefly(
        liveSegments(),
        readers -> {
          updater = new Updater(base, readers);
          return action.get();
        });
  }

  /** How many bytes of listings and overlays there are. */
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
        removals.add(change.segment(), change.doc());
      }
    }
    return removals;
  }

  List<Edit.Patching> patchings() {
    Map<Integer, PatchSet.Builder> bySegment = new TreeMap<>();
    for (Change change : changes.values()) {
      if (!change.overlay().isEmpty()) {
        bySegment
            .computeIfAbsent(change.segment(), _ -> new PatchSet.Builder())
            .add(change.doc(), change.overlay());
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
    int format = base.config().formats().segment();
    byte[] segment = SegmentBuilder.build(documents, base.schema(), format);
    ByteArrayOutputStream part = new ByteArrayOutputStream(segment.length + 64);
    part.write(segment);
    Schema next = base.nextSchema();
    if (next != null) {
      part.write(
          SegmentBuilder.build(
              documents.stream()
                  .map(each -> Document.of(each.listing().under(next), next))
                  .toList(),
              next,
              format));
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

  /** The listing as it is now. It must exist. */
  Listing listingOf(Change change) {
    return updater.listingOf(change);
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

    /** The outcome is that of the line as it was sent, which is not so if it lost stale fields. */
    void apply(Batch.Line line, Change now, InBase inBase, boolean asSent) {
      Change next =
          asSent && inBase.outcome != null && now.equals(inBase.untouched)
              ? inBase.outcome
              : updater.apply(line, now);
      Change before = own.put(line.id(), next);
      ownBytes += next.sizeBytes() - (before == null ? 0 : before.sizeBytes());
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
