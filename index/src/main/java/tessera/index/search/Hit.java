package tessera.index.search;

import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * A position, with what puts it in a request's order: its key, then its tier, then rank order.
 *
 * @param key the sort field's value, inverted if the sort descends; the greatest key if the listing
 *     has no value; the grade of a near match in best match; otherwise 0
 * @param lowerTier whether it lacks the sort field, or, in best match, has a word only outside its
 *     headline
 */
record Hit(long key, boolean lowerTier, LiveSegment live, int position) implements Comparable<Hit> {
  Segment segment() {
    return live.segment();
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
        ? Integer.compare(position, other.position)
        : Segment.compareRankOrder(segment(), position, other.segment(), other.position);
  }
}
