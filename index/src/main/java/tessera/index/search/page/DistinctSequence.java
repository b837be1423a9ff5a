package tessera.index.search.page;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.SearchAfter;

/**
 * Another sequence, less each listing that shares a value of some field with an earlier hit.
 *
 * <p>A cursor cannot hold the values that earlier pages showed, so every page goes through the
 * sequence from its start. One seller may have most of the matches. So once many listings have been
 * passed over, the values that are shown become an exclusion, and the planner skips the rest.
 */
final class DistinctSequence implements HitSequence {
  private static final int MAX_ROUND = 8_192;

  /** Excluding a value costs about as much as passing over so many listings. */
  private static final int COST_OF_EXCLUSION = 3;

  /** An exclusion of more values would take too much memory. */
  private static final int MAX_EXCLUDED = 100_000;

  private final HitSequence inner;
  private final ShownValues shown;

  /** It can be asked for hits only once. */
  DistinctSequence(HitSequence inner, ShownValues shown) {
    this.inner = inner;
    this.shown = shown;
  }

  @Override
  public List<SortedHit> first(int count, MatchSet matches, @Nullable SearchAfter after) {
    List<SortedHit> page = new ArrayList<>();
    MatchSet unshown = matches;
    SearchAfter reached = null;
    long passedOver = 0;
    for (int round = firstRound(count, after); ; round = Math.min(MAX_ROUND, 2 * round)) {
      List<SortedHit> read = inner.first(round, unshown, reached);
      int firstNew = read.size() - SortedHit.after(after, read).size();
      for (int i = 0; i < read.size() && page.size() < count; i++) {
        if (!shown.add(read, i)) {
          passedOver++;
        } else if (i >= firstNew) {
          page.add(read.get(i));
        }
      }
      if (page.size() == count || read.size() < round) {
        return page;
      }
      reached = read.getLast().place();
      if (passedOver > (long) COST_OF_EXCLUSION * shown.count() && shown.count() <= MAX_EXCLUDED) {
        unshown = matches.under(shown.excludedFrom(matches.query()));
        passedOver = 0;
      }
    }
  }

  /** Enough for most first and second pages, unless a few values have most of the listings. */
  private static int firstRound(int count, @Nullable SearchAfter after) {
    return Math.min(MAX_ROUND, (after == null ? 2 : 4) * count + 8);
  }
}
