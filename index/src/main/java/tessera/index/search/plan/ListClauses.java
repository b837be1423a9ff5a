package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import tessera.index.postings.Postings;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;

/**
 * How one segment's required lists are best intersected.
 *
 * @param clauses that stand for all the lists between them
 * @param hasMasks whether they stand for the masks as well
 * @param likelyShare a guess at how many docs of the smallest clause are in all the others
 */
record ListClauses(List<Clause> clauses, boolean hasMasks, double likelyShare) {
  /** Words that are typed together occur together more often than chance would have it. */
  private static final double AFFINITY = 1.5;

  /** A shorter list is intersected in little more time than a look into the cache takes. */
  private static final int MIN_CACHED_LEAD = 1024;

  /**
   * The fewer lists an entry of the cache stands for, the more searches share it. So it has just
   * enough of the rarest ones to leave this share of the docs.
   */
  private static final double CACHED_SHARE = 1.0 / 1024;

  /** Bitmaps that have more than this share in common are quicker to read than a list of it. */
  private static final double DENSE_SHARE = 1.0 / 128;

  static ListClauses of(IndexView view, RequiredLists required, List<Mask> masks) {
    Segment segment = required.live().segment();
    List<Postings> lists = required.lists();
    RequiredLists.Pair pair = required.pair();
    if (pair != null) {
      List<Postings> others = new ArrayList<>(lists.size() - 2);
      for (int i = 0; i < lists.size(); i++) {
        if (!pair.has(lists.get(i))) {
          others.add(lists.get(i));
        }
      }
      return ledBy(new Clause.Chosen(pair.docs), 1, others, segment);
    }
    int cached = cachedCount(lists, segment);
    if (cached > 0) {
      List<Postings> rarest = lists.subList(0, cached);
      Intersection lead = new Intersection(MatchCache.ofQueries(view), segment, rarest, List.of());
      double share = lead.isComplete() ? 1 : share(rarest, 1, segment);
      return ledBy(lead, share, lists.subList(cached, lists.size()), segment);
    }
    // Density goes by size, so if the rarest list is a bitmap then they all are.
    if (lists.isEmpty() || lists.getFirst().isDense()) {
      Clause all = new Bitmaps(lists, List.of(), masks, segment.size());
      return new ListClauses(List.of(all), true, share(lists, 1, segment));
    }
    return ledBy(new Clause.Listed(lists.getFirst()), 1, lists.subList(1, lists.size()), segment);
  }

  private static ListClauses ledBy(
      Clause lead, double share, List<Postings> others, Segment segment) {
    List<Clause> clauses = new ArrayList<>(others.size() + 1);
    clauses.add(lead);
    for (int i = 0; i < others.size(); i++) {
      clauses.add(new Clause.Listed(others.get(i)));
    }
    return new ListClauses(clauses, false, share * share(others, 0, segment));
  }

  /** How many of the rarest lists are to be intersected through the cache: none, or two or more. */
  private static int cachedCount(List<Postings> lists, Segment segment) {
    if (lists.size() < 2
        || lists.getFirst().size() < MIN_CACHED_LEAD
        || !MatchCache.serves(segment)) {
      return 0;
    }
    double share = 1;
    int count = 0;
    for (; count < lists.size() && (count < 2 || share > CACHED_SHARE); count++) {
      if (lists.get(count).addressIn(segment.bytes()) == Postings.NO_ADDRESS) {
        return 0;
      }
      share *= (double) lists.get(count).size() / segment.size();
    }
    return lists.getFirst().isDense() && share > DENSE_SHARE ? 0 : count;
  }

  /** A guess at how many docs are in all the lists from an index on. */
  private static double share(List<Postings> lists, int from, Segment segment) {
    double share = 1;
    for (int i = from; i < lists.size(); i++) {
      share *= Math.min(1, AFFINITY * lists.get(i).size() / segment.size());
    }
    return share;
  }
}
