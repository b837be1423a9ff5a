package tessera.index.search.request;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import tessera.index.segment.Segment;

/**
 * Where a page or an export stopped. It means the same in any snapshot and any segments, since it
 * holds values and no doc. Encoded, big-endian:
 *
 * <pre>
 * byte  version
 * long  fingerprint of the query and its order
 * long  the last hit's sort key
 * byte  1 if it was of the lower tier, else 0
 * long  its rank
 * rest  its id
 * </pre>
 */
public final class SearchAfter {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2 + 3 * Long.BYTES;

  private final long fingerprint;
  private final long key;
  private final boolean lowerTier;
  private final long rank;
  private final BytesRef id;

  public SearchAfter(long fingerprint, long key, boolean lowerTier, long rank, BytesRef id) {
    this.fingerprint = fingerprint;
    this.key = key;
    this.lowerTier = lowerTier;
    this.rank = rank;
    this.id = id;
  }

  /** At most 300 bytes, for the request's {@code place} method. The caller adds a checksum. */
  public byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + id.length)
        .put(VERSION)
        .putLong(fingerprint)
        .putLong(key)
        .put((byte) (lowerTier ? 1 : 0))
        .putLong(rank)
        .put(id.bytes, id.offset, id.length)
        .array();
  }

  static SearchAfter decode(byte[] encoded, long fingerprint) {
    ByteBuffer in = ByteBuffer.wrap(encoded);
    RequestBody.require(
        encoded.length > HEADER_BYTES && in.get() == VERSION, "after: is not a cursor");
    RequestBody.require(
        in.getLong() == fingerprint,
        "after: is the cursor of another request; q, how it is matched, filter, exclude,"
            + " sort and part must not change");
    BytesRef id = new BytesRef(Arrays.copyOfRange(encoded, HEADER_BYTES, encoded.length));
    return new SearchAfter(fingerprint, in.getLong(), in.get() != 0, in.getLong(), id);
  }

  public long key() {
    return key;
  }

  public boolean lowerTier() {
    return lowerTier;
  }

  /** The first doc of a segment that comes after this place in rank order. */
  public int firstAfter(Segment segment) {
    return segment.firstAfter(rank, id);
  }

  /** The same, given that it lies between two docs, both included. */
  public int firstAfter(Segment segment, int least, int most) {
    return segment.firstAfter(rank, id, least, most);
  }
}
