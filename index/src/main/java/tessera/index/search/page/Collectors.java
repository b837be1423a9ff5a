package tessera.index.search.page;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.collect.GradedPage;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.RankOrder;
import tessera.index.search.collect.RankedPage;
import tessera.index.search.collect.Window;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.Grade;
import tessera.index.search.fuzzy.GradedMatches;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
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
      case Order.BestMatch _, Order.ByRank _ -> {
        Window window = Window.inOrder(count);
        fill(window, order, matches, after, needsKeys);
        yield window.hits();
      }
    };
  }

  /** As {@link #first}, for an order that reads no field but the rank. */
  void fill(
      Window window,
      Order order,
      MatchSet matches,
      @Nullable SearchAfter after,
      boolean needsKeys) {
    MatchTiers tiers = matches.tiers();
    if (order instanceof Order.ByRank || matches.query().words().isEmpty()) {
      new RankedPage(ranked, tiers.all(), window, batch).inOneTier(0, after);
      return;
    }
    boolean startsAmongAlso = after != null && after.key() == AlsoMatches.KEY;
    if (!startsAmongAlso) {
      addBestMatches(window, tiers, after, needsKeys);
    }
    if (window.lacking() > 0 && !tiers.also().isEmpty()) {
      new RankedPage(ranked, tiers.also(), window, batch)
          .inOneTier(AlsoMatches.KEY, startsAmongAlso ? after : null);
    }
  }

  /** Near matches are not looked for if the exact ones fill the page. */
  private void addBestMatches(
      Window window, MatchTiers tiers, @Nullable SearchAfter after, boolean needsKeys) {
    if (GradedPage.holdsNear(after)) {
      new GradedPage(ranked, window, batch).collect(tiers.graded(), Grade.NEAR, after);
      return;
    }
    boolean hasNear = tiers.areAllGraded();
    if (tiers.hasPlainWords()) {
      new RankedPage(ranked, tiers.exact(), window, batch).headlineFirst(after, needsKeys);
    } else {
      List<GradedMatches> parts = hasNear ? tiers.graded() : tiers.gradedExact();
      if (!parts.isEmpty() && parts.stream().allMatch(GradedMatches::isPlain)) {
        new RankedPage(ranked, parts.stream().map(part -> part.matches).toList(), window, batch)
            .headlineFirst(after, true);
      } else {
        new GradedPage(ranked, window, batch).collect(parts, Grade.WHOLE, after);
      }
    }
    if (!hasNear && window.lacking() > 0 && tiers.mayHaveNear() && !tiers.graded().isEmpty()) {
      new GradedPage(ranked, window, batch).collect(tiers.graded(), Grade.NEAR, null);
    }
  }
}
