package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.KnownDocs;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;

/**
 * Finds the first matches of a search in rank order. They come in disjoint parts, each within one
 * segment. It belongs to one search.
 *
 * <p>All parts are read down to one pivot of a {@link RankPivots}, and then to a deeper one, until
 * enough matches lie before it. So no segment is searched much beyond the rank of the last match
 * that is needed, and only the few around that one are compared with each other.
 */
public final class RankOrder {
  /** Reading a part with so few candidates costs less than coming back to it. */
  private static final int SMALL_PART = 48;

  // A first round reads no more candidates than this, or than so many for each wanted match.
  private static final int MAX_FIRST_CANDIDATES = 600;
  private static final int MAX_FIRST_RATIO = 8;

  /** Fewer matches are a worse guide to the rest than their plans are. */
  private static final int MIN_SAMPLE = 10;

  /** A round goes at most this much deeper than the last, since few matches are a poor guide. */
  private static final double MAX_GROWTH = 24;

  /** From this share on, a round reads all there is. */
  private static final double NEARLY_ALL = 0.7;

  /** Stands for the last pivot, whichever that is. */
  static final int TOP = Integer.MAX_VALUE;

  private final IndexView view;
  private final DocBatch batch;
  private @Nullable RankPivots pivots;

  // The last survey's, which is where the facets' cut will be.
  private int surveyed = -1;
  private int surveyedPivot;

  public RankOrder(IndexView view, DocBatch batch) {
    this.view = view;
    this.batch = batch;
  }

  /**
   * Finds more than so many matches, or all if there are no more. A count can use any, so it may as
   * well use those that the page and the facets will need.
   */
  public void survey(List<Matches> parts, long count) {
    surveyed = (int) Math.min(count, Matches.MAX_SWEPT - 1);
    surveyedPivot = reach(parts, surveyed + 1, -1, true, new int[parts.size()]);
  }

  /**
   * Whether a count with no facets gains by a {@link #survey}. It does not if the largest part can
   * settle it, and the others would first have to look for their lists.
   */
  public boolean countNeedsSurvey(List<Matches> parts, long count) {
    if (parts.isEmpty() || Matches.countWithoutListing(parts, count)) {
      return false;
    }
    return !parts.getLast().plan.hasListsToFind() || parts.getFirst().count(count, batch) <= count;
  }

  /** For each part, the doc before which its share of the first so many matches lies. */
  public int[] ends(List<Matches> parts, long count) {
    int[] ends = new int[parts.size()];
    List<Matches> rest = parts;
    for (long left = count; ; left -= Matches.MAX_SWEPT) {
      int wanted = (int) Math.min(left, Matches.MAX_SWEPT);
      int[] taken = window(rest, wanted, false).cut();
      boolean exhausted = true;
      for (int i = 0; i < ends.length; i++) {
        Matches part = rest.get(i);
        ends[i] = taken[i] < part.knownCount() ? part.known(taken[i]) : part.frontier();
        exhausted &= ends[i] >= part.plan.end();
      }
      if (left == wanted || exhausted) {
        return ends;
      }
      rest = new ArrayList<>(ends.length);
      for (int i = 0; i < ends.length; i++) {
        rest.add(parts.get(i).from(ends[i]));
      }
    }
  }

  /** Adds as many of the first matches as a window lacks. */
  void addFirst(List<Matches> parts, long key, boolean lowerTier, Window into) {
    window(parts, into.lacking(), into.isOrdered).addTo(into, key, lowerTier);
  }

  /** The same, of docs that are all known, and are enough. */
  void addKnown(List<? extends KnownDocs> parts, long key, boolean lowerTier, Window into) {
    int[] counts = new int[parts.size()];
    int pivot = pivotAfter(parts, into.lacking(), counts);
    new MatchWindow(this, parts, into.lacking(), pivot, counts, into.isOrdered)
        .addTo(into, key, lowerTier);
  }

  /**
   * An early pivot before which so many of some docs lie. There are enough.
   *
   * @param counts is given how many of each part's do
   */
  int pivotAfter(List<? extends KnownDocs> parts, int wanted, int[] counts) {
    KnownDocs widest = parts.getFirst();
    long all = 0;
    for (KnownDocs part : parts) {
      widest = part.knownCount() > widest.knownCount() ? part : widest;
      all += part.knownCount();
    }
    int doc = widest.known((int) ((wanted - 1L) * widest.knownCount() / all));
    int pivot = pivots().pivotAt((doc + 1.0) / widest.live().segment().size());
    for (int stride = 2; ; pivot = Math.min(pivots().top(), pivot + stride), stride *= 2) {
      long found = 0;
      for (int i = 0; i < counts.length; i++) {
        KnownDocs part = parts.get(i);
        counts[i] = part.knownBefore(bound(part.live().segment(), pivot), 0, part.knownCount());
        found += counts[i];
      }
      if (found >= wanted) {
        return pivot;
      }
    }
  }

  /** As {@link #bound(Segment, int)}, for so many pivots later. */
  int bound(Segment segment, int pivot, int further) {
    return bound(segment, Math.min(pivots().top(), pivot + further));
  }

  /** For each part, its first doc after a place. */
  int[] startsAfter(List<Matches> parts, SearchAfter place) {
    int[] starts = new int[parts.size()];
    if (!parts.isEmpty()) {
      RankPivots rankPivots = pivots();
      int pivot = rankPivots.pivotBefore(place.firstAfter(rankPivots.source()));
      for (int i = 0; i < starts.length; i++) {
        Segment segment = parts.get(i).segment();
        int[] bounds = rankPivots.boundsOf(segment);
        starts[i] =
            place.firstAfter(
                segment,
                rankPivots.bound(segment, bounds, pivot),
                rankPivots.bound(segment, bounds, pivot + 1));
      }
    }
    return starts;
  }

  RankPivots pivots() {
    if (pivots == null) {
      pivots = new RankPivots(view.segments());
    }
    return pivots;
  }

  private MatchWindow window(List<Matches> parts, int wanted, boolean forPage) {
    int[] counts = new int[parts.size()];
    int pivot = reach(parts, wanted, wanted == surveyed ? surveyedPivot : -1, false, counts);
    return new MatchWindow(this, parts, wanted, pivot, counts, forPage);
  }

  /**
   * Reads on until the first so many matches are among the known ones, and returns a pivot before
   * which they lie.
   *
   * @param firstPivot how deep to read at first, or -1 to guess
   * @param anyWillDo whether to stop once so many are known, wherever they lie
   * @param counts is given each part's known matches before that pivot
   */
  private int reach(
      List<Matches> parts, int wanted, int firstPivot, boolean anyWillDo, int[] counts) {
    int pivot = TOP;
    double start = 0;
    if (!areComplete(parts)) {
      start = startShare(parts);
      pivot = firstPivot >= 0 ? firstPivot : pivotAt(start + firstShare(parts, wanted));
    }
    while (true) {
      long found = readTo(pivot, parts, wanted, anyWillDo, counts);
      if (found >= wanted || pivot == TOP) {
        return pivot;
      }
      double covered = Math.max(0, pivots().share(pivot) - start);
      pivot = Math.max(pivotAt(start + covered * growth(found, wanted)), pivot + 1);
      pivot = pivot >= pivots().top() ? TOP : pivot;
    }
  }

  /** One round. Returns the sum of the counts. */
  private long readTo(int pivot, List<Matches> parts, int wanted, boolean anyWillDo, int[] counts) {
    int[] bounds = new int[counts.length];
    int[] ends = new int[counts.length];
    boolean isKnown = true;
    for (int i = 0; i < ends.length; i++) {
      Matches part = parts.get(i);
      boolean isSmall =
          part.isComplete()
              || (part.plan.lead().size() <= SMALL_PART && !part.plan.hasListsToFind());
      boolean needsBound = !isSmall || !(anyWillDo || part.isKnownEmpty());
      bounds[i] = needsBound ? bound(part.segment(), pivot) : 0;
      ends[i] = isSmall ? part.plan.end() : Math.min(part.plan.end(), bounds[i]);
      isKnown &= part.frontier() >= ends[i];
    }
    if (!isKnown) {
      // A few more than are wanted are no waste, since the next pass would come back for them.
      batch.sweep().advance(parts, ends, wanted, anyWillDo ? 2 * wanted : Integer.MAX_VALUE);
    }
    long found = 0;
    for (int i = 0; i < ends.length; i++) {
      int known = Math.min(wanted, parts.get(i).knownCount());
      counts[i] = anyWillDo ? known : parts.get(i).knownBefore(bounds[i], 0, known);
      found += counts[i];
    }
    return found;
  }

  /** How many docs of a segment lie before a pivot. */
  int bound(Segment segment, int pivot) {
    return pivot == TOP
        ? segment.size()
        : pivots().bound(segment, pivots().boundsOf(segment), pivot);
  }

  private int pivotAt(double share) {
    int pivot = share >= NEARLY_ALL ? TOP : pivots().pivotAt(share);
    return pivot != TOP && pivot >= pivots().top() ? TOP : pivot;
  }

  /** At the rate seen so far, with about two standard deviations to spare. */
  private static double growth(long found, int wanted) {
    double rate = Math.max(0.1, (double) found);
    double doubt = Math.sqrt((double) (wanted - found) * wanted / rate);
    return Math.min(MAX_GROWTH, (wanted + 2 * doubt) / rate);
  }

  /** The share of all listings in which to expect so many matches. */
  private double firstShare(List<Matches> parts, int wanted) {
    // Words that are typed together meet far more often than their plans expect.
    Segment first = parts.getFirst().segment();
    int seen = 0;
    double rate = 0;
    for (int i = 0; i < parts.size(); i++) {
      Matches part = parts.get(i);
      if (part.knownCount() > 0 && part.segment().equals(first)) {
        seen += part.knownCount();
        rate += (double) part.knownCount() / (part.frontier() - part.plan.start());
      }
    }
    if (seen < MIN_SAMPLE) {
      return plannedShare(parts, wanted);
    }
    long docs = 0;
    for (int i = 0; i < view.segments().size(); i++) {
      docs += view.segments().get(i).segment().size();
    }
    return (wanted + 2 * Math.sqrt(wanted)) * (1 + 1 / Math.sqrt(seen)) / (rate * (double) docs);
  }

  /** The same, by the plans alone. */
  private static double plannedShare(List<Matches> parts, int wanted) {
    double candidates = 1;
    double matches = 0;
    for (int i = 0; i < parts.size(); i++) {
      int size = parts.get(i).plan.lead().size();
      candidates += size;
      matches += size * parts.get(i).plan.likelyShare();
    }
    double most = Math.max(MAX_FIRST_CANDIDATES, (double) MAX_FIRST_RATIO * wanted);
    return Math.min(most / candidates, (wanted + 2 * Math.sqrt(wanted)) / (matches + 1));
  }

  /** The share of all listings that lie before the parts' starts. */
  private static double startShare(List<Matches> parts) {
    long before = 0;
    long all = 1;
    for (int i = 0; i < parts.size(); i++) {
      before += parts.get(i).plan.start();
      all += parts.get(i).segment().size();
    }
    return (double) before / (double) all;
  }

  private static boolean areComplete(List<Matches> parts) {
    for (int i = 0; i < parts.size(); i++) {
      if (!parts.get(i).isComplete()) {
        return false;
      }
    }
    return true;
  }
}
