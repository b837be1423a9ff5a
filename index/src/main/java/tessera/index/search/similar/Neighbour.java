package tessera.index.search.similar;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Ranked;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Similar;

/**
 * An entry that may be among the nearest.
 *
 * @param estimate by its sign code, or else its cosine
 * @param group its least {@code distinct} value, if it has one
 */
public record Neighbour(long estimate, int cosine, Ranked listing, @Nullable BytesRef group) {
  private static final Comparator<Neighbour> BY_ESTIMATE =
      (a, b) -> a.estimate != b.estimate ? Long.compare(b.estimate, a.estimate) : byRankOrder(a, b);
  private static final Comparator<Neighbour> BY_COSINE =
      (a, b) -> a.cosine != b.cosine ? Integer.compare(b.cosine, a.cosine) : byRankOrder(a, b);

  /**
   * The nearest listings, and the nearest one of each of as many groups, given the best entries of
   * each index of a catalogue.
   */
  public static List<Ranked> nearest(List<Neighbour> all, SearchRequest request) {
    Similar similar = request.query.similar().orElseThrow();
    boolean goesByGroups = request.distinct.isPresent();
    List<Neighbour> best = new ArrayList<>(all);
    if (best.size() > similar.rescored()) {
      best.sort(BY_ESTIMATE);
      best = first(best, similar.rescored(), goesByGroups ? similar.rescoredGroups() : 0);
    }
    best.sort(BY_COSINE);
    List<Neighbour> near = new ArrayList<>(best.size());
    for (Neighbour each : best) {
      // Both of a listing's entries may be there.
      if (each.cosine >= similar.least
          && (near.isEmpty() || !each.listing.equals(near.getLast().listing))) {
        near.add(each);
      }
    }
    return first(near, similar.limit, goesByGroups ? similar.limit : 0).stream()
        .map(Neighbour::listing)
        .toList();
  }

  /** The first so many, and the first of each of so many groups. */
  private static List<Neighbour> first(List<Neighbour> sorted, int count, int groupCount) {
    List<Neighbour> first = new ArrayList<>();
    Set<Object> groups = new HashSet<>();
    for (Neighbour each : sorted) {
      boolean leads =
          groups.size() < groupCount && groups.add(each.group != null ? each.group : each.listing);
      if (leads || first.size() < count) {
        first.add(each);
      }
    }
    return first;
  }

  private static int byRankOrder(Neighbour a, Neighbour b) {
    if (a.listing.equals(b.listing)) {
      return 0;
    }
    int byRank = Long.compare(b.listing.rank(), a.listing.rank());
    return byRank != 0 ? byRank : a.listing.id().compareTo(b.listing.id());
  }
}
