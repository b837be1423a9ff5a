package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Facet;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** The facets of one search, each counted over the matches that it covers. */
public final class FacetCollector {
  private static final FacetResult NOTHING = new FacetResult.Values(new Bucket[0], 0);

  private record Entry(Facet facet, FacetResult counted, long total) {}

  private final IndexView view;
  private final SearchRequest request;
  private final RankOrder order;
  private final FacetCounter counter;
  private final SearchContext context;
  private final List<Entry> entries = new ArrayList<>();

  public FacetCollector(
      IndexView view,
      SearchRequest request,
      RankOrder order,
      FacetCounter counter,
      SearchContext context) {
    this.view = view;
    this.request = request;
    this.order = order;
    this.counter = counter;
    this.context = context;
  }

  /** Counts any facets, and returns the search's own {@link MatchTiers#count}. */
  public long count(List<Facet> asked, MatchTiers matches) {
    List<Facet> usual = new ArrayList<>(asked.size());
    for (Facet facet : asked) {
      if (!isWider(facet) && hasBuckets(facet)) {
        usual.add(facet);
      }
    }
    FacetCounter.Result own = count(usual, request.query, matches);
    Iterator<FacetResult> usualCounts = own.facets().iterator();
    for (Facet facet : asked) {
      FacetCounter.Result result = own;
      Iterator<FacetResult> counts = usualCounts;
      if (isWider(facet)) {
        Query query = request.query.withoutFilterOn(facet.field());
        result = count(hasBuckets(facet) ? List.of(facet) : List.of(), query, matches.under(query));
        counts = result.facets().iterator();
      }
      FacetResult counted = hasBuckets(facet) ? counts.next() : NOTHING;
      entries.add(new Entry(facet, counted, result.matchCount()));
    }
    return own.matchCount();
  }

  /** Appends {@code ,"facets":{...}} and {@code ,"facet_totals":{...}}. */
  public void write(JsonOutput out) {
    out.raw(",\"facets\":{");
    for (int i = 0; i < entries.size(); i++) {
      out.commaUnlessFirst(i).string(entries.get(i).facet.field().name()).raw(":[");
      entries.get(i).counted.write(out);
      out.raw("]");
    }
    out.raw("},\"facet_totals\":{");
    for (int i = 0; i < entries.size(); i++) {
      out.commaUnlessFirst(i).string(entries.get(i).facet.field().name()).raw(":");
      out.total(entries.get(i).total, request.countUpTo);
    }
    out.raw("}");
  }

  private boolean hasBuckets(Facet facet) {
    return request.facetLimit > 0 || !facet.ranges().isEmpty();
  }

  private boolean isWider(Facet facet) {
    return facet.ignoresOwnFilter() && request.query.filters(facet.field());
  }

  /** The result's count is that of the matches, or any number past the bound if there are more. */
  private FacetCounter.Result count(List<Facet> facets, Query query, MatchTiers matches) {
    long bound = request.countUpTo;
    if (!facets.isEmpty() && bound >= listingCount()) {
      // The facets cover every match, so their pass is the count too.
      return count(facets, scopeOfAll(query, matches));
    }
    if (!facets.isEmpty() || order.countNeedsSurvey(matches.exact(), bound)) {
      order.survey(matches.exact(), bound);
    }
    long total = matches.count(bound);
    if (facets.isEmpty()) {
      return new FacetCounter.Result(List.of(), total);
    }
    FacetScope scope =
        total <= bound ? scopeOfAll(query, matches) : scopeOfFirst(bound, query, matches);
    return new FacetCounter.Result(count(facets, scope).facets(), total);
  }

  private FacetCounter.Result count(List<Facet> facets, FacetScope scope) {
    return counter.count(facets, request.facetLimit, scope);
  }

  private FacetScope scopeOfAll(Query query, MatchTiers matches) {
    List<Matches> parts = matches.all();
    int[] ends = new int[parts.size()];
    for (int i = 0; i < ends.length; i++) {
      ends[i] = parts.get(i).plan.end();
    }
    return new FacetScope(view, query, matches.isLiteral(), parts, ends, context);
  }

  private FacetScope scopeOfFirst(long count, Query query, MatchTiers matches) {
    List<Matches> parts = matches.all();
    return new FacetScope(
        view, query, matches.isLiteral(), parts, order.ends(parts, count), context);
  }

  private long listingCount() {
    long count = 0;
    for (LiveSegment live : view.segments()) {
      count += live.liveCount();
    }
    return count;
  }
}
