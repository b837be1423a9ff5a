package tessera.server.read;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.cluster.api.Ask;
import tessera.index.segment.LiveSegment;
import tessera.server.http.Response;

/** What the configuration says of a snapshot's listings. */
record Census(long listings, long listingsToIndex, long versionRows) {
  /** Of this node's own. */
  static Census of(PinnedRead read) {
    return new Census(
        read.index().segments().stream().mapToLong(LiveSegment::liveCount).sum(),
        read.listingsToIndex(),
        read.versions().stream().mapToLong(LiveSegment::liveCount).sum());
  }

  /** Goes on with that of the whole catalogue, within {@link PinnedRead#run}. */
  static void ofAll(PinnedRead read, Consumer<Census> then) {
    if (!read.isPartitioned()) {
      then.accept(of(read));
      return;
    }
    var replies = read.ask(Ask.Kind.CENSUS, new byte[read.partitionCount()][0]);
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
    ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES);
    out.putLong(listings).putLong(listingsToIndex).putLong(versionRows);
    return Response.of("application/octet-stream", out.array(), out.position());
  }

  private static Census decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Census(in.getLong(), in.getLong(), in.getLong());
  }

  private Census plus(Census other) {
    return new Census(
        listings + other.listings,
        listingsToIndex + other.listingsToIndex,
        versionRows + other.versionRows);
  }
}
