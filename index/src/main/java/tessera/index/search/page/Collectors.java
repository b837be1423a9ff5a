package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.collect.GradedPage;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.collect.RankedPage;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.fuzzy.WholeMatches;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Order;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.sort.SortedPage;

/** Chooses the collector for one sort key, and holds what one search's collectors share. */
public final class Collectors {
  final DocBatch batch;

  /** Room for a batch's values. */
  final long[] values;

  final SearchContext context;
  private final RankOrder ranked;

  public Collectors(RankOrder ranked, DocBatch batch, long[] values, SearchContext context) {
    this.ranked = ranked;
    this.batch = batch;
    this.values = values;
    this.context = context;
  }

  /**
   * @param needsKeys whether a hit must have its true key even if it is the only one
   */
  List<Hit> first(
      int count, Order order, MatchSet matches, @Nullable SearchAfter after, boolean needsKeys) {
    MatchTiers tiers = matches.tiers();
    return switch (order) {
      case Order.ByValue byValue when byValue.around() != null ->
          new DistancePage(byValue, Objects.requireNonNull(byValue.around()), count, this)
              .collect(matches, after);
      case Order.ByValue byValue ->
          new SortedPage(byValue, count, batch, values, context)
              .collect(tiers.all(), matches.query(), after);
      case Order.BestMatch _ when !matches.query().words().isEmpty() ->
          bestMatchesAndAlso(count, tiers, after, needsKeys);
      case Order.BestMatch _, Order.ByRank _ ->
          new RankedPage(ranked, tiers.all(), count, batch).inOneTier(after);
    };
  }

  private List<Hit> bestMatchesAndAlso(
      int count, MatchTiers tiers, @Nullable SearchAfter after, boolean needsKeys) {
    if (after != null && after.key() == AlsoMatches.KEY) {
      return also(count, tiers, after).toList();
    }
    List<Hit> hits = bestMatches(count, tiers, after, needsKeys);
    return hits.size() == count || tiers.also().isEmpty()
        ? hits
        : Stream.concat(hits.stream(), also(count - hits.size(), tiers, null)).toList();
  }

  private Stream<Hit> also(int count, MatchTiers tiers, @Nullable SearchAfter after) {
    return new RankedPage(ranked, tiers.also(), count, batch)
        .inOneTier(after).stream()
            .map(hit -> new Hit(AlsoMatches.KEY, false, hit.live(), hit.doc()));
  }

  private List<Hit> bestMatches(
      int count, MatchTiers tiers, @Nullable SearchAfter after, boolean needsKeys) {
    if (GradedPage.holds(after)) {
      return new GradedPage(ranked, count, batch).collect(tiers.near(), after);
    }
    List<Hit> hits = new ArrayList<>();
    WholeMatches whole = tiers.whole();
    boolean startsAmongWhole = after == null || after.key() == WholeMatches.KEY;
    if (whole != null && startsAmongWhole) {
      for (Hit hit : new RankedPage(ranked, whole.parts(), count, batch).inOneTier(after)) {
        hits.add(new Hit(WholeMatches.KEY, false, hit.live(), hit.doc()));
      }
    }
    if (hits.size() < count) {
      List<Matches> rest = whole == null ? tiers.exact() : whole.others();
      hits.addAll(
          new RankedPage(ranked, rest, count - hits.size(), batch)
              .headlineFirst(startsAmongWhole ? null : after, needsKeys));
    }
    if (hits.size() < count && !tiers.near().isEmpty()) {
      hits.addAll(new GradedPage(ranked, count - hits.size(), batch).collect(tiers.near(), null));
    }
    return hits;
  }
}
