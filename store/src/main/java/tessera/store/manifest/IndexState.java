package tessera.store.manifest;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.changes.ChangeHistory;
import tessera.store.part.Namesakes;
import tessera.store.segment.StoredSegment;

/**
 * The listings that a log's records add up to, and their versions.
 *
 * @param segments largest first
 * @param versions segments of rows, largest first, which only a writer reads
 * @param deletesKeptFromMillis the served time before which 0.3.0 forgot deletes. It moves only
 *     with the seq, and only in that release's log format, 3.
 * @param changes which listings have changed lately
 * @param prepared in a partition, what the next round may apply. No reader sees it.
 */
public record IndexState(
    List<StoredSegment> segments,
    List<StoredSegment> versions,
    long deletesKeptFromMillis,
    ChangeHistory changes,
    @Nullable Prepared prepared) {
  static final IndexState EMPTY =
      new IndexState(List.of(), List.of(), 0, ChangeHistory.startingAt(0), null);

  public IndexState {
    segments = Namesakes.toldApart(segments, StoredSegment::as);
    versions = Namesakes.toldApart(versions, StoredSegment::as);
  }

  IndexState withoutPrepared() {
    return new IndexState(segments, versions, deletesKeptFromMillis, changes, null);
  }

  /** No history of changes outlasts a loss of listings. */
  public IndexState withoutChangesThrough(long seq) {
    return withChanges(ChangeHistory.startingAt(seq));
  }

  public IndexState withVersions(List<StoredSegment> other) {
    return new IndexState(segments, other, deletesKeptFromMillis, changes, prepared);
  }

  IndexState withChanges(ChangeHistory other) {
    return new IndexState(segments, versions, deletesKeptFromMillis, other, prepared);
  }
}
