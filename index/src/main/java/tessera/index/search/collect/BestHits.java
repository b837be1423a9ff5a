package tessera.index.search.collect;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.PriorityQueue;

/** The first so many of the hits offered. */
public final class BestHits {
  private final int limit;
  private final PriorityQueue<Hit> worstOnTop;

  /** The limit is at least 1. */
  public BestHits(int limit) {
    this.limit = limit;
    worstOnTop =
        new PriorityQueue<>(limit) {
          @Override
          protected boolean lessThan(Hit a, Hit b) {
            return a.compareTo(b) > 0;
          }
        };
  }

  public void offer(Hit hit) {
    worstOnTop.insertWithOverflow(hit);
  }

  /** Whether nothing at or after this mark can be among them. */
  public boolean isClosedFrom(Hit mark) {
    return worstOnTop.size() == limit && mark.compareTo(worstOnTop.top()) >= 0;
  }

  /** No hit with a greater key can be among them. */
  public long worstKey() {
    return worstOnTop.size() == limit ? worstOnTop.top().key() : Long.MAX_VALUE;
  }

  /** Takes them out, in order. */
  public List<Hit> drain() {
    Hit[] hits = new Hit[worstOnTop.size()];
    for (int i = hits.length - 1; i >= 0; i--) {
      hits[i] = worstOnTop.pop();
    }
    return Arrays.asList(hits);
  }
}
