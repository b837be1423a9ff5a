package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.search.collect.Window;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Also;
import tessera.index.search.request.Query;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.ScoreFormula;
import tessera.index.search.request.Similar;
import tessera.index.segment.IndexView;

/** Scores a window of matches. */
public record Scorer(IndexView view, DocBatch batch, SearchContext context) {
  /**
   * The scores, without what depends on the other rows: see {@link Scores#totals}.
   *
   * @param window with the keys of {@code best_match}
   */
  public Scores score(Window window, Query query, QueryTerms sought, Relevance relevance) {
    Scores scores =
        new Scores(window.ranks(), Scores.columnCount(relevance), Scores.numberCount(relevance));
    if (window.size() > 0) {
      partsOf(query, sought, relevance).forEach(part -> part.score(window, scores));
    }
    return scores;
  }

  private List<ScorePart> partsOf(Query query, QueryTerms sought, Relevance relevance) {
    List<ScorePart> parts = new ArrayList<>();
    if (sought.count() > 0) {
      parts.add(new Nearness(sought, query.parsed().hasMeasure()));
    }
    parts.add(new HeadlineScorer(view, query, batch, context));
    relevance.boosts.forEach(boost -> parts.add(new FilterBoost(boost, view, batch, context)));
    relevance.ramps.forEach(ramp -> parts.add(new RampBoost(ramp)));
    relevance.maps.forEach(map -> parts.add(new ValueBoost(map)));
    for (int i = 0; i < Scores.numberCount(relevance); i++) {
      ScoreFormula.ListingNumber number = relevance.formula.orElseThrow().numbers.get(i);
      parts.add(new NumberPart(i, number));
      if (number.isSeenMissing() && number.field().equals(view.schema().rank())) {
        parts.add(new AbsentRanks(i, view.schema(), context));
      }
    }
    Similar.Found found = query.found();
    if (found != null && found.vector() != null) {
      parts.add(new CosinePart(query.similar().orElseThrow().field, found.vector()));
    }
    query
        .givenAlso()
        .ifPresent(also -> parts.add((window, scores) -> addPoints(also, window, scores)));
    return parts;
  }

  private static void addPoints(Also also, Window window, Scores scores) {
    for (int row = 0; row < window.size(); row++) {
      scores.boosts()[row] += Scores.ONE * also.points().getOrDefault(window.hit(row).id(), 0);
    }
  }
}
