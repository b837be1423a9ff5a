package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.Grade.MISSING_WORD;
import static tessera.index.search.fuzzy.Grade.OUTSIDE_HEADLINE;
import static tessera.index.search.fuzzy.Grade.TYPO;

/** What a match's place in {@code best_match} says of how it has the query's words. */
public record MatchQuality(int wordsLacked, boolean hasTypo, boolean hasAllInHeadline) {
  /** Takes a near match's {@linkplain Grade grade}, or 0 and an exact one's tier. */
  public static MatchQuality of(long grade, boolean lowerTier) {
    int lacked = (int) (grade / MISSING_WORD);
    boolean inHeadline = lacked == 0 && !lowerTier && grade % TYPO < OUTSIDE_HEADLINE;
    return new MatchQuality(lacked, grade % MISSING_WORD >= TYPO, inHeadline);
  }
}
