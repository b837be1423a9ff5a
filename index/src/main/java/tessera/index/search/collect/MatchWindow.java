package tessera.index.search.collect;

import java.util.List;
import tessera.index.search.plan.KnownDocs;
import tessera.index.segment.Segment;

/**
 * The known matches of some parts that lie around the last of the first so many. In each part,
 * those before the window are surely among the first, and those after it surely are not.
 */
final class MatchWindow {
  /** Putting so many in order costs about as much as trying one more pivot. */
  private static final int FEW = 16;

  /** A pivot holds more than this only where segments differ much in rank, or for a deep cut. */
  private static final int MANY = 96;

  private static final int INTERPOLATIONS = 4;

  private final List<? extends KnownDocs> parts;
  private final int wanted;

  /** A page puts what is before the window in order too, so only the window's end matters. */
  private final boolean forPage;

  // For each part, as indexes into its known matches; and their sums.
  private int[] starts;
  private int[] ends;
  private int[] probes;
  private int startSum;
  private int endSum;

  /** The first so many are known, and lie before the pivot, as do so many of each part's. */
  MatchWindow(
      RankOrder order,
      List<? extends KnownDocs> parts,
      int wanted,
      int pivot,
      int[] counts,
      boolean forPage) {
    this.parts = parts;
    this.wanted = wanted;
    this.forPage = forPage;
    starts = new int[parts.size()];
    ends = counts;
    probes = new int[parts.size()];
    for (int count : counts) {
      endSum += count;
    }
    if (width() > FEW) {
      narrowByPivots(order.pivots(), Math.min(pivot, order.pivots().top()));
    }
    while (width() > MANY) {
      narrowByMatch();
    }
  }

  /** How many of the first matches each part has. */
  int[] cut() {
    if (endSum <= wanted) {
      return ends;
    }
    RankedDocs sorted = RankedDocs.of(parts, starts, ends, wanted - startSum, false);
    for (int i = 0; i < wanted - startSum; i++) {
      starts[sorted.part(i)]++;
    }
    return starts;
  }

  void addTo(Window window, long key, boolean lowerTier) {
    if (window.isOrdered) {
      RankedDocs sorted = RankedDocs.of(parts, new int[ends.length], ends, wanted, true);
      for (int i = 0; i < Math.min(wanted, endSum); i++) {
        window.add(window.slotOf(parts.get(sorted.part(i)).live()), sorted.doc(i), key, lowerTier);
      }
      return;
    }
    int[] taken = cut();
    for (int i = 0; i < taken.length; i++) {
      KnownDocs part = parts.get(i);
      int slot = taken[i] == 0 ? 0 : window.slotOf(part.live());
      for (int index = 0; index < taken[i]; index++) {
        window.add(slot, part.known(index), key, lowerTier);
      }
    }
  }

  private int width() {
    return endSum <= wanted ? 0 : endSum - (forPage ? wanted : startSum);
  }

  private void narrowByPivots(RankPivots pivots, int reached) {
    int[][] bounds = new int[parts.size()][];
    for (int i = 0; i < bounds.length; i++) {
      if (ends[i] > 0) {
        bounds[i] = pivots.boundsOf(parts.get(i).live().segment());
      }
    }
    int low = 0;
    int high = reached;
    for (int step = 0; width() > FEW && high - low > 1; step++) {
      int pivot = step < INTERPOLATIONS ? interpolate(pivots, low, high) : (low + high) >>> 1;
      for (int i = 0; i < probes.length; i++) {
        KnownDocs part = parts.get(i);
        probes[i] =
            starts[i] == ends[i]
                ? starts[i]
                : part.knownBefore(
                    pivots.bound(part.live().segment(), bounds[i], pivot), starts[i], ends[i]);
      }
      if (split()) {
        high = pivot;
      } else {
        low = pivot;
      }
    }
  }

  /** Aims a little to the side of the last wanted match on which the window is wider. */
  private int interpolate(RankPivots pivots, int low, int high) {
    boolean trimsEnd = forPage || endSum - wanted > wanted - startSum;
    double aim = wanted + (trimsEnd ? FEW : -FEW) / 2.5;
    double span = pivots.share(high) - pivots.share(low);
    double share = pivots.share(low) + span * (aim - startSum) / (endSum - startSum);
    return Math.clamp(pivots.pivotAt(Math.max(0, share)), low + 1, high - 1);
  }

  /** Splits the window just after the middle match of its widest part. */
  private void narrowByMatch() {
    int widest = 0;
    for (int i = 1; i < ends.length; i++) {
      widest = ends[i] - starts[i] > ends[widest] - starts[widest] ? i : widest;
    }
    int middle = (starts[widest] + ends[widest] - 1) >>> 1;
    Segment segment = parts.get(widest).live().segment();
    int doc = parts.get(widest).known(middle);
    int sum = 0;
    for (int i = 0; i < probes.length; i++) {
      probes[i] = i == widest ? middle : countBefore(i, segment, doc);
      sum += probes[i];
    }
    // The match itself goes to the side that leaves the window, so every split makes progress.
    probes[widest] += sum < wanted ? 1 : 0;
    split();
  }

  private int countBefore(int index, Segment other, int otherDoc) {
    KnownDocs part = parts.get(index);
    int low = starts[index];
    int high = ends[index];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Segment.compareRankOrder(part.live().segment(), part.known(middle), other, otherDoc)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Makes the probes the window's end, and returns true, or else its start. */
  private boolean split() {
    int sum = 0;
    for (int probe : probes) {
      sum += probe;
    }
    int[] taken = probes;
    if (sum >= wanted) {
      probes = ends;
      ends = taken;
      endSum = sum;
    } else {
      probes = starts;
      starts = taken;
      startSum = sum;
    }
    return sum >= wanted;
  }
}
