package tessera.store.segment;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.Partitioner;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.id.GroupId;

/** Finds the ids in a segment that belong to other partitions. */
public final class ForeignIds {
  private ForeignIds() {}

  /** Their live positions. It reads every id, on any thread, while the file is leased. */
  public static int[] positionsIn(StoredSegment segment, GroupId own) {
    return positionsIn(
        segment,
        id ->
            !ExactFilter.isKey(id)
                && Partitioner.partitionOf(id, own.partitions()) != own.partition());
  }

  /** Those of the rows of remembered filters, which are the same in every partition. */
  public static int[] sharedPositionsIn(StoredSegment segment) {
    return positionsIn(segment, ExactFilter::isKey);
  }

  private static int[] positionsIn(StoredSegment segment, Predicate<BytesRef> test) {
    return SegmentAccess.of(List.of(segment.live()), read -> positionsIn(read.getFirst(), test));
  }

  private static int[] positionsIn(LiveSegment live, Predicate<BytesRef> test) {
    IntStream.Builder positions = IntStream.builder();
    BytesRefBuilder id = new BytesRefBuilder();
    for (int doc = 0; doc < live.segment().size(); doc++) {
      live.segment().id(doc, id);
      if (live.isLive(doc) && test.test(id.get())) {
        positions.add(doc);
      }
    }
    return positions.build().toArray();
  }
}
