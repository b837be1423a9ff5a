package tessera.server.read;

import tessera.cluster.api.Partitions;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Whether a search is to go to the nodes that know its text. See journal/routing-by-text.md. */
final class TextAffinity {
  /**
   * What a node saves by a known text grows with its partition, and the packets that a row no
   * longer shares grow with their number. So a partition must have this many listings for each
   * partition. A trial on a small catalogue sets the property.
   */
  private static final long LISTINGS_PER_PARTITION =
      Long.getLong("tessera.textAffinityListings", 4_000_000);

  private TextAffinity() {}

  /** For {@link Partitions#ask}, given this node's own partition. */
  static int hashOf(Query query, IndexView own, int partitions) {
    long listings = 0;
    for (LiveSegment live : own.segments()) {
      listings += live.segment().size();
    }
    return query.words().isEmpty() || listings < LISTINGS_PER_PARTITION * partitions
        ? Partitions.NO_TEXT
        : query.parsed().forms().hashCode();
  }
}
