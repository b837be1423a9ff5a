package tessera.index.search.collect;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * Places in rank order that all the segments of a snapshot share. It belongs to one search.
 *
 * <p>A <i>pivot</i> is a listing of the largest segment, and each is about 2% deeper in it than the
 * one before. So pivots are evenly spread however many listings tie in rank, and whatever their ids
 * look like. Where a pivot falls in another segment is found on first use, and kept with that
 * segment. Pivot 0 is before every listing, and the {@link #top} is after them all.
 */
final class RankPivots {
  private static final int STEP_BITS = 5;
  private static final int PIVOTS_PER_DOUBLING = 1 << STEP_BITS;

  private static final SegmentCache.Key<Holder> HOLDER = new SegmentCache.Key<>();

  /** Where one set of pivots falls in a segment, plus one; 0 if not yet known. Threads race. */
  private record Bounds(long source, int[] docs) {}

  /** Old snapshots go on using the pivots before. */
  private static final class Holder {
    volatile @Nullable Bounds newer;
    volatile @Nullable Bounds older;
  }

  private final Segment source;
  private final int top;

  /** There is at least one segment, and the largest comes first. */
  RankPivots(List<LiveSegment> segments) {
    source = largestLasting(segments);
    top = pivotAtDepth(source.size());
  }

  int top() {
    return top;
  }

  /** About what share of all listings lie before a pivot. */
  double share(int pivot) {
    return pivot >= top ? 1 : (double) depth(pivot) / source.size();
  }

  /** The first pivot with at least this share. */
  int pivotAt(double share) {
    return share >= 1 ? top : pivotAtDepth((int) Math.ceil(share * source.size()));
  }

  /** What {@link #bound} takes for a segment. */
  int[] boundsOf(Segment segment) {
    Holder holder = segment.cache().get(HOLDER, Holder::new);
    Bounds newer = holder.newer;
    if (newer != null && newer.source == source.serial()) {
      return newer.docs;
    }
    Bounds older = holder.older;
    if (older != null && older.source == source.serial()) {
      return older.docs;
    }
    Bounds made = new Bounds(source.serial(), new int[top]);
    holder.older = newer;
    holder.newer = made;
    return made.docs;
  }

  /** How many docs of a segment lie before a pivot. */
  int bound(Segment segment, int[] bounds, int pivot) {
    if (pivot >= top) {
      return segment.size();
    }
    int known = bounds[pivot];
    return known > 0 ? known - 1 : locate(segment, bounds, pivot);
  }

  /**
   * The last pivot that is not after a place, which is given as the first doc after it in the
   * source.
   */
  int pivotBefore(int firstDocInSource) {
    int pivot = pivotAtDepth(firstDocInSource);
    return Math.min(top - 1, depth(pivot) > firstDocInSource ? pivot - 1 : pivot);
  }

  Segment source() {
    return source;
  }

  private int locate(Segment segment, int[] bounds, int pivot) {
    int bound = 0;
    if (pivot > 0) {
      BytesRefBuilder id = new BytesRefBuilder();
      source.id(depth(pivot) - 1, id);
      int guess = (int) (share(pivot) * segment.size());
      bound = firstAfter(segment, source.rank(depth(pivot) - 1), id.get(), guess);
    }
    bounds[pivot] = bound + 1;
    return bound;
  }

  /** Looks near a guess first, which spares a segment that is not loaded many blocks. */
  private static int firstAfter(Segment segment, long rank, BytesRef id, int guess) {
    for (long reach = 8 + 4 * (long) Math.sqrt(guess); ; reach *= 8) {
      int least = (int) Math.max(0, guess - reach);
      int most = (int) Math.min(segment.size(), guess + reach);
      int found = segment.firstAfter(rank, id, least, most);
      if ((found > least || least == 0) && (found < most || most == segment.size())) {
        return found;
      }
    }
  }

  /** A pivot is a floating-point number, whose value is how many docs of the source precede it. */
  private static int depth(int pivot) {
    int doublings = Math.max(0, (pivot >>> STEP_BITS) - 1);
    return (pivot - (doublings << STEP_BITS)) << doublings;
  }

  private static int pivotAtDepth(int depth) {
    if (depth < 2 * PIVOTS_PER_DOUBLING) {
      return depth;
    }
    int doublings = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(depth) - STEP_BITS;
    return (doublings << STEP_BITS) + Math.ceilDiv(depth, 1 << doublings);
  }

  /** What is found through a reader that does not last cannot be kept. */
  private static Segment largestLasting(List<LiveSegment> segments) {
    for (LiveSegment live : segments) {
      if (live.segment().bytes().isLasting()) {
        return live.segment();
      }
    }
    return segments.getFirst().segment();
  }
}
