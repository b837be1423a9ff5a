package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.SearchAfter;

/**
 * A page of plain rank order, or of {@code best_match} where each word is one list: the first
 * matches of each tier.
 */
public final class RankedPage {
  private final RankOrder order;
  private final List<Matches> parts;
  private final Window window;
  private final DocBatch batch;

  public RankedPage(RankOrder order, List<Matches> parts, Window window, DocBatch batch) {
    this.order = order;
    this.parts = parts;
    this.window = window;
    this.batch = batch;
  }

  public void inOneTier(long key, @Nullable SearchAfter after) {
    int[] starts = starts(after);
    List<Matches> rest = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      rest.add(parts.get(i).from(starts[i]));
    }
    order.addFirst(rest, key, false, window);
  }

  /**
   * The page with the matches in headlines before the others.
   *
   * @param needsTiers whether each hit must say its tier, even if it is the only one
   */
  public void headlineFirst(@Nullable SearchAfter after, boolean needsTiers) {
    if (!needsTiers && after == null && window.lacking() > 1 && hasOneMatchAtMost()) {
      // Its tier would matter only to its order, or to the place after a full page.
      inOneTier(0, null);
      return;
    }
    boolean resumesLower = after != null && after.lowerTier();
    @Nullable Matches[] upper = new Matches[parts.size()];
    if (!resumesLower) {
      addUpperTier(starts(after), upper);
    }
    if (window.lacking() > 0) {
      addLowerTier(starts(resumesLower ? after : null), upper);
    }
  }

  private void addUpperTier(int[] starts, @Nullable Matches[] upper) {
    List<Matches> tier = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      Matches inHeadline = parts.get(i).inHeadline(starts[i]);
      if (inHeadline != null) {
        upper[i] = inHeadline;
        tier.add(inHeadline);
      }
    }
    order.addFirst(tier, 0, false, window);
  }

  private void addLowerTier(int[] starts, @Nullable Matches[] upper) {
    List<Matches> tier = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      tier.add(parts.get(i).outsideHeadline(starts[i], upper[i], batch));
    }
    order.addFirst(tier, 0, true, window);
  }

  private int[] starts(@Nullable SearchAfter after) {
    return after == null ? new int[parts.size()] : order.startsAfter(parts, after);
  }

  private boolean hasOneMatchAtMost() {
    return parts.isEmpty()
        || (parts.size() == 1
            && parts.getFirst().isComplete()
            && parts.getFirst().knownCount() < 2);
  }
}
