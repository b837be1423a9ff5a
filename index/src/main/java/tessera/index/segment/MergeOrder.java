package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.List;
import org.apache.lucene.util.PriorityQueue;

/** The rank order of a merge's live listings: where each goes, and where each came from. */
final class MergeOrder implements SegmentMerger.Moves {
  /** For each input, each listing's position in the output plus one, or 0 if it is deleted. */
  private final Ints[] destinations;

  /** For each position of the output, its input in the high half and its position there. */
  private final Longs origins;

  private int size;

  MergeOrder(List<LiveSegment> inputs, long liveCount, Arena scratch) {
    destinations = new Ints[inputs.size()];
    origins = Longs.allocate(liveCount, scratch);
    PriorityQueue<Head> heads =
        new PriorityQueue<>(inputs.size()) {
          @Override
          protected boolean lessThan(Head a, Head b) {
            return a.isBefore(b);
          }
        };
    for (int input = 0; input < inputs.size(); input++) {
      destinations[input] = Ints.allocate(inputs.get(input).segment().size(), scratch);
      Head head = new Head(input, inputs.get(input));
      if (head.advance()) {
        heads.add(head);
      }
    }
    while (heads.size() > 0) {
      Head head = heads.top();
      origins.set(size, ((long) head.input << Integer.SIZE) | head.position);
      destinations[head.input].set(head.position, ++size);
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
  public int moved(int input, int position) {
    return destinations[input].get(position) - 1;
  }

  int inputOf(int position) {
    return (int) (origins.get(position) >>> Integer.SIZE);
  }

  int positionInInput(int position) {
    return (int) origins.get(position);
  }

  /** An input's first live listing that has not been placed. */
  private static final class Head {
    private final int input;
    private final LiveSegment live;
    private int position = -1;
    private long rank;

    Head(int input, LiveSegment live) {
      this.input = input;
      this.live = live;
    }

    boolean advance() {
      while (++position < live.segment().size()) {
        if (live.isLive(position)) {
          rank = live.segment().rank(position);
          return true;
        }
      }
      return false;
    }

    boolean isBefore(Head other) {
      return rank != other.rank
          ? rank > other.rank
          : Segment.compareRankOrder(live.segment(), position, other.live.segment(), other.position)
              < 0;
    }
  }
}
