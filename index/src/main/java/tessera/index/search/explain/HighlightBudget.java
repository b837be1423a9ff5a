package tessera.index.search.explain;

import static tessera.index.Refusal.Code.TOO_LARGE;

/** Bounds the work of one page's highlights. */
public final class HighlightBudget {
  /**
   * It takes a few seconds at worst, so a page that can never be answered in time is told so, and
   * not asked to try again.
   */
  private static final int MAX_WORK = 10_000_000;

  private long work;
  private long sizeBytes;
  private int hitCount;

  public long sizeBytes() {
    return sizeBytes;
  }

  public int hitCount() {
    return hitCount;
  }

  /** Takes the next hit's, and says whether all so far fit. The first always does. */
  public boolean spend(Highlight highlight) {
    sizeBytes += highlight.json().length;
    work += highlight.work();
    return hitCount++ == 0 || work <= MAX_WORK;
  }

  public void spendOrRefuse(Highlight highlight, int pageSize) {
    if (!spend(highlight)) {
      throw TOO_LARGE.because(
          "highlight: the texts of these %d hits are too much work, and the first %d fit: lower the limit, or name fewer fields"
              .formatted(pageSize, hitCount - 1));
    }
  }
}
