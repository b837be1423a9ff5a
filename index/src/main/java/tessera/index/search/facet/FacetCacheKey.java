package tessera.index.search.facet;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.Condition;
import tessera.index.search.request.Facet;
import tessera.index.search.request.Query;
import tessera.index.segment.SearchCaches;

/**
 * What {@link FacetCountCache} are counts of. Two equal questions have equal counts in any one
 * snapshot of a segment.
 *
 * @param sizeBytes about how much of the heap it holds
 * @param readsNumbers whether a patch can change the counts
 */
record FacetCacheKey(List<Object> parts, long sizeBytes, boolean readsNumbers) {
  /** About what each word, value, facet or range takes besides its own bytes. */
  private static final int OVERHEAD_BYTES = 200;

  /** Null if the counts are not to be kept, as when a segment's matches depend on the others. */
  static @Nullable FacetCacheKey of(FacetScope scope, List<Facet> facets) {
    if (!scope.isLiteral() || !SearchCaches.ARE_ON) {
      return null;
    }
    Query query = scope.query();
    List<Object> parts = new ArrayList<>(List.of(query.words(), facets, query.filter().size()));
    long sizeBytes =
        2L * query.text().length() + OVERHEAD_BYTES * (1L + query.words().size() + facets.size());
    boolean readsNumbers = false;
    for (Facet facet : facets) {
      sizeBytes += facet.sieve().sizeBytes();
      for (Facet.Range range : facet.ranges()) {
        sizeBytes += OVERHEAD_BYTES + range.json().length();
        readsNumbers = true;
      }
    }
    for (List<Condition> conditions : List.of(query.filter(), query.exclude())) {
      for (Condition condition : conditions) {
        parts.add(meaningOf(condition));
        sizeBytes += sizeBytesOf(condition);
        readsNumbers |= readsNumbers(condition);
      }
    }
    return new FacetCacheKey(parts, sizeBytes, readsNumbers);
  }

  /** Something that is equal for equal conditions, which their arrays are not. */
  private static Object meaningOf(Condition condition) {
    return switch (condition) {
      case Condition.Ids ids -> ids.ids();
      case Condition.Keywords keywords -> List.of(keywords.field(), keywords.values());
      case Condition.Ranges ranges ->
          List.of(ranges.field(), LongBuffer.wrap(ranges.mins()), LongBuffer.wrap(ranges.maxes()));
      case Condition.LeastKeywords least -> List.of(least.getClass(), meaningOf(least.among()));
      case Condition.Exists exists -> exists;
      case Condition.Near near ->
          List.of(near.field(), near.ring().centre, near.ring().minMetres, near.ring().maxMetres);
      case Condition.Text text -> text.meaning();
      case Condition.All _, Condition.Any _, Condition.Not _ ->
          List.of(
              condition.getClass(),
              condition.parts().stream().map(FacetCacheKey::meaningOf).toList());
    };
  }

  private static boolean readsNumbers(Condition condition) {
    return condition instanceof Condition.Ranges
        || condition instanceof Condition.Near
        || condition.parts().stream().anyMatch(FacetCacheKey::readsNumbers);
  }

  private static long sizeBytesOf(Condition condition) {
    return switch (condition) {
      case Condition.Ids ids -> sizeBytesOf(ids.ids());
      case Condition.Text text -> OVERHEAD_BYTES + 2L * text.meaning().length();
      case Condition.Keywords keywords -> sizeBytesOf(keywords.values());
      case Condition.LeastKeywords least -> sizeBytesOf(least.among());
      case Condition.Ranges _, Condition.Near _, Condition.Exists _ ->
          (long) OVERHEAD_BYTES * condition.valueCount();
      case Condition.All _, Condition.Any _, Condition.Not _ ->
          OVERHEAD_BYTES + condition.parts().stream().mapToLong(FacetCacheKey::sizeBytesOf).sum();
    };
  }

  private static long sizeBytesOf(Set<BytesRef> strings) {
    return strings.stream().mapToLong(value -> OVERHEAD_BYTES + value.length).sum();
  }
}
