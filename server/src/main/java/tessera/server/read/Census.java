package tessera.server.read;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.cluster.api.Ask;
import tessera.index.listing.FieldVersions;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.server.http.Response;

/**
 * What the configuration says of a snapshot's listings.
 *
 * @param newestVersion of a sample, if it was asked for and there is any. Otherwise -1.
 */
record Census(long listings, long listingsToIndex, long versionRows, long newestVersion) {
  private static final int SAMPLED_ROWS_PER_SEGMENT = 128;

  /** Of this node's own. */
  static Census of(PinnedRead read, boolean readsVersions) {
    return new Census(
        read.index().segments().stream().mapToLong(LiveSegment::liveCount).sum(),
        read.listingsToIndex(),
        read.versions().stream().mapToLong(LiveSegment::liveCount).sum(),
        readsVersions
            ? SegmentAccess.of(read.versions(), rows -> newestIn(rows, read.index().schema()))
            : -1);
  }

  private static long newestIn(List<LiveSegment> segments, Schema schema) {
    long newest = -1;
    var row = new BytesRefBuilder();
    for (LiveSegment rows : segments) {
      int size = rows.segment().size();
      for (int at = 0; at < size; at += Math.ceilDiv(size, SAMPLED_ROWS_PER_SEGMENT)) {
        rows.segment().stored(at, row);
        newest = Math.max(newest, FieldVersions.decode(row.get(), schema).newest());
      }
    }
    return newest;
  }

  /** Goes on with that of the whole catalogue, within {@link PinnedRead#run}. */
  static void ofAll(PinnedRead read, boolean readsVersions, Consumer<Census> then) {
    if (!read.isPartitioned()) {
      then.accept(of(read, readsVersions));
      return;
    }
    var replies = read.ask(Ask.Kind.CENSUS, new byte[read.partitionCount()][readsVersions ? 1 : 0]);
    read.resumeAfter(
        replies,
        () ->
            then.accept(
                Stream.of(replies.resultNow())
                    .map(Census::decode)
                    .reduce(Census::plus)
                    .orElseThrow()));
  }

  Response toReply() {
    ByteBuffer out = ByteBuffer.allocate(4 * Long.BYTES);
    out.putLong(listings).putLong(listingsToIndex).putLong(versionRows).putLong(newestVersion);
    return Response.of("application/octet-stream", out.array(), out.position());
  }

  private static Census decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Census(in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  private Census plus(Census other) {
    return new Census(
        listings + other.listings,
        listingsToIndex + other.listingsToIndex,
        versionRows + other.versionRows,
        Math.max(newestVersion, other.newestVersion));
  }
}
