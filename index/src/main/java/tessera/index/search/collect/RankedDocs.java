package tessera.index.search.collect;

import java.util.List;
import tessera.index.io.Loads;
import tessera.index.search.plan.Matches;
import tessera.index.segment.Segment;

/** A run of the known matches of each of some parts, merged into rank order. */
final class RankedDocs {
  private final Segment[] segments;

  // For each doc, in the order in which they were given.
  private final int[] partOf;
  private final int[] docs;
  private final long[] ranks;

  /** Indexes into those. */
  private int[] order;

  /** Takes, from each part, the known matches from one index up to another. */
  RankedDocs(List<Matches> parts, int[] starts, int[] ends) {
    int count = 0;
    for (int part = 0; part < ends.length; part++) {
      count += ends[part] - starts[part];
    }
    segments = new Segment[parts.size()];
    partOf = new int[count];
    docs = new int[count];
    ranks = new long[count];
    order = new int[count];
    int[] runs = new int[parts.size() + 1];
    int runCount = 0;
    for (int part = 0, next = 0; part < ends.length; part++) {
      segments[part] = parts.get(part).segment();
      for (int i = starts[part]; i < ends[part]; i++, next++) {
        partOf[next] = part;
        docs[next] = parts.get(part).known(i);
        order[next] = next;
      }
      runCount += starts[part] < ends[part] ? 1 : 0;
      runs[runCount] = next;
    }
    if (runCount > 1) {
      readKeys();
      mergeRuns(runs, runCount);
    }
  }

  /** The part of the doc with this place in the order. */
  int part(int place) {
    return partOf[order[place]];
  }

  int doc(int place) {
    return docs[order[place]];
  }

  private void readKeys() {
    int sum = 0;
    for (int link = 0; link < 2; link++) {
      for (int i = 0; i < docs.length; i++) {
        sum += segments[partOf[i]].loadRankKey(docs[i], link);
      }
    }
    Loads.keep(sum);
    for (int i = 0; i < docs.length; i++) {
      ranks[i] = segments[partOf[i]].rank(docs[i]);
    }
  }

  /** Run i lies between {@code runs[i]} and {@code runs[i + 1]}. */
  private void mergeRuns(int[] runs, int runCount) {
    int[] merged = new int[order.length];
    for (int width = 1; width < runCount; width *= 2) {
      for (int run = 0; run < runCount; run += 2 * width) {
        int middle = runs[Math.min(run + width, runCount)];
        merge(runs[run], middle, runs[Math.min(run + 2 * width, runCount)], merged);
      }
      int[] spare = order;
      order = merged;
      merged = spare;
    }
  }

  private void merge(int start, int middle, int end, int[] into) {
    int left = start;
    int right = middle;
    int next = start;
    while (left < middle && right < end) {
      int a = order[left];
      int b = order[right];
      int takesRight = ranks[a] == ranks[b] ? breakTie(a, b) : ranks[a] < ranks[b] ? 1 : 0;
      into[next++] = a + ((b - a) & -takesRight);
      right += takesRight;
      left += 1 - takesRight;
    }
    System.arraycopy(order, left, into, next, middle - left);
    System.arraycopy(order, right, into, next + middle - left, end - right);
  }

  private int breakTie(int a, int b) {
    int byId = Segment.compareIds(segments[partOf[a]], docs[a], segments[partOf[b]], docs[b]);
    return -byId >>> (Integer.SIZE - 1);
  }
}
