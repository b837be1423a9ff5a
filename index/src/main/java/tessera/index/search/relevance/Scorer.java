package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import tessera.index.SearchContext;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Ranked;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.MatchQuality;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.request.Also;
import tessera.index.search.request.Query;
import tessera.index.search.request.Ramp;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.Signal;
import tessera.index.segment.IndexView;

/** Scores a window of matches. */
public record Scorer(IndexView view, DocBatch batch, SearchContext context) {
  /**
   * A score for each, in their order, without what depends on the others: see {@link #sortKeys}.
   *
   * @param window with the keys of {@code best_match}
   */
  public List<Score> score(List<Hit> window, Query query, QueryTerms sought, Relevance relevance) {
    List<Score> scores = new ArrayList<>(window.size());
    window.forEach(_ -> scores.add(new Score()));
    if (sought.count() > 0) {
      addNearness(window, sought, query.parsed().hasMeasure(), scores);
    }
    HeadlineMatcher matcher = new HeadlineMatcher(query.text(), query.matchOptions().prefix());
    if (matcher.hasWords()) {
      new HeadlineScorer(view, matcher, context).score(window, scores);
    }
    for (Relevance.Boost boost : relevance.boosts) {
      ListingMatcher holders = new ListingMatcher(view, boost.holders(), batch, context);
      for (int i = 0; i < window.size(); i++) {
        if (holders.includes(window.get(i).live(), window.get(i).doc())) {
          scores.get(i).boost(boost.points());
        }
      }
    }
    relevance.ramps.forEach(ramp -> addRamp(window, ramp, scores));
    query.also().ifPresent(also -> addPoints(window, also, scores));
    return scores;
  }

  /** Completes the scores of a whole window, and gives each one's key. The least comes first. */
  public static long[] sortKeys(
      List<? extends Ranked> window, List<Score> scores, Relevance relevance) {
    addRanks(window, scores);
    int[] weights = Score.weightsOf(relevance);
    long[] keys = new long[scores.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = -scores.get(i).total(weights);
    }
    return keys;
  }

  private static void addRamp(List<Hit> window, Ramp ramp, List<Score> scores) {
    for (int i = 0; i < window.size(); i++) {
      Hit hit = window.get(i);
      OptionalLong value = hit.live().numbers(ramp.field()).value(hit.doc());
      if (value.isPresent()) {
        scores.get(i).boostByThousandths(ramp.thousandthsFor(value.getAsLong()));
      }
    }
  }

  private static void addPoints(List<Hit> window, Also also, List<Score> scores) {
    for (int i = 0; i < window.size(); i++) {
      scores.get(i).boost(also.points().getOrDefault(window.get(i).id(), 0));
    }
  }

  /** It counts in half words, since that is what any typos or guesses cost. */
  private static void addNearness(
      List<Hit> window, QueryTerms sought, boolean hasMeasure, List<Score> scores) {
    for (int i = 0; i < window.size(); i++) {
      Hit hit = window.get(i);
      if (hit.key() == AlsoMatches.KEY) {
        continue;
      }
      MatchQuality quality = MatchQuality.of(hit.key(), hit.lowerTier());
      int halves = 2 * (sought.count() - quality.wordsLacked()) - (quality.hasTypo() ? 1 : 0);
      scores.get(i).set(Signal.WORDS, halves, 2L * sought.count());
      // The tier of an exact match leaves typos out of account.
      boolean inHeadline =
          quality.hasAllInHeadline()
              || (hit.lowerTier() && sought.areLooselyInHeadline(hit.segment(), hit.doc()));
      // An exact match that is not whole may have 1/2 only as a piece of 1-1/2.
      boolean mayHavePiece = hasMeasure && hit.key() == 0;
      scores.get(i).set(Signal.HEADLINE, inHeadline && !mayHavePiece ? 1 : 0, 1);
    }
  }

  /** Only the order of the ranks counts, so the field may have any scale. */
  private static void addRanks(List<? extends Ranked> window, List<Score> scores) {
    long[] ranks = new long[window.size()];
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = window.get(i).rank();
    }
    long[] sorted = ranks.clone();
    Arrays.sort(sorted);
    // Ranks fall within each tier and grade, so each search goes on from the last.
    for (int i = 0, lesser = 0; i < ranks.length; i++) {
      lesser = i == 0 || ranks[i] > ranks[i - 1] ? Arrays.binarySearch(sorted, ranks[i]) : lesser;
      while (lesser > 0 && sorted[lesser - 1] >= ranks[i]) {
        lesser--;
      }
      scores.get(i).set(Signal.RANK, lesser, ranks.length - 1L);
    }
  }
}
