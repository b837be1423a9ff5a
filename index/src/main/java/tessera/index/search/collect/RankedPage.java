package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.SearchAfter;

/** A page of {@code best_match}, or of plain rank order: the first matches of each tier. */
public final class RankedPage {
  private final RankOrder order;
  private final List<Matches> parts;
  private final int limit;
  private final DocBatch batch;
  private final List<Hit> hits = new ArrayList<>();

  public RankedPage(RankOrder order, List<Matches> parts, int limit, DocBatch batch) {
    this.order = order;
    this.parts = parts;
    this.limit = limit;
    this.batch = batch;
  }

  public List<Hit> inOneTier(@Nullable SearchAfter after) {
    int[] starts = starts(after);
    List<Matches> rest = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      rest.add(parts.get(i).from(starts[i]));
    }
    order.addFirst(rest, limit, false, hits);
    return hits;
  }

  /**
   * The page with the matches in headlines before the others.
   *
   * @param needsTiers whether each hit must say its tier, even if it is the only one
   */
  public List<Hit> headlineFirst(@Nullable SearchAfter after, boolean needsTiers) {
    if (!needsTiers && after == null && limit > 1 && hasOneMatchAtMost()) {
      // Its tier would matter only to its order, or to the place after a full page.
      return inOneTier(null);
    }
    boolean resumesLower = after != null && after.lowerTier();
    @Nullable Matches[] upper = new Matches[parts.size()];
    if (!resumesLower) {
      addUpperTier(starts(after), upper);
    }
    if (hits.size() < limit) {
      addLowerTier(starts(resumesLower ? after : null), upper);
    }
    return hits;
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
    order.addFirst(tier, limit, false, hits);
  }

  private void addLowerTier(int[] starts, @Nullable Matches[] upper) {
    List<Matches> tier = new ArrayList<>(parts.size());
    for (int i = 0; i < parts.size(); i++) {
      tier.add(parts.get(i).outsideHeadline(starts[i], upper[i], batch));
    }
    order.addFirst(tier, limit - hits.size(), true, hits);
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
