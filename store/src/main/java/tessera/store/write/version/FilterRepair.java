package tessera.store.write.version;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.FilterRows;
import tessera.index.schema.Schema;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.index.write.RowSegments;
import tessera.store.config.Formats;
import tessera.store.manifest.Manifest;
import tessera.store.segment.ForeignIds;
import tessera.store.segment.StoredSegment;
import tessera.store.write.ListingId;

/**
 * The branches that lead to the remembered filters, made again from the filters' own rows. A branch
 * is rewritten with each newer filter, so a part that is given up may have had those of all.
 */
public final class FilterRepair {
  private final Manifest state;
  private final boolean hasSeventhLog;
  private final Map<ListingId, FieldVersions> branches = new LinkedHashMap<>();
  private final List<StoredSegment> rest = new ArrayList<>();

  /** It reads the id of every row of versions. */
  public FilterRepair(Manifest state) {
    this.state = state;
    hasSeventhLog = state.config().formats().hasLog(Formats.SEVENTH_LOG);
    for (StoredSegment part : state.versions()) {
      IntStream.Builder oldBranches = IntStream.builder();
      forEachSharedRow(
          part,
          (position, row) ->
              FilterRows.filterOf(row)
                  .ifPresentOrElse(
                      filter -> addPathTo(filter, row.newest()), () -> oldBranches.add(position)));
      rest.add(part.delete(oldBranches.build().toArray()));
    }
  }

  /** Whether any filter is left. If not, the state may stay as it is. */
  public boolean hasFilters() {
    return !branches.isEmpty();
  }

  /** The state's parts of versions, without their branches. */
  public List<StoredSegment> rest() {
    return rest;
  }

  /** The part that holds the new branches. */
  public byte[] build() throws IOException {
    long rank = state.deletesKeptFromMillis() + state.seq();
    List<RowSegments.Row> rows = new ArrayList<>();
    branches.forEach(
        (key, row) -> {
          long own =
              hasSeventhLog && key.equals(DeletedFilters.ROOT) ? VersionTable.NOT_DELETED : rank;
          rows.add(new RowSegments.Row(key.bytes(), own, row.encode(state.schema())));
        });
    return Versioning.build(rows, state.config().formats().segment());
  }

  private void addPathTo(ExactFilter filter, long version) {
    FilterRows.forEachStepTo(
        filter,
        version,
        hasSeventhLog,
        (from, step) -> {
          ListingId key = new ListingId(from.branchKey());
          FilterRows.with(branches.getOrDefault(key, FieldVersions.NONE), step)
              .ifPresent(branch -> branches.put(key, branch));
        });
  }

  private void forEachSharedRow(StoredSegment part, BiConsumer<Integer, FieldVersions> visitor) {
    int[] positions = ForeignIds.sharedPositionsIn(part);
    Schema schema = state.schema();
    var _ =
        SegmentAccess.of(
            List.of(part.live()),
            readers -> {
              Segment rows = readers.getFirst().segment();
              BytesRefBuilder row = new BytesRefBuilder();
              for (int position : positions) {
                rows.stored(position, row);
                visitor.accept(position, FieldVersions.decode(row.get(), schema));
              }
              return positions;
            });
  }
}
