package tessera.index.write;

import java.lang.foreign.Arena;
import java.util.List;
import org.apache.lucene.util.PriorityQueue;
import tessera.index.io.OffHeapInts;
import tessera.index.io.OffHeapLongs;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/** The rank order of a merge's live listings: where each goes, and where each came from. */
final class MergeOrder implements SegmentMerger.Moves {
  /** For each input, each listing's doc in the output plus one, or 0 if it is deleted. */
  private final OffHeapInts[] destinations;

  /** For each doc of the output, its input in the high half and its doc there. */
  private final OffHeapLongs origins;

  private int size;

  MergeOrder(List<LiveSegment> inputs, long liveCount, Arena scratch) {
    destinations = new OffHeapInts[inputs.size()];
    origins = OffHeapLongs.allocate(liveCount, scratch);
    PriorityQueue<Head> heads =
        new PriorityQueue<>(inputs.size()) {
          @Override
          protected boolean lessThan(Head a, Head b) {
            return a.isBefore(b);
          }
        };
    for (int input = 0; input < inputs.size(); input++) {
      destinations[input] = OffHeapInts.allocate(inputs.get(input).segment().size(), scratch);
      Head head = new Head(input, inputs.get(input));
      if (head.advance()) {
        heads.add(head);
      }
    }
    while (heads.size() > 0) {
      Head head = heads.top();
      origins.set(size, ((long) head.input << Integer.SIZE) | head.doc);
      destinations[head.input].set(head.doc, ++size);
      if (head.advance()) {
        heads.updateTop();
      } else {
        heads.pop();
      }
    }
    if (size != liveCount) {
      throw new IllegalStateException("an input's deletes changed during the merge");
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int moved(int input, int doc) {
    return destinations[input].get(doc) - 1;
  }

  @Override
  public int inputOf(int doc) {
    return (int) (origins.get(doc) >>> Integer.SIZE);
  }

  @Override
  public int docInInput(int doc) {
    return (int) origins.get(doc);
  }

  /** An input's first live listing that has not been placed. */
  private static final class Head {
    private final int input;
    private final LiveSegment live;
    private int doc = -1;
    private long rank;

    Head(int input, LiveSegment live) {
      this.input = input;
      this.live = live;
    }

    boolean advance() {
      while (++doc < live.segment().size()) {
        if (live.isLive(doc)) {
          rank = live.segment().rank(doc);
          return true;
        }
      }
      return false;
    }

    boolean isBefore(Head other) {
      return rank != other.rank
          ? rank > other.rank
          : Segment.compareRankOrder(live.segment(), doc, other.live.segment(), other.doc) < 0;
    }
  }
}
