package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.request.Facet;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchRequest;

/**
 * Facets that are counted together, over the matches of one query.
 *
 * @param facets without those that can have no bucket
 */
public record FacetGroup(Query query, List<Facet> facets) {
  /** First that of the search's own matches, and then one for each facet that drops a filter. */
  public static List<FacetGroup> allOf(SearchRequest request) {
    List<Facet> usual = new ArrayList<>();
    List<FacetGroup> groups = new ArrayList<>(1);
    groups.add(new FacetGroup(request.query, usual));
    for (Facet facet : request.facets.orElse(List.of())) {
      List<Facet> counted = hasBuckets(facet) ? List.of(facet) : List.of();
      if (isWider(facet, request)) {
        Query wider = request.query.withoutFilterOn(facet.field()).withNearest(groups.size());
        groups.add(new FacetGroup(wider, counted));
      } else {
        usual.addAll(counted);
      }
    }
    return groups;
  }

  /**
   * Appends {@code ,"facets":{...}} and {@code ,"facet_totals":{...}}.
   *
   * @param groups the counts of {@link #allOf}
   */
  public static void write(SearchRequest request, List<FacetCounts> groups, JsonOutput out) {
    List<Facet> facets = request.facets.orElseThrow();
    long[] totals = new long[facets.size()];
    Iterator<FacetResult> usual = groups.getFirst().facets().iterator();
    out.raw(",\"facets\":{");
    for (int i = 0, wider = 0; i < facets.size(); i++) {
      Facet facet = facets.get(i);
      boolean isWider = isWider(facet, request);
      FacetCounts group = groups.get(isWider ? ++wider : 0);
      totals[i] = group.matchCount();
      out.commaUnlessFirst(i).string(facet.field().name()).raw(":[");
      if (hasBuckets(facet)) {
        (isWider ? group.facets().getFirst() : usual.next()).write(facet, out);
      }
      out.raw("]");
    }
    out.raw("},\"facet_totals\":{");
    for (int i = 0; i < facets.size(); i++) {
      out.commaUnlessFirst(i).string(facets.get(i).field().name()).raw(":");
      // Another filter would have other nearest listings, so a count does not say what it leaves.
      out.total(totals[i], request.countUpTo, !request.query.seeksNearest());
    }
    out.raw("}");
  }

  private static boolean hasBuckets(Facet facet) {
    return facet.limit() > 0 || facet.buckets() > 0 || !facet.ranges().isEmpty();
  }

  private static boolean isWider(Facet facet, SearchRequest request) {
    return facet.ignoresOwnFilter() && request.query.filters(facet.field());
  }
}
