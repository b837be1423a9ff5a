package tessera.index.search.plan;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import tessera.index.search.request.Condition;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;

/** Where one list of ids is live, so that a search's many plans need not each look them up. */
public final class FoundIds {
  private final Condition.Ids ids;
  private final IdentityHashMap<LiveSegment, int[]> docs = new IdentityHashMap<>();

  public FoundIds(List<LiveSegment> segments, Condition.Ids ids) {
    this.ids = ids;
    IdFinder finder = new IdFinder(segments, ids.arrays());
    int[] own = new int[ids.valueCount()];
    for (int segment = 0; segment < segments.size(); segment++) {
      int count = 0;
      for (int i = 0; i < own.length; i++) {
        own[count] = finder.doc(i);
        count += finder.segment(i) == segment ? 1 : 0;
      }
      Arrays.sort(own, 0, count);
      docs.put(segments.get(segment), Arrays.copyOf(own, count));
    }
  }

  /** Ascending, and not to be changed. For a segment that it was given. */
  public int[] docsIn(LiveSegment live) {
    return Objects.requireNonNull(docs.get(live));
  }

  /** Comparing two lists would cost as much as finding them. */
  @SuppressWarnings("ReferenceEquality")
  boolean knows(Condition.Ids others, LiveSegment live) {
    return others == ids && docs.containsKey(live);
  }
}
