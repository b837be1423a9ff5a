package tessera.index.search.page;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.search.request.Order;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;

/** Builds the sequence that a request asks for, and takes one page of it. */
public record Pager(Schema schema, Collectors collectors, HeapBudget budget) {
  public List<Entry> page(SearchRequest request, MatchSet matches, @Nullable SearchAfter after) {
    if (request.limit == 0) {
      return List.of();
    }
    // A request is repeated whole with its cursor, which is past the offset already.
    int skipped = after == null ? request.offset : 0;
    List<Entry> entries = sequence(request).first(skipped + request.limit, matches, after);
    return entries.subList(Math.min(skipped, entries.size()), entries.size());
  }

  private Sequence sequence(SearchRequest request) {
    boolean isPlain = request.sort.size() == 1 && request.distinct.isEmpty();
    Sequence sorted = sort(request.sort, isPlain);
    return request
        .distinct
        .<Sequence>map(field -> new Distinct(sorted, new ShownValues(field, budget)))
        .orElse(sorted);
  }

  private Sort sort(List<Order> keys, boolean isWhole) {
    if (keys.size() > 1 && keys.getFirst() instanceof Order.ByValue first) {
      return new SeveralKeys(first, sort(keys.subList(1, keys.size()), false), schema, collectors);
    }
    return new OneKey(keys.getFirst(), schema, collectors, isWhole);
  }
}
