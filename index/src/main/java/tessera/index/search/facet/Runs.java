package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.Segment;

/**
 * Docs of several segments, a run of each, that are counted together. Most segments have only a few
 * of a search's matches, and alone each would wait for its own cache misses.
 */
final class Runs {
  final int[] docs = new int[DocBatch.CAPACITY];

  private final List<Segment> segments = new ArrayList<>();
  private int[] ends = {};
  private int docCount;

  int count() {
    return segments.size();
  }

  Segment segment(int run) {
    return segments.get(run);
  }

  int start(int run) {
    return run == 0 ? 0 : ends[run - 1];
  }

  int end(int run) {
    return ends[run];
  }

  boolean hasRoomFor(int more) {
    return docCount + more <= docs.length;
  }

  void add(Segment segment, int[] more, int moreCount) {
    System.arraycopy(more, 0, docs, docCount, moreCount);
    docCount += moreCount;
    ends = ArrayUtil.grow(ends, count() + 1);
    ends[count()] = docCount;
    segments.add(segment);
  }

  void clear() {
    segments.clear();
    docCount = 0;
  }
}
