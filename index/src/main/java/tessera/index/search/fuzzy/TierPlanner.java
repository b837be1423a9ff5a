package tessera.index.search.fuzzy;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.plan.CachedList;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.FixedFilters;
import tessera.index.search.plan.Matches;
import tessera.index.search.plan.Plan;
import tessera.index.search.plan.Planner;
import tessera.index.search.plan.Requirement;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;

/**
 * Plans one segment's part of a tier under one query's filters. If the segment has {@link
 * CachedMatches}, the plan has two layers: a list of what its terms alone decide, and around that
 * the snapshot's deletes and the other filters.
 */
final class TierPlanner {
  /** A record, and the filters that all its docs pass. */
  record Cached(CachedMatches matches, FixedFilters filters) {}

  private final IndexView view;
  private final Query query;
  private final QueryExpansion expansion;
  private final DocBatch batch;
  private final SearchContext context;
  private final @Nullable CachedQuery cache;
  private final FixedFilters fixed;

  /** Those of them that a record of its own may stand for. */
  private final FixedFilters inner;

  TierPlanner(
      IndexView view,
      Query query,
      QueryExpansion expansion,
      DocBatch batch,
      SearchContext context) {
    this.view = view;
    this.query = query;
    this.expansion = expansion;
    this.batch = batch;
    this.context = context;
    cache = expansion.cache();
    fixed = cache == null ? FixedFilters.NONE : FixedFilters.of(query);
    inner = fixed.worthCaching(query, view);
  }

  @Nullable Matches exact(SegmentTerms terms) {
    Cached cached = recordFor(terms, matches -> matches.exact);
    if (cached != null) {
      CachedList list = cached.matches.exact.open(_ -> byTerms(terms, terms.allExactly(), cached));
      if (!list.isNeedless()) {
        return around(terms, list, cached);
      }
    }
    return matches(terms, terms.allExactly());
  }

  /** The record of the list that a plan of {@link #exact} has, if any. */
  @Nullable Cached recordOf(SegmentTerms terms, Plan exact) {
    for (FixedFilters own : List.of(FixedFilters.NONE, inner)) {
      CachedMatches matches = cache == null ? null : cache.in(terms.index, own);
      if (matches != null && matches.exact.equals(exact.cached())) {
        return new Cached(matches, own);
      }
    }
    return null;
  }

  /** The near matches that lack just so many words. */
  MatchTiers.@Nullable Near near(SegmentTerms terms, int missing) {
    Cached cached =
        expansion.scope.count() > 0
            ? recordInScope(terms)
            : recordFor(terms, matches -> matches.level(missing, expansion.decisions()).list);
    if (cached == null) {
      Matches matches = matches(terms, terms.near(missing, 0));
      return matches == null
          ? null
          : new MatchTiers.Near(matches, terms, missing, terms.leastGrade(missing), null);
    }
    CachedLevel level = cached.matches.level(missing, expansion.decisions());
    CachedList list =
        level.list.open(
            likelySize -> {
              Plan plan = byTerms(terms, terms.near(missing, likelySize), cached);
              level.leastGrade = plan == null ? level.leastGrade : terms.leastGrade(missing);
              return plan;
            });
    Matches matches = around(terms, list, cached);
    // Where filters thin the list, grading what is left is the quicker.
    boolean isOwn = cached.filters.count() == inner.count();
    return matches == null
        ? null
        : new MatchTiers.Near(matches, terms, missing, level.leastGrade, isOwn ? level : null);
  }

  /** Those that meet a demand and pass the filters. */
  @Nullable Matches matches(SegmentTerms terms, @Nullable Requirement requirement) {
    return requirement == null
        ? null
        : matchesOf(Planner.plan(view, terms.live, query, requirement, batch, context));
  }

  /** The inner layer. */
  @Nullable Plan byTerms(SegmentTerms terms, @Nullable Requirement requirement, Cached cached) {
    return requirement == null
        ? null
        : Planner.byTerms(view, terms.live, requirement, cached.filters, batch, context);
  }

  private @Nullable Matches around(SegmentTerms terms, CachedList list, Cached cached) {
    FixedFilters others = fixed.without(cached.filters);
    return list.size() == 0
        ? null
        : matchesOf(Planner.around(view, terms.live, query, list, others, batch, context));
  }

  private @Nullable Matches matchesOf(@Nullable Plan plan) {
    return plan == null ? null : new Matches(plan, context);
  }

  /**
   * A level may lack the docs outside the scope, so its record must be one that leaves them out.
   */
  private @Nullable Cached recordInScope(SegmentTerms terms) {
    boolean hasScope = inner.texts().size() >= expansion.scope.texts().size();
    CachedMatches own = cache == null || !hasScope ? null : cache.in(terms.index, inner);
    return own == null ? null : new Cached(own, inner);
  }

  /**
   * A list that is known whole for the words alone serves under any keywords, which are quick to
   * test.
   */
  private @Nullable Cached recordFor(
      SegmentTerms terms, Function<CachedMatches, CachedList> listOf) {
    CachedMatches ofWords = cache == null ? null : cache.in(terms.index, FixedFilters.NONE);
    if (cache == null || ofWords == null) {
      return null;
    }
    if (inner.count() == 0) {
      return new Cached(ofWords, inner);
    }
    CachedMatches own = cache.in(terms.index, inner);
    if (inner.texts().isEmpty()
        && (own == null || !listOf.apply(own).isResumed())
        && listOf.apply(ofWords).isComplete()) {
      return new Cached(ofWords, FixedFilters.NONE);
    }
    return own == null ? null : new Cached(own, inner);
  }
}
