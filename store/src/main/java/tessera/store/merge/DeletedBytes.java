package tessera.store.merge;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;

/**
 * How much of each segment its deleted listings take. Counting them would not do: a hundredth of
 * the listings may hold nearly all the bytes. Their sizes may be on the disk, so a job weighs them.
 */
final class DeletedBytes {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Of more new deletes in one segment, a sample is weighed. */
  private static final int MOST_WEIGHED = 4096;

  /** What a listing takes of the index, however little it stores. */
  private static final int LEAST_LISTING_BYTES = 64;

  /** The share of a segment's bytes that its first so many deletes have. */
  private record Weight(int deletes, double share) {
    static final Weight NONE = new Weight(0, 0);
  }

  private final StoreContext context;
  private Map<PartId, Weight> weights = Map.of();
  private long dueNanos;
  private boolean weighing;

  DeletedBytes(StoreContext context) {
    this.context = context;
    this.dueNanos = context.jobs().nanos();
  }

  /** Deletes that have not been weighed count as listings of the usual size. */
  long liveBytes(StoredSegment stored) {
    LiveSegment live = stored.live();
    Weight known = weights.getOrDefault(stored.id(), Weight.NONE);
    if (live.liveCount() == 0) {
      return 0;
    }
    double liveShare =
        (1 - known.share) * live.liveCount() / (live.segment().size() - known.deletes);
    long sizeBytes = stored.part().lengthBytes();
    return Math.clamp((long) Math.ceil(liveShare * (double) sizeBytes), 1, sizeBytes);
  }

  /**
   * Weighs the new deletes of these committed segments, if that is due. Small ones merge anyway.
   */
  void review(List<StoredSegment> committed) {
    if (weighing || context.jobs().nanos() - dueNanos < 0) {
      return;
    }
    Map<PartId, Weight> before = weights;
    List<StoredSegment> large = committed.stream().filter(each -> !each.part().inline()).toList();
    if (large.stream().allMatch(each -> knownOf(each, before).deletes == each.live().deleted())) {
      return;
    }
    weighing = true;
    context
        .jobs()
        .run(
            Lane.MERGE,
            large.stream().map(each -> each.extent().file()).toList(),
            () ->
                large.stream()
                    .collect(
                        toMap(
                            StoredSegment::id, each -> weigh(each.live(), knownOf(each, before)))),
            this::finish,
            failure -> {
              finish(before);
              context.absorb(failure);
            });
  }

  private void finish(Map<PartId, Weight> found) {
    weights = found;
    weighing = false;
    dueNanos = context.jobs().nanos() + INTERVAL.toNanos();
  }

  private static Weight knownOf(StoredSegment segment, Map<PartId, Weight> weights) {
    return weights.getOrDefault(segment.id(), Weight.NONE);
  }

  private static Weight weigh(LiveSegment live, Weight known) {
    int fresh = live.deleted() - known.deletes;
    if (fresh == 0) {
      return known;
    }
    double share = SegmentAccess.of(List.of(live), read -> shareOfLast(fresh, read.getFirst()));
    return new Weight(live.deleted(), Math.min(1, known.share + share));
  }

  private static double shareOfLast(int deletes, LiveSegment live) {
    Segment segment = live.segment();
    SplittableRandom random = new SplittableRandom(live.deleted());
    int sample = Math.min(deletes, MOST_WEIGHED);
    double bytes = 0;
    for (int i = 0; i < sample; i++) {
      int doc =
          live.deletes().get(live.deleted() - 1 - (sample < deletes ? random.nextInt(deletes) : i));
      bytes += weightOf(segment, doc, doc + 1);
    }
    return bytes * deletes / sample / weightOf(segment, 0, segment.size());
  }

  private static double weightOf(Segment segment, int from, int to) {
    return (double) (segment.storedBytes(from, to) + (long) LEAST_LISTING_BYTES * (to - from));
  }
}
