package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.Segment;

/**
 * Docs of several segments, in ascending runs, that are counted together. Most segments have only a
 * few of a search's matches, and alone each would wait for its own cache misses.
 */
final class DocRuns {
  final int[] docs = new int[DocBatch.CAPACITY];

  private final List<Segment> segments = new ArrayList<>();

  /** The start of each run, and the end of the last. */
  private int[] bounds = {0};

  int count() {
    return segments.size();
  }

  Segment segment(int run) {
    return segments.get(run);
  }

  int start(int run) {
    return bounds[run];
  }

  int end(int run) {
    return bounds[run + 1];
  }

  /** The index of a run's first doc that is at least this one, or else its end. */
  int indexOf(int run, int doc) {
    if (docs[end(run) - 1] < doc) {
      return end(run);
    }
    int found = Arrays.binarySearch(docs, start(run), end(run), doc);
    return found >= 0 ? found : ~found;
  }

  boolean hasRoomFor(int more) {
    return bounds[count()] + more <= docs.length;
  }

  /** Adds a range of an array as a run, unless it is empty. */
  void add(Segment segment, int[] more, int from, int to) {
    if (from < to) {
      System.arraycopy(more, from, docs, bounds[count()], to - from);
      endRun(segment, to - from);
    }
  }

  /** As {@link #add}, for those that pass a test. */
  void addWhere(Segment segment, int[] more, int from, int to, IntPredicate passes) {
    int length = 0;
    for (int i = from; i < to; i++) {
      if (passes.test(more[i])) {
        docs[bounds[count()] + length++] = more[i];
      }
    }
    endRun(segment, length);
  }

  /** Keeps the first so many runs. */
  void truncate(int runCount) {
    segments.subList(runCount, count()).clear();
  }

  void clear() {
    segments.clear();
  }

  private void endRun(Segment segment, int length) {
    if (length > 0) {
      bounds = ArrayUtil.grow(bounds, count() + 2);
      bounds[count() + 1] = bounds[count()] + length;
      segments.add(segment);
    }
  }
}
