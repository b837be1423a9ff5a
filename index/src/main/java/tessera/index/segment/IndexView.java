package tessera.index.segment;

import java.util.List;
import java.util.function.Function;
import tessera.index.io.CheckedBytes;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Schema;
import tessera.index.text.Synonyms;

/**
 * All that a read needs of one snapshot. Each id is live in at most one segment; largest first.
 *
 * @param cache what searches keep about the whole index, which its snapshots share
 * @param countsWithinFilters whether {@code most} gives up words by the matches that pass the
 *     filters
 */
public record IndexView(
    Schema schema,
    List<LiveSegment> segments,
    Synonyms synonyms,
    Ranking ranking,
    SegmentCache cache,
    boolean countsWithinFilters) {
  public IndexView(
      Schema schema, List<LiveSegment> segments, Synonyms synonyms, SegmentCache cache) {
    this(schema, segments, synonyms, Ranking.NONE, cache, false);
  }

  public IndexView(Schema schema, List<LiveSegment> segments, Synonyms synonyms) {
    this(schema, segments, synonyms, new SegmentCache());
  }

  public IndexView(Schema schema, List<LiveSegment> segments) {
    this(schema, segments, Synonyms.NONE);
  }

  /** The same snapshot, through other readers of its segments. */
  public IndexView with(List<LiveSegment> readers) {
    return new IndexView(schema, readers, synonyms, ranking, cache, countsWithinFilters);
  }

  /** False if a search may have to wait for the disk before it has found its hits. */
  public boolean isSearchedInMemory() {
    for (LiveSegment live : segments) {
      CheckedBytes bytes = live.segment().bytes();
      if ((!bytes.isLoaded() && bytes.paging().mayBeOnDisk()) || live.patches().isSwappedOut()) {
        return false;
      }
    }
    return true;
  }

  /** Does some brief work within a {@link SegmentAccess} of this snapshot. */
  public <T> T read(Function<IndexView, T> work) {
    return SegmentAccess.briefly(segments, readers -> work.apply(with(readers)));
  }
}
