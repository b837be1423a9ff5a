package tessera.server.read;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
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
 * @param versions of the rows that were read
 */
record Census(long listings, long listingsToIndex, long versionRows, VersionTally versions) {
  static final long NO_VERSION = -1;

  /** A larger segment is sampled, so that a gatherer has its reply in time. */
  private static final int MAX_ROWS_PER_SEGMENT = 250_000;

  private static final Executor SCANNER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("version-scan").daemon().factory());

  /** Answers a gatherer's {@link Layout#census}. */
  static void answer(PinnedRead read, Ask ask) {
    ofOwn(read, ByteBuffer.wrap(ask.body()).getLong(), census -> read.answer(census.toReply()));
  }

  static void ofOwn(PinnedRead read, long soughtVersion, Consumer<Census> then) {
    if (soughtVersion <= NO_VERSION) {
      then.accept(of(read, VersionTally.NONE));
      return;
    }
    Consumer<PinnedRead> scan =
        _ -> {
          VersionTally versions =
              SegmentAccess.of(read.versions(), rows -> tally(rows, soughtVersion, read));
          read.resume(() -> then.accept(of(read, versions)));
        };
    SCANNER.execute(() -> read.run(scan));
  }

  private static Census of(PinnedRead read, VersionTally versions) {
    return new Census(
        read.index().segments().stream().mapToLong(LiveSegment::liveCount).sum(),
        read.listingsToIndex(),
        read.versions().stream().mapToLong(LiveSegment::liveCount).sum(),
        versions);
  }

  private static VersionTally tally(List<LiveSegment> segments, long sought, PinnedRead read) {
    VersionTally tally = VersionTally.NONE;
    Schema schema = read.index().schema();
    var row = new BytesRefBuilder();
    for (LiveSegment rows : segments.reversed()) {
      int size = rows.segment().size();
      int step = Math.ceilDiv(size, MAX_ROWS_PER_SEGMENT);
      for (int at = 0; at < size && !tally.isSettled(sought); at += step) {
        read.check();
        rows.segment().stored(at, row);
        long version = FieldVersions.decode(row.get(), schema).newest();
        tally = tally.plus(VersionTally.of(version, rows.isLive(at) ? 1 : 0, sought));
      }
    }
    return tally;
  }

  Response toReply() {
    ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES + VersionTally.BYTES);
    out.putLong(listings).putLong(listingsToIndex).putLong(versionRows);
    versions.write(out);
    return Response.of("application/octet-stream", out.array(), out.position());
  }

  static Census decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Census(in.getLong(), in.getLong(), in.getLong(), VersionTally.read(in));
  }

  Census plus(Census other) {
    return new Census(
        listings + other.listings,
        listingsToIndex + other.listingsToIndex,
        versionRows + other.versionRows,
        versions.plus(other.versions));
  }
}
