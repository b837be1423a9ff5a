package tessera.index.search;

import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.io.BackgroundWork;
import tessera.index.memory.AllocationMeter;
import tessera.index.search.answer.DeferredHits;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentCache;

/**
 * Puts {@link RecentSearches} to a segment that is not yet in use, so that they build its tables.
 * Shoppers' searches would otherwise do that, at twice their usual cost.
 */
public final class SegmentWarmer {
  /** No budget counts these searches' heap, so one that takes more is dropped. */
  private static final long MAX_SEARCH_BYTES = 16 << 20;

  /** A large segment's facet rows would otherwise be left for shoppers' searches to finish. */
  private static final int SEARCH_WEIGHT = 16;

  private SegmentWarmer() {}

  /**
   * Returns how many searches it finished.
   *
   * @param index any snapshot that has the segment's schema. Its segments are not read.
   */
  public static int warm(LiveSegment segment, IndexView index, BooleanSupplier mayGoOn) {
    SegmentCache cache = segment.segment().cache();
    cache.setSearchWeight(SEARCH_WEIGHT);
    try {
      return replay(segment, index, mayGoOn);
    } finally {
      cache.setSearchWeight(1);
    }
  }

  private static int replay(LiveSegment segment, IndexView index, BooleanSupplier mayGoOn) {
    // A list of a snapshot's class, which List.of would not give: see UniformContext.
    IndexView alone = index.with(Stream.of(segment).toList());
    RecentSearches recent = RecentSearches.of(index);
    Searcher searcher = new Searcher();
    BytesRefBuilder answer = new BytesRefBuilder();
    int count = 0;
    for (byte[] body; mayGoOn.getAsBoolean() && (body = recent.take()) != null; ) {
      AllocationMeter meter = AllocationMeter.started();
      SearchContext context =
          () -> {
            if (meter.bytes() > MAX_SEARCH_BYTES || !mayGoOn.getAsBoolean()) {
              throw new CancellationException();
            }
          };
      answer.clear();
      searcher.leaveDeferred(new DeferredHits());
      try {
        SearchRequest request = SearchRequest.parse(SearchJson.read(body), index);
        var _ = searcher.search(alone, request, null, context, answer);
        count++;
      } catch (Refusal | CancellationException dropped) {
        // It is too costly, or the schema has changed since.
      }
      BackgroundWork.giveWay();
    }
    return count;
  }
}
