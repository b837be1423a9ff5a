package tessera.index.search.page;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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
 * gets the earliest hit that {@code spread} allows. Each page gives the places that are left to the
 * hits that no earlier page has shown, and reads no further than it must. A hit's first key is its
 * new index. See journal/own-ranking.md.
 */
final class PageComposer<H extends Ranked> {
  private final Composition composition;
  private final ShownHits shown;

  /** So many places are left, and so many of the hits that are left take them. */
  private final int depth;

  private final HitSource<H> source;

  /** Gives at least so many of the order's first hits, or all. Its pinned hits come first. */
  private final IntFunction<List<SortedHit<H>>> firstOfOrder;

  private List<SortedHit<H>> order = List.of();

  /** The same, less those that are shown. */
  private List<SortedHit<H>> read = List.of();

  private boolean hasEnded;

  /** The value that each of the first hits counts towards, as far as those are known. */
  private final List<@Nullable BytesRef> values = new ArrayList<>();

  private final List<SortedHit<H>> composed = new ArrayList<>();

  // Hits are known by their indexes in read.
  private final BitSet taken = new BitSet();
  private final NavigableMap<Integer, Integer> pinnedByPlace = new TreeMap<>();

  // Of the present run of places.
  private final Map<BytesRef, Integer> counts = new HashMap<>();
  private int firstUntried;

  PageComposer(
      Composition composition,
      ShownHits shown,
      HitSource<H> source,
      IntFunction<List<SortedHit<H>>> firstOfOrder) {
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

  /** The next so many hits, or all. Call it once. */
  List<SortedHit<H>> first(int count) {
    readUpTo(likelyRead(composition, shown.size() + count) - shown.size());
    placePinned();
    composition.spread().filter(_ -> depth > 0).ifPresent(this::resumeRun);
    while (composed.size() < Math.min(count, depth)) {
      int index = next();
      if (index < 0) {
        return composed;
      }
      composed.add(read.get(index).under(new SortKey(nextPlace(), false)));
    }
    for (int index = depth; index < Math.min(count, read.size()); index++) {
      composed.add(read.get(index).under(SortKey.LAST));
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

  /** Counts what a run has had on earlier pages, if this one begins in its middle. */
  private void resumeRun(Composition.Spread spread) {
    int start = shown.size() - shown.size() % spread.per();
    if (start < shown.size()) {
      readUpTo(depth);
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
    pinnedByPlace.subMap(place, place + spread.per()).values().forEach(this::count);
  }

  /** The hit for the next place, or -1 if none is left. */
  private int next() {
    int place = nextPlace();
    Composition.Spread spread = composition.spread().orElse(null);
    if (spread != null && place % spread.per() == 0) {
      startRun(place, spread);
    }
    int earliest = taken.nextClearBit(0);
    if (pinnedByPlace.containsKey(place) || !has(earliest)) {
      return pinnedByPlace.isEmpty() ? -1 : pinnedByPlace.pollFirstEntry().getValue();
    }
    int index = spread == null ? earliest : earliestWithin(spread.max(), earliest);
    taken.set(index);
    return index;
  }

  /** Counts only grow during a run, so a hit that was passed over is not tried again in it. */
  private int earliestWithin(int max, int otherwise) {
    firstUntried = taken.nextClearBit(firstUntried);
    for (; has(firstUntried); firstUntried = taken.nextClearBit(firstUntried + 1)) {
      BytesRef value = valueOf(firstUntried);
      if (value == null || counts.getOrDefault(value, 0) < max) {
        count(firstUntried);
        return firstUntried;
      }
    }
    return otherwise;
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
    if (index < depth && index >= read.size() && !hasEnded) {
      readUpTo(Math.min(depth, Math.max(index + 1, 3 * read.size())));
    }
    return index < Math.min(depth, read.size());
  }

  private void readUpTo(int count) {
    order = List.copyOf(firstOfOrder.apply(shown.size() + count));
    hasEnded = order.size() < shown.size() + count;
    read = SortedHit.less(shown, order);
  }
}
