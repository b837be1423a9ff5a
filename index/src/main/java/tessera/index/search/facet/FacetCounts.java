package tessera.index.search.facet;

import java.util.List;

/** The counts of some facets, in their order, and a number of matches. */
public record FacetCounts(List<FacetResult> facets, long matchCount) {
  static final FacetCounts NONE = new FacetCounts(List.of(), 0);
}
