package tessera.server.read;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.FieldVersions;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.manifest.VersionRetention;

/**
 * Reads a snapshot's versions for one slice of an export. A row's rank grows with the seq at which
 * its listing was deleted, and is negative if the listing exists, so the deletes come first in a
 * segment.
 */
final class ExportVersions {
  /** The place of a remembered delete, in an order that is the same in any segments. */
  record Tombstone(long deleteRank, BytesRef id) {
    static final Tombstone BEFORE_ALL = new Tombstone(Long.MAX_VALUE, new BytesRef());

    /** No place among the listings starts with this byte. */
    private static final byte MARK = 'D';

    private static final int HEADER_BYTES = 1 + Long.BYTES;

    /** Null if the bytes are not what {@link #encode} gives. */
    static @Nullable Tombstone decode(byte[] place) {
      if (place.length <= HEADER_BYTES || place[0] != MARK) {
        return null;
      }
      var id = new BytesRef(Arrays.copyOfRange(place, HEADER_BYTES, place.length));
      return new Tombstone(ByteBuffer.wrap(place).getLong(1), id);
    }

    byte[] encode() {
      return ByteBuffer.allocate(HEADER_BYTES + id.length)
          .put(MARK)
          .putLong(deleteRank)
          .put(id.bytes, id.offset, id.length)
          .array();
    }
  }

  /** A snapshot's rows. Those that are forgotten only wait to be removed. */
  record Rows(List<LiveSegment> segments, VersionRetention retention) {
    static final Rows NONE = new Rows(List.of(), new VersionRetention(0, 0));
  }

  private final SegmentAccess rows;
  private final VersionRetention retention;
  private final SegmentAccess listings;
  private final Schema schema;
  private final BytesRefBuilder stored = new BytesRefBuilder();

  /** In each segment, the first row that {@link #next} has not passed. */
  private int @Nullable [] positions;

  ExportVersions(Rows rows, List<LiveSegment> listings, Schema schema) {
    this.rows = new SegmentAccess(rows.segments);
    this.retention = rows.retention;
    this.listings = new SegmentAccess(listings);
    this.schema = schema;
  }

  Schema schema() {
    return schema;
  }

  /** The versions of a listing that exists, if it has any. */
  @Nullable FieldVersions ofListing(BytesRef id) {
    return find(bytesOf(id), /* deleted= */ false);
  }

  /** Null if the delete is forgotten, as it was if its listing exists. */
  @Nullable FieldVersions of(Tombstone tombstone) {
    byte[] id = bytesOf(tombstone.id);
    boolean exists = listings.segments().stream().anyMatch(live -> live.find(id) >= 0);
    FieldVersions versions = exists ? null : find(id, /* deleted= */ true);
    return versions == null || retention.forgets(tombstone.deleteRank, versions) ? null : versions;
  }

  /** The delete after this one, which on all calls but the first must be the last one returned. */
  @Nullable Tombstone next(Tombstone after) {
    List<LiveSegment> segments = rows.segments();
    if (positions == null) {
      positions =
          segments.stream()
              .mapToInt(live -> live.segment().firstAfter(after.deleteRank, after.id))
              .toArray();
    }
    int first = -1;
    for (int i = 0; i < positions.length; i++) {
      LiveSegment live = segments.get(i);
      while (isDelete(live.segment(), positions[i]) && !live.isLive(positions[i])) {
        positions[i]++;
      }
      if (isDelete(live.segment(), positions[i])
          && (first < 0
              || Segment.compareRankOrder(
                      live.segment(), positions[i], segments.get(first).segment(), positions[first])
                  < 0)) {
        first = i;
      }
    }
    if (first < 0
        || segments.get(first).segment().rank(positions[first]) < retention.keptFromMillis()) {
      return null;
    }
    Segment segment = segments.get(first).segment();
    var id = new BytesRefBuilder();
    segment.id(positions[first], id);
    return new Tombstone(segment.rank(positions[first]++), id.get());
  }

  /** See {@link SegmentAccess#confirm}. */
  void confirm() {
    rows.confirm();
    listings.confirm();
  }

  private @Nullable FieldVersions find(byte[] id, boolean deleted) {
    for (LiveSegment live : rows.segments()) {
      int position = live.find(id);
      if (position >= 0 && isDelete(live.segment(), position) == deleted) {
        live.segment().stored(position, stored);
        return FieldVersions.decode(stored.get(), schema);
      }
    }
    return null;
  }

  private static boolean isDelete(Segment segment, int position) {
    return position < segment.size() && segment.rank(position) >= 0;
  }

  private static byte[] bytesOf(BytesRef id) {
    return Arrays.copyOfRange(id.bytes, id.offset, id.offset + id.length);
  }
}
