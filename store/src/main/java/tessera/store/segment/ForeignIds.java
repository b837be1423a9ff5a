package tessera.store.segment;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Partitioner;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.id.GroupId;

/** Finds the ids in a segment that belong to other partitions. */
public final class ForeignIds {
  private ForeignIds() {}

  /** Their live positions. It reads every id, on any thread, while the file is leased. */
  public static int[] positionsIn(StoredSegment segment, GroupId own) {
    return SegmentAccess.of(List.of(segment.live()), read -> positionsIn(read.getFirst(), own));
  }

  private static int[] positionsIn(LiveSegment live, GroupId own) {
    IntStream.Builder positions = IntStream.builder();
    BytesRefBuilder id = new BytesRefBuilder();
    for (int doc = 0; doc < live.segment().size(); doc++) {
      live.segment().id(doc, id);
      if (live.isLive(doc)
          && Partitioner.partitionOf(id.get(), own.partitions()) != own.partition()) {
        positions.add(doc);
      }
    }
    return positions.build().toArray();
  }
}
