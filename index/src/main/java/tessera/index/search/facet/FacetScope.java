package tessera.index.search.facet;

import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;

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
    SearchContext context) {}
