package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;

/**
 * Lists the docs that lack at most so many of some unions, by bitmaps alone. It reads every list,
 * so it suits a level that has a large share of a segment, for a reader that needs no grades.
 */
public final class Quorum {
  private static final int MIN_DOCS = 1 << 10;

  private Quorum() {}

  public static boolean suits(List<UnionPostings> unions, int lacking) {
    return lacking + 1 < Sieve.MAX_PLANES && unions.stream().allMatch(UnionPostings::coversExactly);
  }

  /**
   * As {@link Clause#read}. Plane {@code j} has the docs that lack at most {@code j} of the unions
   * that have been read.
   *
   * @param share a guess at the share of the docs that it will list
   */
  public static int read(
      List<UnionPostings> unions, int lacking, double share, int from, int to, DocBatch batch) {
    int firstWord = from >>> 6;
    long docs = (long) (DocBatch.CAPACITY * 0.75 / share);
    int end =
        (int)
            Math.min(
                to,
                ((long) firstWord << 6) + Math.clamp(docs, MIN_DOCS, Sieve.MAX_WORDS * Long.SIZE));
    int words = ((end - 1) >>> 6) - firstWord + 1;
    long[][] planes = batch.aside().planes;
    long[] own = batch.aside().top;
    for (int j = 0; j <= lacking; j++) {
      Arrays.fill(planes[j], 0, words, -1);
    }
    for (UnionPostings union : unions) {
      Arrays.fill(own, 0, words, 0);
      union.cover(firstWord, words, own, false);
      for (int j = lacking; j >= 0; j--) {
        combine(planes[j], own, planes[Math.max(0, j - 1)], j == 0 ? 0 : -1, words);
      }
    }
    long[] top = planes[lacking];

    top[0] &= -1L << from;
    top[words - 1] &= -1L >>> -end;
    batch.count = 0;
    int listed = batch.addBits(top, firstWord, words);
    return listed == words ? end : (firstWord + listed) << 6;
  }

  private static void combine(long[] plane, long[] own, long[] fewer, long ofFewer, int words) {
    for (int i = 0; i < words; i++) {
      plane[i] = (plane[i] & own[i]) | (fewer[i] & ofFewer);
    }
  }
}
