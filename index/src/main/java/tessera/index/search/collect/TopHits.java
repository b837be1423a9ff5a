package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The first so many of the hits offered. */
public final class TopHits {
  /**
   * A hit that reads its rank and its id once at most. Thousands of hits may share a price, and
   * each comparison of two would otherwise miss the cache.
   */
  private static final class Kept implements Comparable<Kept> {
    final Hit hit;
    private boolean hasRank;
    private long rank;
    private @Nullable BytesRefBuilder id;

    Kept(Hit hit) {
      this.hit = hit;
    }

    @Override
    public int compareTo(Kept other) {
      if (hit.key() != other.hit.key()
          || hit.lowerTier() != other.hit.lowerTier()
          || hit.segment() == other.hit.segment()) {
        return hit.compareTo(other.hit);
      }
      int byRank = Long.compare(other.rank(), rank());
      return byRank != 0 ? byRank : id().compareTo(other.id());
    }

    private long rank() {
      if (!hasRank) {
        rank = hit.segment().rank(hit.doc());
        hasRank = true;
      }
      return rank;
    }

    private BytesRef id() {
      if (id == null) {
        id = new BytesRefBuilder();
        hit.segment().id(hit.doc(), id);
      }
      return id.get();
    }
  }

  private final int limit;

  /** The first hits wait here, since they often come in the order that is worst for a heap. */
  private final List<Kept> waiting = new ArrayList<>();

  /** Empty until there are as many as the limit. */
  private final PriorityQueue<Kept> worstOnTop;

  /** The limit is at least 1. */
  public TopHits(int limit) {
    this.limit = limit;
    worstOnTop =
        new PriorityQueue<>(limit) {
          @Override
          protected boolean lessThan(Kept a, Kept b) {
            return a.compareTo(b) > 0;
          }
        };
  }

  public void offer(Hit hit) {
    if (isFull()) {
      worstOnTop.insertWithOverflow(new Kept(hit));
      return;
    }
    waiting.add(new Kept(hit));
    if (waiting.size() == limit) {
      worstOnTop.addAll(waiting);
      waiting.clear();
    }
  }

  /** Whether nothing at or after this mark can be among them. */
  public boolean isClosedFrom(Hit mark) {
    return isFull() && mark.compareTo(worstOnTop.top().hit) >= 0;
  }

  /** No hit with a greater key can be among them. */
  public long worstKey() {
    return isFull() ? worstOnTop.top().hit.key() : Long.MAX_VALUE;
  }

  /** Gives them in order. Nothing may be offered afterwards. */
  public List<Hit> drain() {
    worstOnTop.forEach(waiting::add);
    Collections.sort(waiting);
    List<Hit> hits = new ArrayList<>(waiting.size());
    waiting.forEach(kept -> hits.add(kept.hit));
    return hits;
  }

  private boolean isFull() {
    return worstOnTop.size() == limit;
  }
}
