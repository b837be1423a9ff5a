package tessera.store.write.bulk;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Operation;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.DocFilter;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.request.ListingFilter;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.index.segment.SegmentCache;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.DependentOperation;
import tessera.store.write.ListingId;
import tessera.store.write.version.HeldPutScan;
import tessera.store.write.version.Versioning;

/**
 * The listings that each filter of a batch selects in one manifest. A <i>place</i> is a segment's
 * index there, above a doc. Immutable.
 *
 * <p>All ways to make one are for a job. They throw {@code too_large} if the filters select too
 * many, {@code overloaded}, or whatever their checkpoint throws.
 */
final class FilterSelection {
  private static final int MAX_SELECTED = HeapBudget.OF_THIS_JVM.selectedListings();
  private static final Requirement NO_WORDS = new Requirement(List.of(), List.of());
  private static final int IDS_PER_LOOK_UP = 32_768;
  private static final int USUAL_LISTING_BYTES = 4096;
  private static final int USUAL_CONDITIONS = 32;

  // What is kept of each until its record is logged, unless it is indexed again.
  private static final long LISTING_BYTES = 64;
  private static final long VERSIONED_LISTING_BYTES = 128;

  final Manifest base;
  final Batch batch;
  final boolean usesVersions;

  /** The lines that have a filter. */
  final List<Batch.Line> lines;

  private final SegmentCache caches;
  private final HeapPool.Account heap;

  /**
   * For each of those lines, the places that it selects, ascending. If any has words, their near
   * matches follow, as the filters of as many more lines.
   */
  private final long[][] places;

  /** The ids of the puts that are kept out, and that a line selects. */
  private List<ListingId> held = List.of();

  private FilterSelection(Manifest base, Batch batch, SegmentCache caches, HeapPool.Account heap) {
    this.base = base;
    this.batch = batch;
    this.caches = caches;
    this.heap = heap;
    usesVersions = batch.lines.stream().anyMatch(Versioning::needsEntry);
    lines = batch.lines.stream().filter(line -> line.where() != null).toList();
    boolean hasWords = lines.stream().anyMatch(line -> line.near() != null);
    places = new long[(hasWords ? 2 : 1) * lines.size()][];
  }

  /** How many filters it has: each line's, and then perhaps those of their near matches. */
  int filterCount() {
    return places.length;
  }

  private Batch.Line lineOf(int filter) {
    return lines.get(filter % lines.size());
  }

  /** Puts the filters to every listing. */
  static FilterSelection find(
      Manifest base, Batch batch, SegmentCache caches, HeapPool.Account heap, Runnable checkpoint) {
    return new FilterSelection(base, batch, caches, heap)
        .fill(checkpoint, Finder::scan)
        .holding(new HeldPutScan(base, batch, checkpoint).all());
  }

  private FilterSelection holding(List<ListingId> ids) {
    held = ids;
    return this;
  }

  List<ListingId> held() {
    return held;
  }

  /** What the filters select in a later state, of the changed listings and the named alone. */
  FilterSelection among(
      List<ListingId> changed, List<ListingId> named, Manifest later, Runnable checkpoint) {
    long[] ofNamed = placesOf(named, base.segments());
    return carry(
        line -> LongStream.of(ofNamed).filter(place -> selects(line, place)),
        later,
        changed,
        checkpoint);
  }

  /** All that they select in a later state. */
  FilterSelection carriedTo(Manifest later, List<ListingId> changed, Runnable checkpoint) {
    return carry(this::of, later, changed, checkpoint);
  }

  /** Tests only the listings that have changed, and keeps the rest of each line's known places. */
  private FilterSelection carry(
      IntFunction<LongStream> known, Manifest later, List<ListingId> changed, Runnable checkpoint) {
    long[] outdated = placesOf(changed, base.segments());
    long[] candidates = placesOf(changed, later.segments());
    return new FilterSelection(later, batch, caches, heap)
        .fill(
            checkpoint,
            (finder, line) -> {
              long[] kept = known.apply(line).filter(place -> !contains(outdated, place)).toArray();
              finder.count(line, kept.length);
              return LongStream.concat(move(kept, later), finder.test(line, candidates)).sorted();
            })
        .holding(
            new HeldPutScan(later, batch, checkpoint)
                .among(Stream.concat(held.stream(), changed.stream()).toList()));
  }

  /** The places that the filter with this index, among the batch's, selects. */
  LongStream of(int line) {
    return LongStream.of(places[line]);
  }

  /**
   * Whether it is more work than so many usual listings. Each counts once for each of its lines.
   */
  boolean hasMoreThan(int listings) {
    long weight = 0;
    for (int i = 0; i < base.segments().size(); i++) {
      Segment segment = base.segments().get(i).live().segment();
      for (int line = 0; line < places.length; line++) {
        long count = (long) countBefore(places[line], i + 1) - countBefore(places[line], i);
        if (count > 0) {
          long size = Math.max(1, segment.sizeBytes() / segment.size() / USUAL_LISTING_BYTES);
          weight += count * size * weightOf(line);
        }
      }
    }
    return weight > listings;
  }

  /**
   * The index cannot answer for a listing that a line has patched, so each later filter reads it.
   */
  private int weightOf(int line) {
    if (line >= lines.size()) {
      return 1;
    }
    DependentOperation rule = Objects.requireNonNull(lines.get(line).rule());
    int weight = 1 + rule.conditionCount() / USUAL_CONDITIONS;
    if (lines.get(line).operation() instanceof Operation.Patch) {
      for (Batch.Line later : lines.subList(line + 1, lines.size())) {
        weight += 1 + Objects.requireNonNull(later.where()).conditionCount() / USUAL_CONDITIONS;
      }
    }
    return weight;
  }

  boolean selects(int line, long place) {
    return contains(places[line], place);
  }

  /** Makes room for so many listings and for more, or throws {@code overloaded}. */
  void cover(long listings, long moreBytes) {
    long listingBytes = usesVersions ? VERSIONED_LISTING_BYTES : LISTING_BYTES;
    long bytes = batch.heapBytes + listings * listingBytes + moreBytes;
    heap.cover(Math.min(bytes, HeapBudget.OF_THIS_JVM.batchBytes()));
  }

  static long place(int segment, int doc) {
    return ((long) segment << Integer.SIZE) | Integer.toUnsignedLong(doc);
  }

  static int segmentOf(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  static int docOf(long place) {
    return (int) place;
  }

  static boolean contains(long[] ascending, long place) {
    return Arrays.binarySearch(ascending, place) >= 0;
  }

  /** How many of the places lie in the segments before this one. */
  static int countBefore(long[] ascending, int segment) {
    int index = Arrays.binarySearch(ascending, place(segment, 0));
    return index < 0 ? -index - 1 : index;
  }

  static ListingId idAt(long place, List<LiveSegment> readers) {
    BytesRefBuilder id = new BytesRefBuilder();
    readers.get(segmentOf(place)).segment().id(docOf(place), id);
    return new ListingId(Arrays.copyOf(id.bytes(), id.length()));
  }

  /** Where these distinct ids are live in the segments, ascending. */
  static long[] placesOf(List<ListingId> ids, List<StoredSegment> segments) {
    IdFinder found =
        SegmentAccess.of(
            segments.stream().map(StoredSegment::live).toList(),
            readers -> new IdFinder(readers, ids.stream().map(ListingId::bytes).toList()));
    return IntStream.range(0, ids.size())
        .filter(i -> found.segment(i) != IdFinder.NOWHERE)
        .mapToLong(i -> place(found.segment(i), found.doc(i)))
        .sorted()
        .toArray();
  }

  /** Where unchanged listings are in a later state. Those that were merged are found by id. */
  private LongStream move(long[] unchanged, Manifest later) {
    List<PartId> parts = later.segments().stream().map(StoredSegment::id).toList();
    int[] indexes = base.segments().stream().mapToInt(each -> parts.indexOf(each.id())).toArray();
    return SegmentAccess.of(
        Targets.segmentsOf(base),
        readers -> {
          LongStream.Builder moved = LongStream.builder();
          for (int from = 0; from < unchanged.length; from += IDS_PER_LOOK_UP) {
            List<ListingId> merged = new ArrayList<>();
            for (int i = from; i < Math.min(unchanged.length, from + IDS_PER_LOOK_UP); i++) {
              int segment = indexes[segmentOf(unchanged[i])];
              if (segment < 0) {
                merged.add(idAt(unchanged[i], readers));
              } else {
                moved.add(place(segment, docOf(unchanged[i])));
              }
            }
            LongStream.of(placesOf(merged, later.segments())).forEach(moved);
          }
          return moved.build();
        });
  }

  private interface Method {
    /** The places that one line selects, ascending. */
    LongStream select(Finder finder, int line);
  }

  private FilterSelection fill(Runnable checkpoint, Method method) {
    return SegmentAccess.of(
        Targets.segmentsOf(base),
        readers -> {
          Finder finder = new Finder(readers, checkpoint);
          Arrays.setAll(places, line -> method.select(finder, line).toArray());
          return this;
        });
  }

  /** Puts the filters to the base's listings, and counts what they select. */
  private final class Finder {
    private final IndexView view;
    private final Runnable checkpoint;
    private final DocBatch docs = new DocBatch();
    private long total;

    Finder(List<LiveSegment> readers, Runnable checkpoint) {
      this.view = new IndexView(base.schema(), readers, base.synonyms(), caches);
      this.checkpoint = checkpoint;
    }

    LongStream scan(int line) {
      LongStream.Builder found = LongStream.builder();
      for (int segment = 0; segment < view.segments().size(); segment++) {
        Plan plan = plan(line, segment);
        for (int next = plan == null ? 0 : plan.start(); plan != null && next < plan.end(); ) {
          next = plan.read(next, plan.end(), DocBatch.CAPACITY, docs);
          take(line, segment, found);
        }
      }
      return found.build();
    }

    LongStream test(int line, long[] candidates) {
      LongStream.Builder found = LongStream.builder();
      for (int next = 0; next < candidates.length; ) {
        int segment = segmentOf(candidates[next]);
        int end = countBefore(candidates, segment + 1);
        Plan plan = plan(line, segment);
        while (plan != null && next < end) {
          int count = 0;
          for (; next < end && count < DocBatch.CAPACITY; next++) {
            int doc = docOf(candidates[next]);
            if (doc >= plan.start() && doc < plan.end()) {
              docs.docs[count++] = doc;
            }
          }
          docs.count = count == 0 ? 0 : plan.keepMatches(docs.docs, count, DocFilter.ALL);
          take(line, segment, found);
        }
        next = end;
      }
      return found.build();
    }

    void count(int line, int selected) {
      total += selected;
      if (total > MAX_SELECTED) {
        throw TOO_LARGE.because(
            "line %d: the filters of a batch may select up to %d listings; narrow them"
                .formatted(lineOf(line).operation().line(), MAX_SELECTED));
      }
      cover(total, 0);
    }

    private @Nullable Plan plan(int line, int segment) {
      checkpoint.run();
      ListingFilter filter = line < lines.size() ? lineOf(line).where() : lineOf(line).near();
      return filter == null
          ? null
          : Planner.plan(
              view, view.segments().get(segment), filter.query(), NO_WORDS, docs, checkpoint::run);
    }

    private void take(int line, int segment, LongStream.Builder found) {
      checkpoint.run();
      count(line, docs.count);
      for (int i = 0; i < docs.count; i++) {
        found.add(place(segment, docs.docs[i]));
      }
    }
  }
}
