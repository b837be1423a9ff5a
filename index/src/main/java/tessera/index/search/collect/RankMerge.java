package tessera.index.search.collect;

import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Plan;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * The matches of several segments as one sequence in rank order, for an export.
 *
 * <p>A segment waits in the queue under its next match or, if it has none in hand, under the first
 * doc that it has not examined. It is read only when it comes to the front, so no segment is
 * searched much beyond the rank of the last match taken.
 */
public final class RankMerge {
  /** One segment's sequence; see {@link tessera.index.search.plan.Clause#read}. */
  @FunctionalInterface
  public interface Source {
    int read(int from, int to, int want, DocBatch batch);
  }

  /** One segment's place in the merge. */
  public static final class Lane {
    private static final int MAX_RANKED = 64;

    private final LiveSegment live;
    private final Segment segment;
    private final Source source;
    private final int end;
    private int[] inHand = {};
    private int inHandCount;
    private int taken;
    private int unexamined;
    private int want = DocBatch.FIRST_WANT;
    private long headRank;

    /** The ranks of the matches in hand from {@link #firstRanked} on, read ahead together. */
    private long[] ranks = {};

    private int firstRanked;
    private int rankedCount;

    /** Covers the part of the plan's range that comes after a place, if one is given. */
    public Lane(Plan plan, Source source, @Nullable SearchAfter after) {
      live = plan.live();
      segment = plan.segment();
      this.source = source;
      unexamined = Math.max(plan.start(), after == null ? 0 : after.firstAfter(segment));
      end = plan.end();
    }

    /** Every match before this doc has been taken, and no other. */
    private int head() {
      return hasMatch() ? inHand[taken] : unexamined;
    }

    private boolean hasMatch() {
      return taken < inHandCount;
    }

    private boolean isDone() {
      return head() >= end;
    }

    private void refill(DocBatch batch) {
      unexamined = source.read(unexamined, end, want, batch);
      want = DocBatch.nextWant(want);
      inHand = ArrayUtil.growNoCopy(inHand, batch.count);
      System.arraycopy(batch.docs, 0, inHand, 0, batch.count);
      inHandCount = batch.count;
      taken = 0;
      firstRanked = 0;
      rankedCount = 0;
    }

    private void updateHeadRank(DocBatch batch) {
      if (!hasMatch()) {
        headRank = segment.rank(unexamined);
        return;
      }
      if (taken >= firstRanked + rankedCount) {
        firstRanked = taken;
        rankedCount = Math.min(inHandCount - taken, Math.min(MAX_RANKED, 2 * ranks.length + 4));
        ranks = rankedCount > ranks.length ? new long[rankedCount] : ranks;
        System.arraycopy(inHand, taken, batch.docs, 0, rankedCount);
        segment.ranks(batch.docs, rankedCount, ranks);
      }
      headRank = ranks[taken - firstRanked];
    }
  }

  private final PriorityQueue<Lane> queue;
  private final DocBatch batch;

  public RankMerge(List<Lane> lanes, DocBatch batch) {
    this.batch = batch;
    queue =
        new PriorityQueue<>(lanes.size()) {
          @Override
          protected boolean lessThan(Lane a, Lane b) {
            return a.headRank == b.headRank
                ? Segment.compareRankOrder(a.segment, a.head(), b.segment, b.head()) < 0
                : a.headRank > b.headRank;
          }
        };
    for (Lane lane : lanes) {
      if (!lane.isDone()) {
        lane.updateHeadRank(batch);
        queue.add(lane);
      }
    }
  }

  public boolean isDone() {
    return queue.size() == 0;
  }

  /** Takes the next match, or reads one batch and returns null. The merge must not be done. */
  public @Nullable Hit step() {
    Lane lane = queue.top();
    Hit hit = null;
    if (lane.hasMatch()) {
      hit = new Hit(0, false, lane.live, lane.inHand[lane.taken++]);
    } else {
      lane.refill(batch);
    }
    if (lane.isDone()) {
      queue.pop();
    } else if (queue.size() > 1) {
      lane.updateHeadRank(batch);
      queue.updateTop();
    }
    return hit;
  }
}
