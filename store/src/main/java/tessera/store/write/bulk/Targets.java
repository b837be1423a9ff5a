package tessera.store.write.bulk;

import static tessera.store.write.bulk.FilterSelection.contains;
import static tessera.store.write.bulk.FilterSelection.countBefore;
import static tessera.store.write.bulk.FilterSelection.docOf;
import static tessera.store.write.bulk.FilterSelection.segmentOf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Operation;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.flush.ListingChange;
import tessera.store.write.version.DeletedFilters;
import tessera.store.write.version.Versioning;

/**
 * The listings that a bulk batch may change in one manifest: those that it names or finds held, and
 * then those that its filters select there. No other can come to be selected, since nothing changes
 * it. Any thread.
 */
final class Targets {
  /** The overlays of one commit. */
  private static final int OVERLAY_BYTES = 32 << 20;

  /** One listing, and the lines that may concern it, in order. */
  record Target(int index, ListingId id, ListingChange original, List<Batch.Line> lines) {}

  private final FilterSelection selection;
  private final Manifest base;
  private final AtomicLong madeBytes = new AtomicLong();
  private final Set<ListingId> broughtBack = ConcurrentHashMap.newKeySet();
  private final List<Target> named = new ArrayList<>();

  /** Their {@linkplain FilterSelection places}, ascending. */
  private final long[] unnamed;

  /** By index, a bit for each filter that has selected the listing when its turn came. */
  private final long[] matches;

  /** Those of the draft that these complete, if they do. */
  private @Nullable Targets drafted;

  private @Nullable DeletedFilters filters;
  private boolean indexesAll;
  private boolean isDraft;

  /** For a job. */
  Targets(FilterSelection selection) {
    this.selection = selection;
    base = selection.base;
    findNamed();
    long[] ofNamed = named.stream().mapToLong(each -> placeOf(each.original)).sorted().toArray();
    long[] places =
        IntStream.range(0, selection.filterCount()).boxed().flatMapToLong(selection::of).toArray();
    Arrays.sort(places);
    unnamed =
        IntStream.range(0, places.length)
            .filter(i -> (i == 0 || places[i] != places[i - 1]) && !contains(ofNamed, places[i]))
            .mapToLong(i -> places[i])
            .toArray();
    matches = new long[size()];
  }

  /** The batch's targets in a later state, but of the unnamed only these, which have changed. */
  Targets among(List<ListingId> ids, Manifest later, Runnable checkpoint) {
    List<ListingId> ofLines =
        batch().lines.stream()
            .filter(line -> line.where() == null)
            .map(Batch.Line::id)
            .distinct()
            .toList();
    Targets some = new Targets(selection.among(ids, ofLines, later, checkpoint));
    some.drafted = this;
    return some;
  }

  FilterSelection selection() {
    return selection;
  }

  Batch batch() {
    return selection.batch;
  }

  /** Leaves those that the batch names, and its filters' rows, to its flush. Before any job. */
  void dropNamed() {
    named.clear();
    isDraft = true;
  }

  boolean isDraft() {
    return isDraft;
  }

  /** For a job. Throws the batch's refusal if they cannot be remembered. */
  synchronized DeletedFilters filters(DiskState disk) {
    if (filters == null) {
      filters = new Versioning(base, disk).filtersFor(batch());
    }
    return filters;
  }

  /** Jobs may call it at once, each for its own listings. */
  void noteMatch(Target target, int filter) {
    matches[target.index] |= 1L << filter;
  }

  /** Hears of a held put that a line with a filter has brought back. Jobs may call it at once. */
  void noteBroughtBack(Target target) {
    broughtBack.add(target.id);
  }

  Collection<ListingId> broughtBack() {
    return broughtBack;
  }

  /** Visits the filters that were noted for an unnamed listing. There are none for any other. */
  void forEachMatch(long place, IntConsumer visitor) {
    int index = Arrays.binarySearch(unnamed, place);
    for (long bits = index < 0 ? 0 : matches[named.size() + index]; bits != 0; bits &= bits - 1) {
      visitor.accept(Long.numberOfTrailingZeros(bits));
    }
  }

  /** The parts in which the batch may change something. */
  Set<PartId> parts() {
    Set<PartId> parts = new HashSet<>();
    for (int segment = 0; segment < base.segments().size(); segment++) {
      if (countBefore(unnamed, segment) < countBefore(unnamed, segment + 1)) {
        parts.add(base.segments().get(segment).id());
      }
    }
    if (selection.usesVersions) {
      base.versions().forEach(rows -> parts.add(rows.id()));
    }
    return parts;
  }

  /** Makes room for more that the batch has made of them, or throws {@code overloaded}. */
  void hold(long bytes) {
    selection.cover(wholeSize(), madeBytes.addAndGet(bytes));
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
  int wholeSize() {
    return size() + (drafted == null ? 0 : drafted.size());
  }

  int namedCount() {
    return named.size();
  }

  int unnamedCount() {
    return unnamed.length;
  }

  int selectingLines() {
    return selection.lines.size();
  }

  /** About how much of the disk the selected listings take, with what the batch sets in them. */
  long sizeBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < selectingLines(); i++) {
      if (selection.lines.get(i).operation() instanceof Operation.Patch patch) {
        sizeBytes += selection.of(i).count() * patch.changes().length;
      }
    }
    for (long place : unnamed) {
      Segment segment = base.segments().get(segmentOf(place)).live().segment();
      sizeBytes += segment.sizeBytes() / segment.size();
    }
    return sizeBytes;
  }

  /** With those of its draft. For a job. */
  List<ListingId> ids() {
    List<ListingId> ids = drafted == null ? new ArrayList<>() : drafted.ids();
    return SegmentAccess.of(
        segmentsOf(base),
        readers -> {
          IntStream.range(0, size()).forEach(index -> ids.add(get(index, readers).id));
          return ids;
        });
  }

  /** Takes readers of the base's segments. */
  Target get(int index, List<LiveSegment> readers) {
    if (index < named.size()) {
      return named.get(index);
    }
    long place = unnamed[index - named.size()];
    ListingChange original = ListingChange.untouched(segmentOf(place), docOf(place));
    return new Target(index, FilterSelection.idAt(place, readers), original, selection.lines);
  }

  /**
   * Whether the filter with this index, among the batch's, selects a listing as the base has it.
   */
  boolean selects(int filter, ListingChange original) {
    return selection.selects(filter, placeOf(original));
  }

  private void findNamed() {
    Map<ListingId, List<Batch.Line>> byId = new LinkedHashMap<>();
    for (Batch.Line line : batch().lines) {
      if (line.where() == null && !line.restoresFilter()) {
        byId.computeIfAbsent(line.id(), _ -> new ArrayList<>(selection.lines)).add(line);
      }
    }
    selection.held().forEach(id -> byId.computeIfAbsent(id, _ -> new ArrayList<>(selection.lines)));
    List<byte[]> ids = byId.keySet().stream().map(ListingId::bytes).toList();
    IdFinder found = SegmentAccess.of(segmentsOf(base), readers -> new IdFinder(readers, ids));
    byId.forEach(
        (id, lines) -> {
          int i = named.size();
          lines.sort(Comparator.comparingInt(line -> line.operation().line()));
          named.add(
              new Target(i, id, ListingChange.untouched(found.segment(i), found.doc(i)), lines));
        });
  }

  private static long placeOf(ListingChange original) {
    return FilterSelection.place(original.segment(), original.doc());
  }
}
