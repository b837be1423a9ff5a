package tessera.index.search.facet;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.request.Facet;

/**
 * Cuts a facet's counts into pages by the bytes of its values, and joins the pages' sums. A value
 * lies in the same page in every partition, so each page's sums are exact.
 */
public final class ValuePages {
  /** The most that a value's length and count take in a reply. */
  private static final int BYTES_BESIDE_VALUE = 8;

  private ValuePages() {}

  /**
   * The first value that does not fit in the page that starts at another; null if all do. A page
   * holds at least one.
   */
  public static @Nullable BytesRef end(
      FacetResult counts, BytesRef start, long maxBytes, SearchContext context) {
    PriorityQueue<BytesRef> page = new PriorityQueue<>(Comparator.reverseOrder());
    BytesRef end = null;
    long bytes = 0;
    for (BytesRef value : valuesOf(counts)) {
      if (isWithin(value, start, end)) {
        context.check();
        page.add(value);
        bytes += value.length + BYTES_BESIDE_VALUE;
        while (bytes > maxBytes && page.size() > 1) {
          end = page.remove();
          bytes -= end.length + BYTES_BESIDE_VALUE;
        }
      }
    }
    return end;
  }

  /** Takes the counts of that facet alone. */
  public static FacetCounts page(
      Facet facet, FacetCounts counts, BytesRef start, @Nullable BytesRef end, HeapBudget budget) {
    FacetResult page = page(facet, counts.facets().getFirst(), start, end, budget);
    return new FacetCounts(List.of(page), counts.matchCount());
  }

  private static FacetResult page(
      Facet facet, FacetResult counts, BytesRef start, @Nullable BytesRef end, HeapBudget budget) {
    Predicate<BytesRef> isKept = value -> isWithin(value, start, end);
    return switch (counts) {
      case FacetResult.Values(List<Bucket> all, long unlisted) ->
          new FacetResult.Values(
              all.stream().filter(bucket -> isKept.test(bucket.value())).toList(), unlisted);
      case GroupedValues all -> {
        GroupedValues page = new GroupedValues(facet, budget);
        all.pairs().stream().filter(isKept).forEach(page::add);
        yield page;
      }
      case FacetResult.Ranges _, Histogram _ -> counts;
    };
  }

  /** Adds a page's sums to those of the pages before, if any. It keeps none of the page's bytes. */
  public static FacetResult join(
      Facet facet, @Nullable FacetResult before, FacetResult page, HeapBudget budget) {
    return switch (page) {
      case FacetResult.Values own -> {
        List<Bucket> best = before instanceof FacetResult.Values kept ? kept.buckets() : List.of();
        yield new FacetResult.Values(
            Stream.concat(best.stream(), own.buckets().stream())
                .sorted(Bucket.COMMONEST_FIRST)
                .limit(facet.limit())
                .map(bucket -> new Bucket(BytesRef.deepCopyOf(bucket.value()), bucket.count()))
                .toList(),
            0);
      }
      case GroupedValues own -> {
        GroupedValues all =
            before instanceof GroupedValues kept ? kept : new GroupedValues(facet, budget);
        own.pairs().forEach(all::add);
        yield all;
      }
      case FacetResult.Ranges _, Histogram _ -> page;
    };
  }

  private static Iterable<BytesRef> valuesOf(FacetResult counts) {
    return switch (counts) {
      case FacetResult.Values all -> all.buckets().stream().map(Bucket::value).toList();
      case GroupedValues all -> all.pairs();
      case FacetResult.Ranges _, Histogram _ -> List.of();
    };
  }

  private static boolean isWithin(BytesRef value, BytesRef start, @Nullable BytesRef end) {
    return value.compareTo(start) >= 0 && (end == null || value.compareTo(end) < 0);
  }
}
