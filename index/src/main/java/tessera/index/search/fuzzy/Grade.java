package tessera.index.search.fuzzy;

/**
 * A listing's <i>grade</i> puts matches in order, least first. The exact ones have the first two.
 * Near ones go by words missing, then by whether a word needs a typo, then by words outside the
 * headline, then by letters missing. Long words tend to be rare ones, and their length depends on
 * no other listing.
 */
public final class Grade {
  /** Worse than any. */
  public static final int ANY = Integer.MAX_VALUE;

  /** That of an exact match with every word in its headline. */
  static final int IN_HEADLINE = 0;

  /** That of any other exact match. */
  static final int EXACT = 1;

  // A grade's parts. Each is more than all that a query can add up to in the parts before it.
  static final int OUTSIDE_HEADLINE = 1 << 13;
  static final int TYPO = 1 << 20;
  static final int MISSING_WORD = 1 << 21;

  private Grade() {}

  /** The best of a near match that lacks so many words. */
  static int bestLacking(int missing) {
    return missing == 0 ? TYPO : missing * MISSING_WORD;
  }

  /** The worst of a listing that lacks so many words. */
  static int worstLacking(int missing) {
    return (missing + 1) * MISSING_WORD - 1;
  }

  static int wordsMissing(int grade) {
    return grade / MISSING_WORD;
  }

  static boolean hasTypo(int grade) {
    return (grade & TYPO) != 0;
  }

  static int wordsOutside(int grade) {
    return grade % TYPO / OUTSIDE_HEADLINE;
  }

  static int lettersMissing(int grade) {
    return grade % OUTSIDE_HEADLINE;
  }
}
