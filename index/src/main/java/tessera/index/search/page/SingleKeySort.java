package tessera.index.search.page;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.Schema;
import tessera.index.search.collect.Hit;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Order;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * The matches in order of one key, and then in rank order.
 *
 * @param isWhole whether nothing is built on it, so that only the last key of a full page is read
 */
record SingleKeySort(Order order, Schema schema, Collectors collectors, boolean isWhole)
    implements Sort {
  /** More hits are a window to be scored, and few of those are asked for their ids. */
  private static final int MAX_LOADED = 64;

  @Override
  public List<SortedHit<Hit>> first(int count, MatchSet matches, @Nullable SearchAfter after) {
    List<Hit> hits = collectors.first(count, order, matches, after, !isWhole);
    if (!isWhole && count <= MAX_LOADED) {
      loadPlaces(hits);
    }
    List<SortedHit<Hit>> entries = new ArrayList<>(hits.size());
    for (Hit hit : hits) {
      entries.add(entryOf(hit));
    }
    return entries;
  }

  @Override
  public List<List<SortKey>> keysOf(List<Hit> hits, MatchSet matches) {
    if (order instanceof Order.ByValue byValue) {
      return hits.stream().map(hit -> List.of(keyOf(hit, byValue))).toList();
    }
    // No column holds how well a listing matches, so these few are searched for.
    List<BytesRef> ids = hits.stream().map(Hit::id).toList();
    Map<BytesRef, List<SortKey>> keys = new HashMap<>();
    if (!ids.isEmpty()) {
      MatchSet just =
          matches.and(new Condition.Ids(schema.fields().getFirst(), new HashSet<>(ids)));
      first(ids.size(), just, null).forEach(entry -> keys.put(entry.hit().id(), entry.keys()));
    }
    return ids.stream().map(id -> Objects.requireNonNull(keys.get(id))).toList();
  }

  /** What is built on these hits reads their ranks and ids, whose cache misses can overlap. */
  private static void loadPlaces(List<Hit> hits) {
    int sum = 0;
    for (Hit hit : hits) {
      sum += hit.segment().loadRank(hit.doc()) + hit.segment().loadId(hit.doc(), 0);
    }
    for (Hit hit : hits) {
      sum += hit.segment().loadId(hit.doc(), 1);
    }
    PrefetchBatch.keep(sum);
  }

  static SortedHit<Hit> entryOf(Hit hit) {
    return new SortedHit<>(List.of(new SortKey(hit.key(), hit.lowerTier())), hit);
  }

  static SortKey keyOf(Hit hit, Order.ByValue order) {
    OptionalLong value = hit.live().numbers(order.field()).value(hit.doc());
    return value.isEmpty()
        ? SortKey.LAST
        : new SortKey(order.flipped(order.valueOf(value.getAsLong())), false);
  }
}
