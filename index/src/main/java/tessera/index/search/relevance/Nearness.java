package tessera.index.search.relevance;

import tessera.index.search.collect.Window;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.MatchQuality;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.search.request.Signal;

/** The parts of a score that follow from a match's place in {@code best_match}. */
record Nearness(QueryTerms sought, boolean hasMeasure) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    int[] words = scores.shares(Signal.WORDS);
    int[] headline = scores.shares(Signal.HEADLINE);
    for (int row = 0; row < window.size(); row++) {
      long key = window.key(row);
      if (key == AlsoMatches.KEY) {
        continue;
      }
      boolean lowerTier = window.isOfLowerTier(row);
      MatchQuality quality = MatchQuality.of(key, lowerTier);
      // It counts in half words, since that is what any typos or guesses cost.
      int halves = 2 * (sought.count() - quality.wordsLacked()) - (quality.hasTypo() ? 1 : 0);
      words[row] = Scores.share(halves, 2 * sought.count());
      // The tier of an exact match leaves typos out of account.
      boolean inHeadline =
          quality.hasAllInHeadline()
              || (lowerTier && sought.areLooselyInHeadline(window.segment(row), window.doc(row)));
      // An exact match that is not whole may have 1/2 only as a piece of 1-1/2.
      boolean mayHavePiece = hasMeasure && key == 0;
      headline[row] = inHeadline && !mayHavePiece ? Scores.ONE : 0;
    }
  }
}
