package tessera.index.search.relevance;

import tessera.index.search.collect.Window;

/**
 * Works out a part of the score for all the rows of a window. What it gives a listing depends on no
 * other listing, since each partition scores only its own.
 */
@FunctionalInterface
interface ScorePart {
  /** Fills its own columns, or adds to the boosts. All start as zeros. */
  void score(Window window, Scores scores);
}
