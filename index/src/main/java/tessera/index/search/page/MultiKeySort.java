package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;
import tessera.index.search.collect.Hit;
import tessera.index.search.request.Order;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * The matches in order of a field, with its ties in order of further keys.
 *
 * <p>It takes a page and a little more by the field alone, and sorts the ties that it has whole.
 * The last tie may go on for millions of listings. If the page reaches into it, that tie becomes a
 * search of its own, filtered to the one value and sorted by the further keys.
 */
final class MultiKeySort implements Sort {
  /** Reading so many more hits costs less than a search for a tie that they would have ended. */
  private static final int SPARE_HITS = 32;

  private static final Comparator<SortedHit<Hit>> BY_KEYS =
      Comparator.comparing(SortedHit::keys, SortKey::compare);

  private final Order.ByValue order;
  private final boolean isRankOrder;
  private final Collectors collectors;
  private final Sort rest;

  MultiKeySort(Order.ByValue order, Sort rest, Schema schema, Collectors collectors) {
    this.order = order;
    this.rest = rest;
    this.collectors = collectors;
    isRankOrder = order.isRankOrder(schema);
  }

  @Override
  public List<SortedHit<Hit>> first(int count, MatchSet matches, @Nullable SearchAfter after) {
    List<SortedHit<Hit>> page = new ArrayList<>();
    SearchAfter from = after == null ? null : startOf(after.firstKey());
    while (true) {
      int wanted = count - page.size() + SPARE_HITS;
      Order alone = isRankOrder ? new Order.ByRank() : order;
      List<Hit> hits = collectors.first(wanted, alone, matches, from, true);
      SortKey open = hits.size() < wanted ? null : SingleKeySort.keyOf(hits.getLast(), order);
      List<Hit> closed =
          hits.stream().takeWhile(hit -> !SingleKeySort.keyOf(hit, order).equals(open)).toList();
      page.addAll(SortedHit.after(after, sorted(closed, matches)));
      if (open != null && page.size() < count) {
        addTie(open, count - page.size(), matches, after, page);
      }
      from = open == null ? null : endOf(open);
      if (from == null || page.size() >= count) {
        return SortedHit.upTo(count, page);
      }
    }
  }

  @Override
  public List<List<SortKey>> keysOf(List<Hit> hits, MatchSet matches) {
    return entriesOf(hits, matches).stream().map(SortedHit::keys).toList();
  }

  /** The sort is stable, and each tie of the first key comes in rank order. */
  private List<SortedHit<Hit>> sorted(List<Hit> hits, MatchSet matches) {
    List<SortedHit<Hit>> entries = entriesOf(hits, matches);
    entries.sort(BY_KEYS);
    return entries;
  }

  private List<SortedHit<Hit>> entriesOf(List<Hit> hits, MatchSet matches) {
    List<List<SortKey>> others = rest.keysOf(hits, matches);
    List<SortedHit<Hit>> entries = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      entries.add(
          SortedHit.of(SingleKeySort.keyOf(hits.get(i), order), others.get(i), hits.get(i)));
    }
    return entries;
  }

  private void addTie(
      SortKey key,
      int count,
      MatchSet matches,
      @Nullable SearchAfter after,
      List<SortedHit<Hit>> page) {
    long value = order.flipped(key.value());
    MatchSet tie =
        key.equals(SortKey.LAST)
            ? matches.andNot(order.between(Long.MIN_VALUE, Long.MAX_VALUE))
            : matches.and(order.between(value, value));
    SearchAfter within = SearchAfter.among(key, after);
    rest.first(count, tie, within).forEach(entry -> page.add(entry.under(key)));
  }

  /** The place before all the listings with a key. */
  private SearchAfter startOf(SortKey key) {
    long rank = isRankOrder ? order.flipped(key.value()) : Long.MAX_VALUE;
    return new SearchAfter(0, List.of(key), rank, new BytesRef());
  }

  /** The place after them; null if nothing can follow. */
  private @Nullable SearchAfter endOf(SortKey key) {
    if (key.value() < Long.MAX_VALUE) {
      return startOf(new SortKey(key.value() + 1, false));
    }
    // Every listing has a rank.
    return key.lowerTier() || isRankOrder ? null : startOf(SortKey.LAST);
  }
}
