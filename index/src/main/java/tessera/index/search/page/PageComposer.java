package tessera.index.search.page;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.Composition;
import tessera.index.search.request.ShownHits;
import tessera.index.search.request.SortKey;

/**
 * Rearranges the first hits of an order: pinned ones go to their positions, and each other place
 * gets the earliest hit that {@code spread} allows, however far down that lies. Each page gives the
 * places that are left to the hits that no earlier page has shown, and reads no further than it
 * must. A hit's first key is its new index. See journal/own-ranking.md.
 */
final class PageComposer<H extends Ranked> {
  private final Composition composition;
  private final ShownHits shown;

  /** So many places are left. */
  private final int depth;

  private final HitSource<H> source;

  /** Gives at least so many of the order's first hits, or all. Its pinned hits come first. */
  private final IntFunction<List<SortedHit<H>>> firstOfOrder;

  private List<SortedHit<H>> order = List.of();

  /** The same, less those that are shown. */
  private List<SortedHit<H>> read = List.of();

  /** So many of those are within the composition's depth. */
  private int within;

  private boolean hasEnded;

  /** Null unless there is a {@code spread}. */
  private final @Nullable FurtherHits<H> further;

  private final Set<BytesRef> takenFurther = new HashSet<>();

  /** The place after the page's last that is composed. */
  private int end;

  /** The value that each of the first hits counts towards, as far as those are known. */
  private final List<@Nullable BytesRef> values = new ArrayList<>();

  private final List<SortedHit<H>> composed = new ArrayList<>();

  // Hits are known by their indexes in read.
  private final BitSet taken = new BitSet();
  private final NavigableMap<Integer, Integer> pinnedByPlace = new TreeMap<>();

  // Of the present run of places.
  private final Map<BytesRef, Integer> counts = new LinkedHashMap<>();
  private int firstUntried;
  private int firstUntriedFurther;

  PageComposer(
      Composition composition,
      ShownHits shown,
      HitSource<H> source,
      IntFunction<List<SortedHit<H>>> firstOfOrder,
      @Nullable FurtherHits<H> further) {
    this.further = further;
    this.composition = composition;
    this.source = source;
    this.firstOfOrder = firstOfOrder;
    this.shown = shown;
    depth = Math.max(0, composition.depth() - shown.size());
  }

  /** About how many hits of the order it takes to compose so many. */
  static int likelyRead(Composition composition, int count) {
    int passedOver = composition.spread().isPresent() ? count / 2 : 0;
    return Math.max(
        count, Math.min(composition.depth(), count + passedOver + composition.positions().size()));
  }

  /** No value can have more of so many places after the shown hits, unless the cap gives way. */
  static int quota(Composition composition, ShownHits shown, int count) {
    Composition.Spread spread = composition.spread().orElseThrow();
    int last = Math.min(composition.depth(), shown.size() + count) - 1;
    return spread.max() * (last / spread.per() - shown.size() / spread.per() + 1);
  }

  /** The next so many hits, or all. Call it once. */
  List<SortedHit<H>> first(int count) {
    end = shown.size() + Math.min(count, depth);
    readUpTo(likelyRead(composition, shown.size() + count));
    placePinned();
    composition.spread().filter(_ -> depth > 0).ifPresent(this::resumeRun);
    while (nextPlace() < end) {
      SortedHit<H> hit = next();
      if (hit == null) {
        return composed;
      }
      composed.add(hit.under(new SortKey(nextPlace(), false)));
    }
    for (int index = 0; index < read.size() && composed.size() < count; index++) {
      SortedHit<H> hit = read.get(index);
      if (!taken.get(index) && (takenFurther.isEmpty() || !takenFurther.contains(hit.hit().id()))) {
        composed.add(hit.under(SortKey.LAST));
      }
    }
    return composed;
  }

  private int nextPlace() {
    return shown.size() + composed.size();
  }

  /**
   * One whose place is taken gets the next free one. Those that name a place go first. The shown
   * ones take part, so that the others stay where an earlier page had them.
   */
  private void placePinned() {
    List<Integer> positions = composition.positions();
    List<SortedHit<H>> pinned =
        order.stream()
            .takeWhile(hit -> !hit.keys().getFirst().equals(SortKey.LAST))
            .limit(positions.size())
            .toList();
    NavigableMap<Integer, SortedHit<H>> all = new TreeMap<>();
    for (boolean namesPlace : List.of(true, false)) {
      for (SortedHit<H> hit : pinned) {
        int position = positions.get((int) hit.keys().getFirst().value());
        if (namesPlace == (position != Composition.FIRST_FREE)) {
          putAtFirstFree(Math.max(position - 1, 0), hit, all);
        }
      }
    }
    List<SortedHit<H>> left = SortedHit.upTo(depth, SortedHit.less(shown, pinned));
    taken.set(0, left.size());
    all.forEach(
        (place, hit) -> {
          int index = left.indexOf(hit);
          if (index >= 0) {
            putAtFirstFree(Math.max(place, shown.size()), index, pinnedByPlace);
          }
        });
  }

  private static <T> void putAtFirstFree(int from, T value, Map<Integer, T> byPlace) {
    int place = from;
    while (byPlace.putIfAbsent(place, value) != null) {
      place++;
    }
  }

  /**
   * Counts what a run has had on earlier pages, if this one begins in its middle. A hit from beyond
   * the depth is counted when it is met, which is before any other with its value.
   */
  private void resumeRun(Composition.Spread spread) {
    int start = shown.size() - shown.size() % spread.per();
    if (start < shown.size()) {
      readUpTo(composition.depth());
      startRun(start, spread);
      for (int i = 0; i < Math.min(order.size(), composition.depth()); i++) {
        if (shown.indexOf(order.get(i).hit().id()) >= start) {
          countValue(source.spreadValueOf(order, i));
        }
      }
    }
  }

  private void startRun(int place, Composition.Spread spread) {
    counts.clear();
    firstUntried = 0;
    firstUntriedFurther = 0;
    pinnedByPlace.subMap(place, place + spread.per()).values().forEach(this::count);
  }

  /** The hit for the next place, or null if none is left. */
  private @Nullable SortedHit<H> next() {
    int place = nextPlace();
    Composition.Spread spread = composition.spread().orElse(null);
    if (spread != null && place % spread.per() == 0) {
      startRun(place, spread);
    }
    int earliest = taken.nextClearBit(0);
    if (pinnedByPlace.containsKey(place) || !has(earliest)) {
      return pinnedByPlace.isEmpty() ? null : read.get(pinnedByPlace.pollFirstEntry().getValue());
    }
    SortedHit<H> allowed = spread == null ? null : earliestAllowed(spread);
    return allowed != null ? allowed : take(earliest);
  }

  private SortedHit<H> take(int index) {
    taken.set(index);
    return read.get(index);
  }

  /** Counts only grow during a run, so a hit that was passed over is not tried again in it. */
  private @Nullable SortedHit<H> earliestAllowed(Composition.Spread spread) {
    firstUntried = taken.nextClearBit(firstUntried);
    for (; has(firstUntried); firstUntried = taken.nextClearBit(firstUntried + 1)) {
      if (hasRoomFor(valueOf(firstUntried), spread)) {
        count(firstUntried);
        return take(firstUntried);
      }
    }
    return further == null ? null : earliestOf(further, spread);
  }

  private @Nullable SortedHit<H> earliestOf(FurtherHits<H> hits, Composition.Spread spread) {
    int start = nextPlace() - nextPlace() % spread.per();
    List<BytesRef> useless =
        start + spread.per() < end
            ? List.of()
            : counts.keySet().stream().filter(value -> !hasRoomFor(value, spread)).toList();
    for (FurtherHits.Entry<H> entry; (entry = hits.get(firstUntriedFurther, useless)) != null; ) {
      firstUntriedFurther++;
      BytesRef id = entry.hit().hit().id();
      int shownAt = shown.indexOf(id);
      if (shownAt >= start) {
        countValue(entry.value());
      } else if (shownAt < 0 && hasRoomFor(entry.value(), spread) && takenFurther.add(id)) {
        countValue(entry.value());
        return entry.hit();
      }
    }
    return null;
  }

  private boolean hasRoomFor(@Nullable BytesRef value, Composition.Spread spread) {
    return value == null || counts.getOrDefault(value, 0) < spread.max();
  }

  private void count(int index) {
    countValue(valueOf(index));
  }

  private void countValue(@Nullable BytesRef value) {
    if (value != null) {
      counts.merge(value, 1, Integer::sum);
    }
  }

  private @Nullable BytesRef valueOf(int index) {
    while (values.size() <= index) {
      values.add(source.spreadValueOf(read, values.size()));
    }
    return values.get(index);
  }

  /** Whether there is such a hit within the depth. */
  private boolean has(int index) {
    while (index >= within && order.size() < composition.depth() && !hasEnded) {
      readUpTo(Math.min(composition.depth(), order.size() + 1 + 2 * read.size()));
    }
    return index < within;
  }

  /** Takes a number of the order's hits, with the shown ones. */
  private void readUpTo(int count) {
    order = List.copyOf(firstOfOrder.apply(count));
    hasEnded = order.size() < count;
    read = SortedHit.less(shown, order);
    int beyond = Math.max(0, order.size() - composition.depth());
    within =
        read.size()
            - SortedHit.less(shown, order.subList(order.size() - beyond, order.size())).size();
  }
}
