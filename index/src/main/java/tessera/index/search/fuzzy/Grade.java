package tessera.index.search.fuzzy;

/**
 * A listing's <i>grade</i> puts matches in order, least first. The exact ones have the first three.
 * Near ones go by words missing, then by whether a word needs a typo, then by words outside the
 * headline, then by letters missing. Long words tend to be rare ones, and their length depends on
 * no other listing.
 *
 * <p>A <i>level</i> is a range of grades. The first has the exact matches, the second the near ones
 * with every word, and each further one those that lack one more.
 */
public final class Grade {
  /** Worse than any. */
  public static final int ANY = Integer.MAX_VALUE;

  /**
   * That of an exact match whose headline has every word, and the query's {@linkplain
   * tessera.index.text.ParsedQuery#wholeWords whole words} too, if it has any.
   */
  public static final int WHOLE = -1;

  /** That of any other exact match with every word in its headline. */
  static final int IN_HEADLINE = 0;

  /** That of any other exact match. */
  public static final int EXACT = 1;

  // A grade's parts. Each is more than all that a query can add up to in the parts before it.
  static final int OUTSIDE_HEADLINE = 1 << 13;
  static final int TYPO = 1 << 20;
  static final int MISSING_WORD = 1 << 21;

  /** The best of a near match. */
  public static final int NEAR = TYPO;

  /** The worst of a match with every word. */
  static final int WITH_ALL = MISSING_WORD - 1;

  private Grade() {}

  /** That of a hit or a cursor with this key and tier. */
  public static int of(long key, boolean lowerTier) {
    return key == 0 && lowerTier ? EXACT : Math.clamp(key, WHOLE, ANY / 2);
  }

  /** A hit's key. {@link #EXACT} is told by its lower tier. */
  public static long keyOf(int grade) {
    return grade == EXACT ? 0 : grade;
  }

  public static int levelOf(int grade) {
    return grade <= EXACT ? 0 : 1 + wordsMissing(grade);
  }

  public static int bestOf(int level) {
    return level == 0 ? WHOLE : bestLacking(level - 1);
  }

  public static int worstOf(int level) {
    return level == 0 ? EXACT : worstLacking(level - 1);
  }

  /** The worst that is better than this one. */
  static int before(int grade) {
    return grade == NEAR ? EXACT : grade - 1;
  }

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
