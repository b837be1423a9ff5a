package tessera.index.segment;

import java.util.Arrays;
import java.util.List;
import tessera.index.io.HashIndex;

/**
 * Finds where many ids are live, as {@link LiveSegment#find} would in each segment in turn.
 *
 * <p>It goes segment by segment, so that each id is hashed once and a small segment's index stays
 * in the cache. In a large one it overlaps the cache misses, as a {@link Prefetcher} does. The ids
 * go in order of hash, which is the order of every index, so neighbours share lines and pages.
 */
public final class IdFinder {
  public static final int NOWHERE = -1;

  /** Few enough that what is prefetched for them stays in the cache. */
  private static final int CHUNK = 512;

  private final List<byte[]> ids;
  private final int[] segments;
  private final int[] docs;

  // For the ids of a chunk that are not yet found: which they are, and their hashes.
  private final int[] sought;
  private final int[] hashes;
  private final long[] bounds;

  // For those of them that one segment may hold: where they are in those arrays, and their slots.
  private final int[] candidates;
  private final int[] slots;

  /** It is quickest with the largest segments first. */
  public IdFinder(List<LiveSegment> within, List<byte[]> ids) {
    this.ids = ids;
    int chunk = Math.min(CHUNK, ids.size());
    sought = new int[chunk];
    hashes = new int[chunk];
    bounds = new long[chunk];
    candidates = new int[chunk];
    slots = new int[chunk];
    segments = new int[ids.size()];
    docs = new int[ids.size()];
    Arrays.fill(segments, NOWHERE);
    long[] byHash = sortedHashes(ids);
    for (int from = 0; from < ids.size(); from += CHUNK) {
      int count = Math.min(CHUNK, ids.size() - from);
      for (int i = 0; i < count; i++) {
        sought[i] = (int) byHash[from + i];
        hashes[i] = (int) (byHash[from + i] >>> Integer.SIZE);
      }
      for (int segment = 0; segment < within.size() && count > 0; segment++) {
        count = search(within.get(segment), segment, count);
      }
    }
  }

  /** The index of the segment in which an id is live, or {@link #NOWHERE}. */
  public int segment(int idIndex) {
    return segments[idIndex];
  }

  public int doc(int idIndex) {
    return docs[idIndex];
  }

  /** Each id's hash in the high half, and its index in the low half. */
  private static long[] sortedHashes(List<byte[]> ids) {
    long[] hashes = new long[ids.size()];
    for (int i = 0; i < hashes.length; i++) {
      byte[] id = ids.get(i);
      hashes[i] = ((long) HashIndex.hash(id, 0, id.length) << Integer.SIZE) | i;
    }
    Arrays.sort(hashes);
    return hashes;
  }

  /** Returns how many are still sought. */
  private int search(LiveSegment live, int segment, int count) {
    HashIndex index = live.segment().idIndex();
    int candidateCount = index.sift(hashes, count, bounds, candidates);
    for (int c = 0; c < candidateCount; c++) {
      slots[c] = index.firstSlot(hashes[candidates[c]]);
    }
    Prefetcher.ids(live.segment(), slots, candidateCount);
    int left = count;
    // Backwards, so that the last id, which takes the place of one that is found, has had its turn.
    for (int c = candidateCount - 1; c >= 0; c--) {
      int i = candidates[c];
      int id = sought[i];
      int doc = live.segment().findFrom(slots[c], hashes[i], ids.get(id));
      if (doc >= 0 && live.isLive(doc)) {
        segments[id] = segment;
        docs[id] = doc;
        sought[i] = sought[--left];
        hashes[i] = hashes[left];
      }
    }
    return left;
  }
}
