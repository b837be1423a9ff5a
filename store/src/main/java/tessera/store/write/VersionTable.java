package tessera.store.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.FieldVersions;
import tessera.index.schema.Schema;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Reading;
import tessera.index.segment.Segment;
import tessera.index.write.Rows;
import tessera.store.manifest.Manifest;
import tessera.store.part.StoredSegment;

/**
 * One manifest's versions: a {@linkplain Rows row} for each id that has any, in segments of their
 * own, which no search reads. A row's rank is the served time at which its listing was deleted, so
 * the rows that expire together lie together.
 */
final class VersionTable {
  /** The rank of a row whose listing exists. Served time is never negative. */
  static final long NOT_DELETED = -1;

  /** A look-up holds no larger row, since one batch may name 10,000 of a MiB each. */
  private static final int MAX_HELD_ROW_BYTES = 1024;

  /** What a row takes beside its stored bytes, roughly. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  // One commit sweeps no further moment once it has so many of either.
  private static final int ENOUGH_SWEPT_ROWS = 4096;
  private static final int ENOUGH_SWEPT_MOMENTS = 256;

  /** A moment lasts while served time stands still, and so may have any number of deletes. */
  private static final int MOST_SWEPT_OF_A_MOMENT = 65_536;

  /** An id's versions, and where the manifest has its row. */
  record Entry(int segment, int position, FieldVersions versions, long deletedMillis) {
    static final Entry NONE = new Entry(IdFinder.NOWHERE, 0, FieldVersions.NONE, NOT_DELETED);

    /** Just the place of its row. */
    Entry forgotten() {
      return VersionTable.forgotten(segment, position);
    }

    Entry with(FieldVersions next, long nextDeletedMillis) {
      return new Entry(segment, position, next, nextDeletedMillis);
    }
  }

  /**
   * What a look-up found.
   *
   * @param unreadBytes if not 0, the size of a row whose versions the entry lacks; see {@link
   *     #read}
   */
  record Found(Entry entry, int unreadBytes) {}

  /** The rows of the deletes up to a moment, and perhaps some of the next. All have expired. */
  record Expired(long deletedMillis, List<Entry> entries) {}

  private final List<LiveSegment> segments;
  private final Schema schema;

  /** A delete before this time has expired, whether or not its row has been swept away. */
  private final long keptFromMillis;

  private final long partsBytes;
  private OptionalLong absentBytes = OptionalLong.empty();

  VersionTable(Manifest manifest, long servedMillis) {
    partsBytes = manifest.versions().stream().mapToLong(each -> each.part().lengthBytes()).sum();
    segments = manifest.versions().stream().map(StoredSegment::live).toList();
    schema = manifest.schema();
    keptFromMillis =
        Math.max(
            manifest.deletesKeptFromMillis(),
            servedMillis - manifest.config().limits().keepDeletes().toMillis());
  }

  /** The entries of those ids that have a row. */
  Map<Id, Found> find(List<Id> ids) {
    return Reading.briefly(segments, readers -> find(ids, readers));
  }

  /** The whole entry. */
  Entry read(Found found) {
    Entry entry = found.entry;
    if (found.unreadBytes == 0) {
      return entry;
    }
    return Reading.briefly(
        List.of(segments.get(entry.segment)),
        readers -> {
          BytesRefBuilder row = new BytesRefBuilder();
          readers.getFirst().segment().expectStored(entry.position);
          readers.getFirst().segment().stored(entry.position, row);
          return entry.with(FieldVersions.decode(row.get(), schema), entry.deletedMillis);
        });
  }

  /** The earliest deletes after {@code sweptMillis}, if they have expired. */
  Expired nextExpired(long sweptMillis) {
    return Reading.of(segments, readers -> nextMoments(sweptMillis, readers));
  }

  /** Whether the unexpired rows of absent listings take at least so much. One thread. */
  boolean holdsForAbsent(long sizeBytes) {
    if (partsBytes < sizeBytes) {
      return false;
    }
    if (absentBytes.isEmpty()) {
      absentBytes =
          OptionalLong.of(
              Reading.briefly(
                  segments, readers -> readers.stream().mapToLong(this::absentBytesOf).sum()));
    }
    return absentBytes.getAsLong() >= sizeBytes;
  }

  private long absentBytesOf(LiveSegment live) {
    int rows = firstAtOrBefore(Math.max(NOT_DELETED, keptFromMillis - 1), live.segment());
    return live.segment().storedBytes(0, rows) + (long) ROW_OVERHEAD_BYTES * rows;
  }

  private Expired nextMoments(long sweptMillis, List<LiveSegment> readers) {
    List<Entry> entries = new ArrayList<>();
    long millis = sweptMillis;
    for (int i = 0; i < ENOUGH_SWEPT_MOMENTS && entries.size() < ENOUGH_SWEPT_ROWS; i++) {
      Expired next = nextMoment(millis, readers);
      entries.addAll(next.entries);
      if (next.deletedMillis == millis) {
        break;
      }
      millis = next.deletedMillis;
    }
    return new Expired(millis, entries);
  }

  private Map<Id, Found> find(List<Id> ids, List<LiveSegment> readers) {
    IdFinder found = new IdFinder(readers, ids.stream().map(Id::bytes).toList());
    Map<Id, Found> entries = HashMap.newHashMap(ids.size());
    BytesRefBuilder row = new BytesRefBuilder();
    for (int i = 0; i < ids.size(); i++) {
      if (found.segment(i) != IdFinder.NOWHERE && !entries.containsKey(ids.get(i))) {
        Segment segment = readers.get(found.segment(i)).segment();
        Entry entry = forgotten(found.segment(i), found.doc(i));
        long deletedMillis = segment.rank(found.doc(i));
        int unreadBytes = 0;
        if (deletedMillis == NOT_DELETED || deletedMillis >= keptFromMillis) {
          segment.expectStored(found.doc(i));
          segment.stored(found.doc(i), row);
          unreadBytes = row.length() > MAX_HELD_ROW_BYTES ? row.length() : 0;
          entry =
              entry.with(
                  unreadBytes > 0 ? FieldVersions.NONE : FieldVersions.decode(row.get(), schema),
                  deletedMillis);
        }
        entries.put(ids.get(i), new Found(entry, unreadBytes));
      }
    }
    return entries;
  }

  private Expired nextMoment(long sweptMillis, List<LiveSegment> readers) {
    OptionalLong next =
        readers.stream()
            .map(LiveSegment::segment)
            .filter(segment -> segment.rank(0) > sweptMillis)
            .mapToLong(segment -> segment.rank(firstAtOrBefore(sweptMillis, segment) - 1))
            .min();
    if (next.isEmpty() || next.getAsLong() >= keptFromMillis) {
      return new Expired(sweptMillis, List.of());
    }
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < readers.size(); index++) {
      LiveSegment live = readers.get(index);
      int end = firstAtOrBefore(sweptMillis, live.segment());
      for (int at = firstAtOrBefore(next.getAsLong(), live.segment()); at < end; at++) {
        if (entries.size() == MOST_SWEPT_OF_A_MOMENT) {
          return new Expired(sweptMillis, entries);
        } else if (live.isLive(at)) {
          entries.add(forgotten(index, at));
        }
      }
    }
    return new Expired(next.getAsLong(), entries);
  }

  private static Entry forgotten(int segment, int position) {
    return new Entry(segment, position, FieldVersions.NONE, NOT_DELETED);
  }

  private static int firstAtOrBefore(long deletedMillis, Segment segment) {
    return segment.firstAfter(deletedMillis, new BytesRef());
  }
}
