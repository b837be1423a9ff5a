package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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

  /**
   * A partition's part of a count, if the cut falls within a range of its matches; none if that
   * range is too long to list.
   */
  public Optional<FacetPart> part(FacetGroup group, MatchTiers matches, FacetPart.Ask ask) {
    if (group.facets().isEmpty() || ask.sure() >= listingCount()) {
      FacetCounts all = count(group, matches, ask.most(), ask.values());
      long counted = Math.min(all.matchCount(), ask.most());
      return Optional.of(
          new FacetPart(
              new FacetCounts(all.facets(), counted),
              FacetSample.NONE,
              all.matchCount() > counted));
    }
    long total = total(group, matches, ask.most());
    long end = Math.min(total, ask.most());
    long sure = Math.min(total, ask.sure());
    if (end - sure > MAX_SAMPLE) {
      return Optional.empty();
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
    return Optional.of(new FacetPart(counted, sample, total > end));
  }

  /** The rank and id of the match at each of some places in rank order, which must rise. */
  public FacetSample probe(FacetGroup group, MatchTiers matches, List<Long> places) {
    long total = places.isEmpty() ? 0 : total(group, matches, places.getLast() + 1);
    List<Matches> parts = List.copyOf(matches.all());
    List<FacetSample> found = new ArrayList<>();
    int[] ends = parts.stream().mapToInt(part -> part.plan.start()).toArray();
    for (int i = 0; i < places.size() && places.get(i) < total; i++) {
      int[] starts = skip(parts, ends, places.get(i) - (i == 0 ? 0 : places.get(i - 1) + 1));
      ends = skip(parts, starts, 1);
      var scope = new FacetScope(view, group.query(), matches.isLiteral(), parts, ends, context);
      found.add(counter.sample(List.of(), scope, starts));
    }
    return new FacetSample(
        found.stream().mapToLong(one -> one.ranks()[0]).toArray(),
        found.stream().map(one -> one.ids().getFirst()).toList(),
        List.of());
  }

  /** Where each part stands after so many further matches. */
  private int[] skip(List<Matches> parts, int[] starts, long count) {
    List<Matches> rest = new ArrayList<>(starts.length);
    for (int i = 0; i < starts.length; i++) {
      rest.add(parts.get(i).from(starts[i]));
    }
    return count == 0 ? starts : order.ends(rest, count);
  }

  private long total(FacetGroup group, MatchTiers matches, long bound) {
    if (!group.facets().isEmpty()) {
      order.survey(matches.all(), bound);
    } else if (order.countNeedsSurvey(matches.firstCounted(bound), bound)) {
      order.survey(matches.firstCounted(bound), bound);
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
