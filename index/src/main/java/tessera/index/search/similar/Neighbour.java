package tessera.index.search.similar;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.Similar;

/**
 * An entry that may be among the nearest.
 *
 * @param estimate by its sign code, or else its cosine
 */
public record Neighbour(long estimate, int cosine, Ranked listing) {
  private static final Comparator<Neighbour> BY_ESTIMATE =
      (a, b) -> a.estimate != b.estimate ? Long.compare(b.estimate, a.estimate) : byRankOrder(a, b);
  private static final Comparator<Neighbour> BY_COSINE =
      (a, b) -> a.cosine != b.cosine ? Integer.compare(b.cosine, a.cosine) : byRankOrder(a, b);

  /** The nearest, given the best entries of each index of a catalogue. */
  public static List<Ranked> nearest(List<Neighbour> all, Similar similar) {
    List<Neighbour> best = new ArrayList<>(all);
    if (best.size() > similar.rescored()) {
      best.sort(BY_ESTIMATE);
      best.subList(similar.rescored(), best.size()).clear();
    }
    best.sort(BY_COSINE);
    List<Ranked> nearest = new ArrayList<>();
    for (int i = 0; i < best.size() && nearest.size() < similar.limit; i++) {
      Neighbour each = best.get(i);
      // Both of a listing's entries may be there.
      if (each.cosine >= similar.least
          && (i == 0 || !each.listing.equals(best.get(i - 1).listing))) {
        nearest.add(each.listing);
      }
    }
    return nearest;
  }

  private static int byRankOrder(Neighbour a, Neighbour b) {
    if (a.listing.equals(b.listing)) {
      return 0;
    }
    int byRank = Long.compare(b.listing.rank(), a.listing.rank());
    return byRank != 0 ? byRank : a.listing.id().compareTo(b.listing.id());
  }
}
