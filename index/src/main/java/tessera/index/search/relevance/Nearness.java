package tessera.index.search.relevance;

import tessera.index.search.collect.Window;
import tessera.index.search.fuzzy.AlsoMatches;
import tessera.index.search.fuzzy.MatchQuality;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.search.request.Signal;
import tessera.index.segment.Segment;

/** The parts of a score that follow from a match's place in {@code best_match}. */
record Nearness(QueryTerms sought, boolean hasMeasure) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    int[] words = scores.shares(Signal.WORDS);
    int[] headline = scores.shares(Signal.HEADLINE);
    boolean hasLowerTier = false;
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
      hasLowerTier |= lowerTier;
      // An exact match that is not whole may have 1/2 only as a piece of 1-1/2.
      boolean mayHavePiece = hasMeasure && key == 0;
      headline[row] = quality.hasAllInHeadline() && !mayHavePiece ? Scores.ONE : 0;
    }
    if (hasLowerTier && !hasMeasure && sought.areLoose()) {
      window.bySegment(
          (live, rows, docs, count) ->
              scoreLoose(window, live.segment(), rows, docs, count, headline));
    }
  }

  /** The tier of an exact match leaves typos out of account. */
  private void scoreLoose(
      Window window, Segment segment, int[] rows, int[] docs, int count, int[] headline) {
    int lower = 0;
    for (int i = 0; i < count; i++) {
      rows[lower] = rows[i];
      docs[lower] = docs[i];
      lower += window.isOfLowerTier(rows[i]) ? 1 : 0;
    }
    int passed =
        lower > 0 && sought.mayBeLooseIn(segment)
            ? sought.keepLooselyInHeadline(segment, docs, lower)
            : 0;
    for (int i = 0, next = 0; next < passed; i++) {
      if (window.doc(rows[i]) == docs[next]) {
        headline[rows[i]] = Scores.ONE;
        next++;
      }
    }
  }
}
