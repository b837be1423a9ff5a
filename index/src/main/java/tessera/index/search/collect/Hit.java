package tessera.index.search.collect;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * A doc, with what puts it in a request's order: its key, then its tier, then rank order.
 *
 * @param key the sort field's value, inverted if the sort descends; the greatest key if the listing
 *     has no value; in best match, the grade of a near match, or -1 for a whole one; otherwise 0
 * @param lowerTier whether it lacks the sort field, or, in best match, has a word only outside its
 *     headline
 */
public record Hit(long key, boolean lowerTier, LiveSegment live, int doc)
    implements Comparable<Hit>, Ranked {
  public Segment segment() {
    return live.segment();
  }

  /** A mark that sorts before just those hits of the segment that come after this key. */
  public static Hit markOf(SearchAfter after, LiveSegment live) {
    return new Hit(after.key(), after.lowerTier(), live, after.firstAfter(live.segment()) - 1);
  }

  /** The key from which a later page goes on. */
  public SearchAfter searchAfter(long fingerprint) {
    return new SearchAfter(fingerprint, key, lowerTier, rank(), id());
  }

  @Override
  public long rank() {
    return segment().rank(doc);
  }

  @Override
  public BytesRef id() {
    BytesRefBuilder id = new BytesRefBuilder();
    segment().id(doc, id);
    return id.get();
  }

  @Override
  public int compareTo(Hit other) {
    if (key != other.key) {
      return Long.compare(key, other.key);
    }
    if (lowerTier != other.lowerTier) {
      return Boolean.compare(lowerTier, other.lowerTier);
    }
    return segment() == other.segment()
        ? Integer.compare(doc, other.doc)
        : Segment.compareRankOrder(segment(), doc, other.segment(), other.doc);
  }
}
