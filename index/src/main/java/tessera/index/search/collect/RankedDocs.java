package tessera.index.search.collect;

import java.util.List;
import tessera.index.io.PrefetchBatch;
import tessera.index.search.plan.KnownDocs;
import tessera.index.segment.Segment;

/**
 * A run of the known matches of each of some parts, merged into rank order. They are merged by rank
 * first, so that an id is read only if its listing ties with one of another part, at a place that
 * matters.
 */
final class RankedDocs {
  private final Segment[] segments;

  // For each doc, in the order in which they were given.
  private final int[] partOf;
  private final int[] docs;
  private final long[] ranks;

  /** The first bytes of the ids that break ties, in order as signed. */
  private long[] heads = {};

  /** Indexes into those. */
  private final int[] order;

  private final int[] merged;

  /**
   * @param partOf for each of so many docs, the index of its segment. Those ascend, as do the docs
   *     of each.
   * @param taken so many come before all the others
   * @param inOrder whether those must also be in order among themselves
   */
  RankedDocs(Segment[] segments, int[] partOf, int[] docs, int count, int taken, boolean inOrder) {
    this.segments = segments;
    this.partOf = partOf;
    this.docs = docs;
    ranks = new long[count];
    order = new int[count];
    merged = new int[count];
    for (int i = 0; i < count; i++) {
      order[i] = i;
    }
    if (count > 1 && partOf[0] != partOf[count - 1]) {
      readRanks();
      sort(0, count, false);
      breakTies(inOrder ? 0 : taken, taken);
    }
  }

  /** Takes, from each part, the known matches from one index up to another. */
  static RankedDocs of(
      List<? extends KnownDocs> parts, int[] starts, int[] ends, int taken, boolean inOrder) {
    int count = 0;
    for (int part = 0; part < ends.length; part++) {
      count += ends[part] - starts[part];
    }
    Segment[] segments = new Segment[parts.size()];
    int[] partOf = new int[count];
    int[] docs = new int[count];
    for (int part = 0, next = 0; part < ends.length; part++) {
      segments[part] = parts.get(part).live().segment();
      for (int i = starts[part]; i < ends[part]; i++, next++) {
        partOf[next] = part;
        docs[next] = parts.get(part).known(i);
      }
    }
    return new RankedDocs(segments, partOf, docs, count, taken, inOrder);
  }

  /** The part of the doc with this place in the order. */
  int part(int place) {
    return partOf[order[place]];
  }

  int doc(int place) {
    return docs[order[place]];
  }

  private void readRanks() {
    int sum = 0;
    for (int i = 0; i < ranks.length; i++) {
      sum += segments[partOf[i]].loadRank(docs[i]);
    }
    PrefetchBatch.keep(sum);
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = segments[partOf[i]].rank(docs[i]);
    }
  }

  /** Those that end after one place and start before another. */
  private void breakTies(int from, int to) {
    int first = Math.min(from, order.length - 1);
    while (first > 0 && ranks[order[first - 1]] == ranks[order[first]]) {
      first--;
    }
    int last = Math.min(to, order.length);
    int tiedCount = 0;
    for (int start = first, end; start < last; start = end) {
      end = endOfTie(start);
      for (int i = start; i < end && part(start) != part(end - 1); i++) {
        merged[tiedCount++] = order[i];
      }
    }
    if (tiedCount > 0) {
      loadIds(merged, tiedCount);
      for (int start = first, end; start < last; start = end) {
        end = endOfTie(start);
        sort(start, end, true);
      }
    }
  }

  private int endOfTie(int start) {
    int end = start + 1;
    while (end < order.length && ranks[order[end]] == ranks[order[start]]) {
      end++;
    }
    return end;
  }

  private void loadIds(int[] indexes, int count) {
    int sum = 0;
    for (int link = 0; link < 2; link++) {
      for (int i = 0; i < count; i++) {
        sum += segments[partOf[indexes[i]]].loadId(docs[indexes[i]], link);
      }
    }
    PrefetchBatch.keep(sum);
    heads = new long[docs.length];
    for (int i = 0; i < count; i++) {
      heads[indexes[i]] = segments[partOf[indexes[i]]].idHead(docs[indexes[i]]) ^ Long.MIN_VALUE;
    }
  }

  /** A stable merge sort of some places, at which the parts ascend and each is in order already. */
  private void sort(int start, int end, boolean byId) {
    if (part(start) == part(end - 1)) {
      return;
    }
    int middle = (start + end) >>> 1;
    int split = middle;
    while (split > start && part(split - 1) == part(middle)) {
      split--;
    }
    if (split == start) {
      while (part(split) == part(start)) {
        split++;
      }
    }
    sort(start, split, byId);
    sort(split, end, byId);
    merge(start, split, end, byId);
  }

  private void merge(int start, int middle, int end, boolean byId) {
    int left = start;
    int right = middle;
    int next = start;
    while (left < middle && right < end) {
      int a = order[left];
      int b = order[right];
      int takesRight = byId ? followsById(a, b) : isLess(ranks[a], ranks[b]);
      merged[next++] = a + ((b - a) & -takesRight);
      right += takesRight;
      left += 1 - takesRight;
    }
    System.arraycopy(order, left, order, next, middle - left);
    System.arraycopy(merged, start, order, start, next - start);
  }

  /** 1 or 0. */
  private int followsById(int a, int b) {
    return heads[a] != heads[b]
        ? isLess(heads[b], heads[a])
        : -Segment.compareIds(segments[partOf[a]], docs[a], segments[partOf[b]], docs[b])
            >>> (Integer.SIZE - 1);
  }

  /** 1 or 0, as the sign of a difference that allows for overflow, and so not by a branch. */
  private static int isLess(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >>> (Long.SIZE - 1));
  }
}
