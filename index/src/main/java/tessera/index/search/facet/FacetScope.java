package tessera.index.search.facet;

import java.util.List;
import java.util.function.Consumer;
import tessera.index.SearchContext;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/**
 * The matches that some facets cover.
 *
 * @param isLiteral whether the parts are just the query's plans, one for each segment
 * @param ends for each part, the doc before which its covered matches lie
 */
@SuppressWarnings("ArrayRecordComponent") // It lasts for one pass, and is never compared.
record FacetScope(
    IndexView view,
    Query query,
    boolean isLiteral,
    List<Matches> parts,
    int[] ends,
    SearchContext context) {
  /**
   * Fills a batch with all the matches in turn, tells a taker whose each is, and returns their
   * number.
   */
  long read(DocBatch batch, Consumer<LiveSegment> taker) {
    long count = 0;
    for (int i = 0; i < ends.length; i++) {
      Matches part = parts.get(i);
      for (int next = part.plan.start(); next < ends[i]; ) {
        next = part.read(next, ends[i], DocBatch.CAPACITY, batch);
        count += batch.count;
        taker.accept(part.plan.live());
      }
    }
    return count;
  }
}
