package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.Composition;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.ShownHits;
import tessera.index.search.request.SortKey;

/**
 * The hits past a composition's depth, in their order, as far as {@code spread} may need them for
 * one page. One seller may have most of the matches. So once the page can take no more of a value,
 * that is <i>crowded</i> and the source leaves it out. See journal/reading-on.md.
 *
 * <p>Under {@code distinct}, a listing that was left out may stand for the same product as a later
 * one. So a match counts only if the source confirms it as the first with each of its values.
 */
final class FurtherHits<H extends Ranked> {
  /** A hit, with the value that it counts towards. */
  record Entry<H extends Ranked>(SortedHit<H> hit, @Nullable BytesRef value) {}

  private static final int MIN_ROUND = 32;
  private static final int MAX_ROUND = 512;

  /** It ends once so many matches have proved to be variants of earlier hits. */
  private static final int MAX_PASSED_OVER = 10_000;

  private static final int MAX_SKIPPED_BYTES = 1 << 20;

  private final SearchRequest request;
  private final ShownHits shown;
  private final HitSource<H> source;
  private final IntFunction<List<SortedHit<H>>> firstOfOrder;

  /** No value can have more of the page's places. */
  private final int quota;

  private final List<Entry<H>> entries = new ArrayList<>();
  private final Map<BytesRef, Integer> counts = new HashMap<>();
  private final Set<BytesRef> crowded = new LinkedHashSet<>();

  /** The hits that the order has given itself. The source may have them later. */
  private final Set<BytesRef> ordered = new HashSet<>();

  /** The {@code distinct} values that have been met, and as many of them as an ask may hold. */
  private final Set<BytesRef> met = new HashSet<>();

  private final List<BytesRef> skipped = new ArrayList<>();
  private long skippedBytes;

  private boolean hasStarted;

  /** In the source's order. Null once that has ended. */
  private @Nullable SearchAfter reached;

  /** The source's last round, until it is confirmed. */
  private @Nullable List<SortedHit<H>> read;

  private int round = MIN_ROUND;
  private int passedOver;

  /**
   * @param firstOfOrder gives at least so many of the order's first hits, or all
   */
  FurtherHits(
      SearchRequest request,
      ShownHits shown,
      int quota,
      HitSource<H> source,
      IntFunction<List<SortedHit<H>>> firstOfOrder) {
    this.request = request;
    this.shown = shown;
    this.quota = quota;
    this.source = source;
    this.firstOfOrder = firstOfOrder;
  }

  /**
   * Null if there are no more. If the source throws, the same call goes on from there.
   *
   * @param useless values of which the page will take no further hit
   */
  @Nullable Entry<H> get(int index, Collection<BytesRef> useless) {
    if (!hasStarted) {
      start(request.composition.orElseThrow());
      hasStarted = true;
    }
    while (index >= entries.size() && reached != null) {
      crowded.addAll(useless);
      readOn(reached);
    }
    return index < entries.size() ? entries.get(index) : null;
  }

  /** Takes from the order the hits that a pin or a score has placed, and the next one. */
  private void start(Composition composition) {
    int last = composition.depth() - 1;
    List<SortedHit<H>> order;
    for (int size = last + 1; ; size *= 2) {
      order = List.copyOf(firstOfOrder.apply(size));
      while (last < order.size() && isPlaced(order.get(last))) {
        last++;
      }
      if (last < order.size() || order.size() < size) {
        break;
      }
    }
    for (int i = 0; i < Math.min(last + 1, order.size()); i++) {
      ordered.add(order.get(i).hit().id());
      meet(valuesOf(order, i));
      if (i >= composition.depth()) {
        add(order.get(i), source.spreadValueOf(order, i));
      }
    }
    if (last < order.size()) {
      List<SortKey> keys = order.get(last).keys();
      reached =
          new SortedHit<>(keys.subList(placingKeys(), keys.size()), order.get(last).hit()).place();
    }
  }

  /** So many keys of the order come before those of the source. */
  private int placingKeys() {
    return request.keyCount() - 1 - request.sort.size();
  }

  private boolean isPlaced(SortedHit<H> hit) {
    return !hit.keys().subList(0, placingKeys()).stream().allMatch(SortKey.LAST::equals);
  }

  private void readOn(SearchAfter after) {
    if (read == null) {
      var left = new SkippedValues(List.copyOf(skipped));
      read = source.lookAhead(new Lookahead.Next(round, after, List.copyOf(crowded), left));
    }
    List<SortedHit<H>> matches = read;
    Map<BytesRef, BytesRef> firstIds = firstIdsByValue(matches);
    read = null;
    int crowdedBefore = crowded.size();
    for (int i = 0; i < matches.size(); i++) {
      BytesRef id = matches.get(i).hit().id();
      List<BytesRef> values = valuesOf(matches, i);
      if (!values.stream().allMatch(value -> id.equals(firstIds.get(value)))) {
        passedOver++;
      } else if (!ordered.contains(id)) {
        add(inOrder(matches.get(i)), source.spreadValueOf(matches, i));
      }
      meet(values);
    }
    boolean hasEnded = matches.size() < round || passedOver > MAX_PASSED_OVER;
    reached = hasEnded ? null : matches.getLast().place();
    round = crowded.size() > crowdedBefore ? round : Math.min(MAX_ROUND, 2 * round);
  }

  /** For each of their {@code distinct} values that is new, the first of all matches to have it. */
  private Map<BytesRef, BytesRef> firstIdsByValue(List<SortedHit<H>> matches) {
    Set<BytesRef> values = new LinkedHashSet<>();
    for (int i = 0; i < matches.size(); i++) {
      values.addAll(valuesOf(matches, i));
    }
    values.removeIf(met::contains);
    Map<BytesRef, BytesRef> ids = new HashMap<>();
    List<SortedHit<H>> first =
        values.isEmpty()
            ? List.of()
            : source.lookAhead(new Lookahead.FirstWith(List.copyOf(values)));
    for (int i = 0; i < first.size(); i++) {
      BytesRef id = first.get(i).hit().id();
      valuesOf(first, i).stream()
          .filter(values::contains)
          .forEach(value -> ids.putIfAbsent(value, id));
    }
    return ids;
  }

  private SortedHit<H> inOrder(SortedHit<H> ofSource) {
    SortedHit<H> hit = ofSource;
    for (int i = 0; i < placingKeys(); i++) {
      hit = hit.under(SortKey.LAST);
    }
    return hit;
  }

  private void add(SortedHit<H> hit, @Nullable BytesRef value) {
    entries.add(new Entry<>(hit, value));
    if (value != null
        && shown.indexOf(hit.hit().id()) < 0
        && counts.merge(value, 1, Integer::sum) >= quota) {
      crowded.add(value);
    }
  }

  private void meet(List<BytesRef> values) {
    for (BytesRef value : values) {
      if (met.add(value) && skippedBytes < MAX_SKIPPED_BYTES) {
        skipped.add(value);
        skippedBytes += value.length + 2;
      }
    }
  }

  private List<BytesRef> valuesOf(List<SortedHit<H>> hits, int index) {
    return request.distinct.isEmpty() ? List.of() : source.valuesOf(hits, index);
  }
}
