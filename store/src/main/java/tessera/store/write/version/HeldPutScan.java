package tessera.store.write.version;

import static tessera.store.write.version.VersionTable.NOT_DELETED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.FieldVersions;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.config.Formats;
import tessera.store.manifest.Manifest;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;

/**
 * Finds the held puts that a batch's late {@code patch_where}s select. They have no index, so
 * unless a filter names its ids, it reads the rows of all absent listings. It does nothing for a
 * line that is newer than every remembered filter. For one job.
 */
public final class HeldPutScan {
  private static final int ROWS_AT_ONCE = 1024;

  private final Manifest base;
  private final Batch batch;
  private final Runnable checkpoint;
  private final List<Batch.Line> lines;

  public HeldPutScan(Manifest base, Batch batch, Runnable checkpoint) {
    this.base = base;
    this.batch = batch;
    this.checkpoint = checkpoint;
    List<Batch.Line> patches =
        base.config().formats().hasLog(Formats.SEVENTH_LOG)
            ? batch.lines.stream().filter(Batch.Line::selectsHeldPuts).toList()
            : List.of();
    long newest = patches.isEmpty() ? -1 : versioning().filtersFor(batch).newest();
    lines = patches.stream().filter(line -> line.operation().version() < newest).toList();
  }

  /** The ids of all, in order. */
  public List<ListingId> all() {
    List<ListingId> named = new ArrayList<>();
    for (Batch.Line line : lines) {
      Optional<Set<BytesRef>> ids = Optional.ofNullable(line.where()).flatMap(it -> it.onlyIds());
      if (ids.isEmpty()) {
        return among(base.versions().stream().flatMap(this::holdersIn).toList());
      }
      ids.get().forEach(id -> named.add(new ListingId(BytesRef.deepCopyOf(id).bytes)));
    }
    return among(named);
  }

  /** Those among some ids, in order. */
  public List<ListingId> among(Collection<ListingId> candidates) {
    List<ListingId> ids = lines.isEmpty() ? List.of() : candidates.stream().distinct().toList();
    List<ListingId> found = new ArrayList<>();
    for (int from = 0; from < ids.size(); from += ROWS_AT_ONCE) {
      List<ListingId> some = ids.subList(from, Math.min(ids.size(), from + ROWS_AT_ONCE));
      Versioning versioning = versioning();
      versioning.begin(Stream.of(versioning.lookUpAll(some)));
      Versioning.Pending versions = versioning.new Pending(versioning.filtersFor(batch));
      for (ListingId id : some) {
        checkpoint.run();
        if (lines.stream().anyMatch(line -> versions.selectsHeldPut(line.of(id)))) {
          found.add(id);
        }
      }
    }
    found.sort(Comparator.comparing(ListingId::bytes, Arrays::compareUnsigned));
    return found;
  }

  private Versioning versioning() {
    return new Versioning(base, DiskState.BOUNDLESS);
  }

  private Stream<ListingId> holdersIn(StoredSegment part) {
    return SegmentAccess.of(List.of(part.live()), read -> holdersIn(read.getFirst())).stream();
  }

  /** Absent listings come first in a part. */
  private List<ListingId> holdersIn(LiveSegment live) {
    Segment rows = live.segment();
    List<ListingId> ids = new ArrayList<>();
    BytesRefBuilder bytes = new BytesRefBuilder();
    for (int at = 0; at < rows.size() && rows.rank(at) != NOT_DELETED; at++) {
      if (at % ROWS_AT_ONCE == 0) {
        checkpoint.run();
      }
      if (live.isLive(at)) {
        rows.stored(at, bytes);
        if (FieldVersions.decode(bytes.get(), base.schema()).keptOut() != null) {
          rows.id(at, bytes);
          ids.add(new ListingId(Arrays.copyOf(bytes.bytes(), bytes.length())));
        }
      }
    }
    return ids;
  }
}
