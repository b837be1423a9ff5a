package tessera.index.search.relevance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Ranked;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.CachedScores;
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
    addText(window, query, sought, scores);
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
    boolean hasGuess = false;
    for (int i = 0; i < scores.size(); i++) {
      hasGuess |= scores.get(i).isGuessed();
    }
    int[] weights = Score.weightsOf(relevance);
    long[] keys = new long[scores.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = scores.get(i).sortKey(weights, hasGuess);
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

  /** Sets all that follows from the listings' texts, which earlier searches may have worked out. */
  private void addText(List<Hit> window, Query query, QueryTerms sought, List<Score> scores) {
    List<Hit> unknown = new ArrayList<>();
    List<Score> theirs = new ArrayList<>();
    for (int i = 0; i < window.size(); i++) {
      Hit hit = window.get(i);
      CachedScores cached = cachedFor(hit, sought);
      long packed = cached == null ? CachedScores.UNKNOWN : cached.get(hit.doc());
      if (sought.count() > 0) {
        addNearness(hit, sought, packed == CachedScores.UNKNOWN, scores.get(i));
      }
      if (packed == CachedScores.UNKNOWN) {
        unknown.add(hit);
        theirs.add(scores.get(i));
      } else {
        scores.get(i).unpackText(packed);
      }
    }
    if (unknown.isEmpty()) {
      return;
    }
    HeadlineMatcher matcher = new HeadlineMatcher(query.text(), query.matchOptions().prefix());
    if (matcher.hasWords()) {
      new HeadlineScorer(view, matcher, context).score(unknown, theirs);
    }
    for (int i = 0; i < unknown.size(); i++) {
      CachedScores cached = cachedFor(unknown.get(i), sought);
      if (cached != null) {
        cached.add(unknown.get(i).doc(), theirs.get(i).packText());
      }
    }
  }

  private static @Nullable CachedScores cachedFor(Hit hit, QueryTerms sought) {
    return hit.key() == AlsoMatches.KEY ? null : sought.scoresIn(hit.segment());
  }

  /**
   * It counts in half words, since that is what any typos cost.
   *
   * @param probes false to leave out what the hit's key does not tell
   */
  private static void addNearness(Hit hit, QueryTerms sought, boolean probes, Score score) {
    if (hit.key() == AlsoMatches.KEY) {
      score.setNear(false);
      return;
    }
    MatchQuality quality = MatchQuality.of(hit.key(), hit.lowerTier());
    int halves = 2 * (sought.count() - quality.wordsLacked()) - (quality.hasTypo() ? 1 : 0);
    score.set(Signal.WORDS, halves, 2L * sought.count());
    if (quality.wordsLacked() > 0 || quality.hasTypo()) {
      score.setNear(
          probes && quality.wordsLacked() == 0 && sought.needsGuess(hit.segment(), hit.doc()));
    }
    // The tier of an exact match leaves typos out of account.
    boolean inHeadline =
        quality.hasAllInHeadline()
            || (probes && hit.lowerTier() && sought.areLooselyInHeadline(hit.segment(), hit.doc()));
    score.set(Signal.HEADLINE, inHeadline ? 1 : 0, 1);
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
