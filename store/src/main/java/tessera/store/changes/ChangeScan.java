package tessera.store.changes;

import static tessera.index.Refusal.Code.SNAPSHOT_EXPIRED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.ListingFilter;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.store.config.Config;

/**
 * What one snapshot has of each listing that changed after a seq, in the order of their ids. Any
 * thread may use it, one at a time, while the snapshot is pinned. Once it has thrown it is of no
 * further use.
 */
public final class ChangeScan {
  private static final int IDS_PER_STEP = 128;
  private static final int BYTES_PER_STEP = 64 << 10;

  /** A merged run has older changes too, which a step passes over. */
  private static final int ENTRIES_PER_STEP = 16_384;

  /** The listing is JSON, or null if there is none that passes the request's filters. */
  public record Change(BytesRef id, @Nullable BytesRef listing) {}

  private final ChangeHistory history;
  private final IndexView view;
  private final ExportRequest request;
  private final @Nullable ListingFilter filter;
  private final long sinceSeq;
  private final MergedIds ids;
  private final List<byte[]> toLookUp = new ArrayList<>();
  private final BytesRefBuilder stored = new BytesRefBuilder();
  private final BytesRefBuilder json = new BytesRefBuilder();

  /**
   * Throws {@code snapshot_expired} unless all those changes are known.
   *
   * @param request one with no words
   * @param after the id to go on from, which is empty at the start
   */
  public ChangeScan(
      ChangeHistory history,
      Config config,
      IndexView view,
      ExportRequest request,
      long sinceSeq,
      BytesRef after) {
    this.history = history;
    this.view = view;
    this.request = request;
    this.sinceSeq = sinceSeq;
    this.filter =
        request.query.isFiltered() || request.query.isScoped()
            ? ListingFilter.of(request.query)
            : null;
    if (config.keptChangesBytes() == 0) {
      throw unknown("this cluster keeps no changes; set keep_changes_bytes");
    }
    history.requireKnownSince(sinceSeq);
    if (filter != null && sinceSeq < config.schemaSince()) {
      throw unknown("the schema has changed, so the filter may select other listings");
    }
    this.ids =
        new MergedIds(
            history.runs().stream().filter(run -> run.lastSeq() > sinceSeq).toList(), after);
  }

  public boolean isDone() {
    return toLookUp.isEmpty() && !ids.hasNext();
  }

  /** The next changes that a short step finds, which may be none before the end. */
  public List<Change> step() {
    for (int left = ENTRIES_PER_STEP;
        left > 0 && toLookUp.size() < IDS_PER_STEP && ids.next();
        left--) {
      if (ids.seq() > sinceSeq && request.isInPart(ids.id()) && history.isOwn(ids.id())) {
        toLookUp.add(BytesRef.deepCopyOf(ids.id()).bytes);
      }
    }
    List<Change> changes = view.read(readers -> lookUp(readers.segments()));
    toLookUp.subList(0, changes.size()).clear();
    return changes;
  }

  /** No less than what it and its last step take of the heap. */
  public long heldBytes() {
    return ids.heldBytes() + 2L * (BYTES_PER_STEP + stored.bytes().length + json.bytes().length);
  }

  private List<Change> lookUp(List<LiveSegment> segments) {
    var found = new IdFinder(segments, toLookUp);
    List<Change> changes = new ArrayList<>();
    for (int i = 0, bytes = 0; i < toLookUp.size() && bytes < BYTES_PER_STEP; i++) {
      BytesRef listing = null;
      if (found.segment(i) != IdFinder.NOWHERE) {
        segments.get(found.segment(i)).stored(found.doc(i), stored);
        listing = passes() ? shown() : null;
        bytes += Math.max(stored.length(), listing == null ? 0 : listing.length);
      }
      changes.add(new Change(new BytesRef(toLookUp.get(i)), listing));
    }
    return changes;
  }

  private boolean passes() {
    return filter == null
        || filter.holdsFor(
            Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), view.schema()));
  }

  private BytesRef shown() {
    json.clear();
    request.fields.write(stored.get(), json);
    return json.toBytesRef();
  }

  static RuntimeException unknown(String why) {
    return SNAPSHOT_EXPIRED.because("since: " + why + ". Start again from a whole export");
  }
}
