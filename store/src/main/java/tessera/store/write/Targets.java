package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Operation;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapLedger;
import tessera.index.search.plan.Demand;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.request.Query;
import tessera.index.segment.Derived;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Reading;
import tessera.index.segment.Segment;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * The listings that a bulk batch may change in one manifest: those that it names, and then those
 * that its filters select there. No other can come to be selected, since nothing changes it. Any
 * thread.
 */
final class Targets {
  private static final int MAX_SELECTED = HeapBudget.OF_THIS_JVM.selectedListings();

  /** The overlays of one commit. */
  private static final int OVERLAY_BYTES = 32 << 20;

  // What is kept of each until its record is logged, unless it is indexed again.
  private static final long LISTING_BYTES = 64;
  private static final long VERSIONED_LISTING_BYTES = 128;

  /** One listing, and the lines that may concern it, in order. */
  record Target(int index, Id id, Change original, List<Batch.Line> lines) {}

  private final Manifest base;
  private final Batch batch;
  private final HeapLedger.Account heap;
  private final AtomicLong madeBytes = new AtomicLong();
  private final boolean usesVersions;
  private final List<Batch.Line> selecting;

  /** For each of those lines, the {@linkplain #place places} that it selects, ascending. */
  private final long[][] selected;

  private final List<Target> named = new ArrayList<>();
  private long[] unnamed = {};

  /** By index, a bit for each filter that has selected the listing when its turn came. */
  private int[] matches = {};

  /** How many further listings a draft has. */
  private int draftedCount;

  private boolean indexesAll;

  /** For a job. Throws {@code too_large} if the filters select too many, or {@code overloaded}. */
  static Targets find(Manifest base, Batch batch, Derived caches, HeapLedger.Account heap) {
    return Reading.of(
        segmentsOf(base),
        readers -> {
          Targets all = new Targets(base, batch, readers, caches, heap);
          all.setUnnamed(Stream.of(all.selected).flatMapToLong(LongStream::of).toArray());
          return all;
        });
  }

  /** The batch's targets in a later state, but of the unnamed only those that have these ids. */
  Targets among(List<Id> ids, Manifest later, Derived caches) {
    return Reading.of(
        segmentsOf(later),
        readers -> {
          Targets some = new Targets(later, batch, readers, caches, heap);
          IdFinder found = new IdFinder(readers, ids.stream().map(Id::bytes).toList());
          some.draftedCount = size();
          some.setUnnamed(
              IntStream.range(0, ids.size())
                  .mapToLong(i -> place(found.segment(i), found.doc(i)))
                  .filter(place -> Stream.of(some.selected).anyMatch(of -> contains(of, place)))
                  .toArray());
          return some;
        });
  }

  private Targets(
      Manifest base,
      Batch batch,
      List<LiveSegment> readers,
      Derived caches,
      HeapLedger.Account heap) {
    this.base = base;
    this.batch = batch;
    this.heap = heap;
    usesVersions = batch.lines.stream().anyMatch(Versioning::needsEntry);
    selecting = batch.lines.stream().filter(line -> line.where() != null).toList();
    selected = new long[selecting.size()][];
    IndexView view = new IndexView(base.schema(), readers, base.synonyms(), caches);
    for (int i = 0, room = MAX_SELECTED; i < selected.length; room -= selected[i++].length) {
      selected[i] = select(selecting.get(i), view, room);
    }
    findNamed(batch, readers);
  }

  private void setUnnamed(long[] places) {
    long[] ofNamed = named.stream().mapToLong(each -> placeOf(each.original)).sorted().toArray();
    Arrays.sort(places);
    unnamed =
        IntStream.range(0, places.length)
            .filter(i -> (i == 0 || places[i] != places[i - 1]) && !contains(ofNamed, places[i]))
            .mapToLong(i -> places[i])
            .toArray();
    matches = new int[size()];
  }

  Batch batch() {
    return batch;
  }

  /** Leaves those that the batch names to its flush. Before any job has them. */
  void dropNamed() {
    named.clear();
  }

  /** Jobs may call it at once, each for its own listings. */
  void noteMatch(Target target, int filter) {
    matches[target.index] |= 1 << filter;
  }

  /** Visits the filters that were noted for an unnamed listing. There are none for any other. */
  void forEachMatch(int segment, int doc, IntConsumer visitor) {
    int index = Arrays.binarySearch(unnamed, place(segment, doc));
    for (int bits = index < 0 ? 0 : matches[named.size() + index]; bits != 0; bits &= bits - 1) {
      visitor.accept(Integer.numberOfTrailingZeros(bits));
    }
  }

  /** The parts in which the batch may change something. */
  Set<PartId> parts() {
    Set<PartId> parts = new HashSet<>();
    for (int segment = 0; segment < base.segments().size(); segment++) {
      if (firstFrom(place(segment, 0)) < firstFrom(place(segment + 1, 0))) {
        parts.add(base.segments().get(segment).id());
      }
    }
    if (usesVersions) {
      base.versions().forEach(rows -> parts.add(rows.id()));
    }
    return parts;
  }

  private int firstFrom(long place) {
    int index = Arrays.binarySearch(unnamed, place);
    return index < 0 ? -index - 1 : index;
  }

  /** Makes room for more that the batch has made of them, or throws {@code overloaded}. */
  void hold(long bytes) {
    cover(wholeSize(), madeBytes.addAndGet(bytes));
  }

  private void cover(long listings, long moreBytes) {
    long listingBytes = usesVersions ? VERSIONED_LISTING_BYTES : LISTING_BYTES;
    long bytes = batch.heapBytes + listings * listingBytes + moreBytes;
    heap.cover(Math.min(bytes, HeapBudget.OF_THIS_JVM.batchBytes()));
  }

  static List<LiveSegment> segmentsOf(Manifest manifest) {
    return manifest.segments().stream().map(StoredSegment::live).toList();
  }

  Manifest base() {
    return base;
  }

  int size() {
    return named.size() + unnamed.length;
  }

  /** Has each listing that changes indexed again, even if an overlay would do. Before any job. */
  void indexAll() {
    indexesAll = true;
  }

  /** A listing whose overlay would be larger is indexed again. */
  int mostOverlayBytes() {
    return indexesAll ? 0 : OVERLAY_BYTES / wholeSize();
  }

  /** With those of its draft. */
  private int wholeSize() {
    return size() + draftedCount;
  }

  int namedCount() {
    return named.size();
  }

  int selectingLines() {
    return selecting.size();
  }

  /** About how much of the disk the selected listings take, with what the batch sets in them. */
  long sizeBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < selected.length; i++) {
      if (selecting.get(i).operation() instanceof Operation.Patch patch) {
        sizeBytes += (long) selected[i].length * patch.changes().length;
      }
    }
    for (long place : unnamed) {
      Segment segment = base.segments().get((int) (place >>> Integer.SIZE)).live().segment();
      sizeBytes += segment.sizeBytes() / segment.size();
    }
    return sizeBytes;
  }

  /** For a job. */
  List<Id> ids() {
    return Reading.of(
        segmentsOf(base),
        readers -> IntStream.range(0, size()).mapToObj(index -> get(index, readers).id).toList());
  }

  /** Takes readers of the base's segments. */
  Target get(int index, List<LiveSegment> readers) {
    if (index < named.size()) {
      return named.get(index);
    }
    long place = unnamed[index - named.size()];
    Change original = Change.untouched((int) (place >>> Integer.SIZE), (int) place);
    BytesRefBuilder id = new BytesRefBuilder();
    readers.get(original.segment()).segment().id(original.doc(), id);
    return new Target(index, new Id(Arrays.copyOf(id.bytes(), id.length())), original, selecting);
  }

  /**
   * Whether the filter with this index, among the batch's, selects a listing as the base has it.
   */
  boolean selects(int filter, Change original) {
    return contains(selected[filter], placeOf(original));
  }

  private long[] select(Batch.Line line, IndexView view, int room) {
    Query query = Objects.requireNonNull(line.where()).query();
    Demand noWords = new Demand(List.of(), List.of());
    DocBatch batch = new DocBatch();
    LongStream.Builder places = LongStream.builder();
    long count = 0;
    for (int segment = 0; segment < view.segments().size(); segment++) {
      Plan plan = Planner.plan(view, view.segments().get(segment), query, noWords, batch, () -> {});
      for (int next = plan == null ? 0 : plan.start(); plan != null && next < plan.end(); ) {
        next = plan.read(next, plan.end(), DocBatch.CAPACITY, batch);
        count += batch.count;
        if (count > room) {
          throw TOO_LARGE.because(
              "line %d: the filters of a batch may select up to %d listings; narrow them"
                  .formatted(line.operation().line(), MAX_SELECTED));
        }
        cover(MAX_SELECTED - room + count, 0);
        for (int i = 0; i < batch.count; i++) {
          places.add(place(segment, batch.docs[i]));
        }
      }
    }
    return places.build().toArray();
  }

  private void findNamed(Batch batch, List<LiveSegment> readers) {
    Map<Id, List<Batch.Line>> byId = new LinkedHashMap<>();
    for (Batch.Line line : batch.lines) {
      if (line.where() == null) {
        byId.computeIfAbsent(line.id(), _ -> new ArrayList<>(selecting)).add(line);
      }
    }
    IdFinder found = new IdFinder(readers, byId.keySet().stream().map(Id::bytes).toList());
    byId.forEach(
        (id, lines) -> {
          int i = named.size();
          lines.sort(Comparator.comparingInt(line -> line.operation().line()));
          named.add(new Target(i, id, Change.untouched(found.segment(i), found.doc(i)), lines));
        });
  }

  private static long placeOf(Change original) {
    return place(original.segment(), original.doc());
  }

  /** A segment's index in the base, above a doc. */
  private static long place(int segment, int doc) {
    return ((long) segment << Integer.SIZE) | Integer.toUnsignedLong(doc);
  }

  private static boolean contains(long[] places, long place) {
    return Arrays.binarySearch(places, place) >= 0;
  }
}
