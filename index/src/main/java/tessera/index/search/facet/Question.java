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
 * What {@link KeptCounts} are counts of. Two equal questions have equal counts in any one snapshot
 * of a segment.
 *
 * @param sizeBytes about how much of the heap it holds
 * @param readsNumbers whether a patch can change the counts
 */
record Question(List<Object> parts, long sizeBytes, boolean readsNumbers) {
  /** About what each word, value, facet or range takes besides its own bytes. */
  private static final int OVERHEAD_BYTES = 200;

  /** Null if the counts are not to be kept, as when a segment's matches depend on the others. */
  static @Nullable Question of(Scope scope, List<Facet> facets) {
    if (!scope.isLiteral() || !SearchCaches.ARE_ON) {
      return null;
    }
    Query query = scope.query();
    List<Object> parts = new ArrayList<>(List.of(query.words(), facets, query.filter().size()));
    long sizeBytes =
        2L * query.text().length() + OVERHEAD_BYTES * (1L + query.words().size() + facets.size());
    boolean readsNumbers = false;
    for (Facet facet : facets) {
      for (Facet.Range range : facet.ranges()) {
        sizeBytes += OVERHEAD_BYTES + range.json().length();
        readsNumbers = true;
      }
    }
    for (List<Condition> conditions : List.of(query.filter(), query.exclude())) {
      for (Condition condition : conditions) {
        parts.add(condition.field());
        parts.add(valuesOf(condition));
        sizeBytes += sizeBytesOf(condition);
        readsNumbers |= condition instanceof Condition.Ranges;
      }
    }
    return new Question(parts, sizeBytes, readsNumbers);
  }

  private static Object valuesOf(Condition condition) {
    return switch (condition) {
      case Condition.Ids ids -> ids.ids();
      case Condition.Keywords keywords -> keywords.values();
      case Condition.Ranges ranges ->
          List.of(LongBuffer.wrap(ranges.mins()), LongBuffer.wrap(ranges.maxes()));
    };
  }

  private static long sizeBytesOf(Condition condition) {
    Set<BytesRef> strings =
        switch (condition) {
          case Condition.Ids ids -> ids.ids();
          case Condition.Keywords keywords -> keywords.values();
          case Condition.Ranges _ -> Set.of();
        };
    return (long) OVERHEAD_BYTES * condition.valueCount()
        + strings.stream().mapToLong(value -> value.length).sum();
  }
}
