package tessera.index.search.facet;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.Arrays;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Counts the matches of one index, and facets over the first of them in rank order. */
public final class FacetCollector {
  /** Only ids that were chosen to crowd one partition need a sample of more. */
  private static final int MAX_SAMPLE = 1 << 20;

  private final IndexView view;
  private final RankOrder order;
  private final FacetCounter counter;
  private final SearchContext context;

  public FacetCollector(
      IndexView view, RankOrder order, FacetCounter counter, SearchContext context) {
    this.view = view;
    this.order = order;
    this.counter = counter;
    this.context = context;
  }

  /**
   * Counts the facets over the first so many matches. The result's count is that of all matches, or
   * any number past the bound if there are more.
   */
  public FacetCounts count(FacetGroup group, MatchTiers matches, long bound, ValueLimit limit) {
    if (!group.facets().isEmpty() && bound >= listingCount()) {
      // The facets cover every match, so their pass is the count too.
      return counter.count(
          group.facets(), limit, scope(group.query(), matches, matches.all(), bound, bound));
    }
    long total = total(group, matches, bound);
    if (group.facets().isEmpty()) {
      return new FacetCounts(List.of(), total);
    }
    FacetScope scope = scope(group.query(), matches, matches.all(), bound, total);
    return new FacetCounts(counter.count(group.facets(), limit, scope).facets(), total);
  }

  /** A partition's part of a count, if the cut falls within a range of its matches. */
  public FacetPart part(FacetGroup group, MatchTiers matches, FacetPart.Ask ask) {
    if (group.facets().isEmpty() || ask.sure() >= listingCount()) {
      FacetCounts all = count(group, matches, ask.most(), ask.values());
      long counted = Math.min(all.matchCount(), ask.most());
      return new FacetPart(
          new FacetCounts(all.facets(), counted), FacetSample.NONE, all.matchCount() > counted);
    }
    long total = total(group, matches, ask.most());
    long end = Math.min(total, ask.most());
    long sure = Math.min(total, ask.sure());
    if (end - sure > MAX_SAMPLE) {
      throw TOO_LARGE.because(
          "count_up_to: the matches lie too unevenly among the partitions; lower it, or use \"all\"");
    }
    FacetCounts counted = FacetCounts.NONE;
    List<Matches> parts = List.copyOf(matches.all());
    int[] starts = new int[parts.size()];
    if (sure > 0) {
      FacetScope scope = scope(group.query(), matches, parts, sure, total);
      counted = counter.count(group.facets(), ask.values(), scope);
      starts = scope.ends();
    }
    FacetSample sample =
        sure == end
            ? FacetSample.NONE
            : counter.sample(
                group.facets(), scope(group.query(), matches, parts, end, total), starts);
    return new FacetPart(counted, sample, total > end);
  }

  private long total(FacetGroup group, MatchTiers matches, long bound) {
    if (!group.facets().isEmpty() || order.countNeedsSurvey(matches.exact(), bound)) {
      order.survey(matches.exact(), bound);
    }
    return matches.count(bound);
  }

  /** The first so many of a total. */
  private FacetScope scope(
      Query query, MatchTiers matches, List<Matches> parts, long count, long total) {
    int[] ends = count < total ? order.ends(parts, count) : new int[parts.size()];
    if (count >= total) {
      Arrays.setAll(ends, i -> parts.get(i).plan.end());
    }
    return new FacetScope(view, query, matches.isLiteral(), parts, ends, context);
  }

  private long listingCount() {
    long count = 0;
    for (LiveSegment live : view.segments()) {
      count += live.liveCount();
    }
    return count;
  }
}
