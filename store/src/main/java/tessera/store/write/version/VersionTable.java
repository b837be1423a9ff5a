package tessera.store.write.version;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.FieldHistory;
import tessera.index.listing.FieldVersions;
import tessera.index.schema.Schema;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.index.write.RowSegments;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.VersionRetention;
import tessera.store.segment.StoredSegment;
import tessera.store.write.ListingId;

/**
 * One manifest's versions: a {@linkplain RowSegments row} for each id that has any, in segments of
 * their own, which no search reads. A row's rank is the served time at which its listing was
 * deleted.
 */
public final class VersionTable {
  /** The rank of a row whose listing exists. A delete's is never negative. */
  static final long NOT_DELETED = -1;

  /** A look-up holds no larger row, since one batch may name 10,000 of a MiB each. */
  private static final int MAX_HELD_ROW_BYTES = 1024;

  /** An id's versions, and where the manifest has its row. */
  record Entry(
      int segment, int position, FieldVersions versions, FieldHistory history, long deleteRank) {
    static final Entry NONE =
        new Entry(IdFinder.NOWHERE, 0, FieldVersions.NONE, FieldHistory.NONE, NOT_DELETED);

    /** Just the place of its row. */
    Entry forgotten() {
      return new Entry(segment, position, FieldVersions.NONE, FieldHistory.NONE, NOT_DELETED);
    }

    Entry with(FieldVersions next, long nextDeleteRank) {
      return new Entry(segment, position, next, history, nextDeleteRank);
    }

    Entry with(FieldHistory next) {
      return new Entry(segment, position, versions, next, deleteRank);
    }

    private Entry reading(BytesRef row, Schema schema) {
      var in = new ByteArrayDataInput(row.bytes, row.offset, row.length);
      FieldVersions read = FieldVersions.decode(in, row, schema);
      return new Entry(segment, position, read, FieldHistory.decode(in), deleteRank);
    }
  }

  /**
   * What a look-up found.
   *
   * @param unreadBytes if not 0, the size of a row whose versions the entry lacks; see {@link
   *     #read}
   */
  public record Found(Entry entry, int unreadBytes) {}

  private final List<LiveSegment> segments;
  private final Schema schema;
  private final VersionRetention retention;

  VersionTable(Manifest manifest) {
    segments = manifest.versions().stream().map(StoredSegment::live).toList();
    schema = manifest.schema();
    retention = VersionRetention.of(manifest);
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  long floor() {
    return retention.floor();
  }

  /** The entry, or just the place of its row if it is forgotten. */
  Entry remembered(Entry entry) {
    return retention.forgets(entry.deleteRank, entry.versions) ? entry.forgotten() : entry;
  }

  /** The entries of those ids that have a row. */
  Map<ListingId, Found> find(List<ListingId> ids) {
    return SegmentAccess.briefly(segments, readers -> find(ids, readers));
  }

  /** The whole entry. */
  Entry read(Found found) {
    Entry entry = found.entry;
    if (found.unreadBytes == 0) {
      return entry;
    }
    return SegmentAccess.briefly(
        List.of(segments.get(entry.segment)),
        readers -> {
          BytesRefBuilder row = new BytesRefBuilder();
          readers.getFirst().segment().expectStored(entry.position);
          readers.getFirst().segment().stored(entry.position, row);
          return entry.reading(row.get(), schema);
        });
  }

  private Map<ListingId, Found> find(List<ListingId> ids, List<LiveSegment> readers) {
    IdFinder found = new IdFinder(readers, ids.stream().map(ListingId::bytes).toList());
    Map<ListingId, Found> entries = HashMap.newHashMap(ids.size());
    BytesRefBuilder row = new BytesRefBuilder();
    for (int i = 0; i < ids.size(); i++) {
      if (found.segment(i) != IdFinder.NOWHERE && !entries.containsKey(ids.get(i))) {
        Segment segment = readers.get(found.segment(i)).segment();
        segment.expectStored(found.doc(i));
        segment.stored(found.doc(i), row);
        Entry place =
            new Entry(
                found.segment(i),
                found.doc(i),
                FieldVersions.NONE,
                FieldHistory.NONE,
                segment.rank(found.doc(i)));
        entries.put(ids.get(i), found(place, row.get()));
      }
    }
    return entries;
  }

  private Found found(Entry place, BytesRef row) {
    if (row.length > MAX_HELD_ROW_BYTES && place.deleteRank == NOT_DELETED) {
      return new Found(place, row.length);
    }
    Entry entry = remembered(place.reading(row, schema));
    return row.length > MAX_HELD_ROW_BYTES
            && (entry.versions.hasNewerFields() || entry.versions.keptOut() != null)
        ? new Found(place, row.length)
        : new Found(entry, 0);
  }
}
