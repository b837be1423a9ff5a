package tessera.index.search.plan;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import tessera.index.search.request.Condition;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;

/** Where one list of ids is live, so that a search's many plans need not each look them up. */
public final class FoundIds {
  private final Condition.Ids ids;
  private final IdentityHashMap<LiveSegment, int[]> docs = new IdentityHashMap<>();

  public FoundIds(List<LiveSegment> segments, Condition.Ids ids) {
    this(segments, ids, docsOf(new IdFinder(segments, ids.arrays())));
  }

  /**
   * @param docOf takes an id's index in any one order, and a segment's. It gives the id's doc
   *     there, or {@link IdFinder#NOWHERE}.
   */
  public FoundIds(List<LiveSegment> segments, Condition.Ids ids, IntBinaryOperator docOf) {
    this.ids = ids;
    int[] own = new int[ids.valueCount()];
    for (int segment = 0; segment < segments.size(); segment++) {
      int count = 0;
      for (int i = 0; i < own.length; i++) {
        own[count] = docOf.applyAsInt(i, segment);
        count += own[count] == IdFinder.NOWHERE ? 0 : 1;
      }
      Arrays.sort(own, 0, count);
      docs.put(segments.get(segment), Arrays.copyOf(own, count));
    }
  }

  /** Those that a batch has already, if they are the same. Otherwise it gets these. */
  public static FoundIds keptIn(DocBatch batch, List<LiveSegment> segments, Condition.Ids ids) {
    FoundIds kept = batch.foundIds;
    if (kept == null || !segments.stream().allMatch(live -> kept.knows(ids, live))) {
      batch.foundIds = new FoundIds(segments, ids);
    }
    return Objects.requireNonNull(batch.foundIds);
  }

  private static IntBinaryOperator docsOf(IdFinder finder) {
    return (i, segment) -> finder.segment(i) == segment ? finder.doc(i) : IdFinder.NOWHERE;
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
