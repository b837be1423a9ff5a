package tessera.index.segment;

import java.io.IOException;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The stored listings: a {@link BytesColumn} in which each is followed by its u32 CRC32C.
 *
 * <p>That is checked at every read, where a block's checksum is checked only at the first. A page
 * may have been evicted and read again since, and a patch would copy its damage into a new segment,
 * under a good checksum, on every node.
 */
final class StoredListings {
  private final String segmentName;
  private final BytesColumn column;

  StoredListings(Varints.Reader contents) {
    segmentName = contents.bytes().name();
    column = new BytesColumn(contents);
  }

  static void write(SegmentOutput out, int size, IntFunction<BytesRef> listings, Longs starts)
      throws IOException {
    BytesRefBuilder sealed = new BytesRefBuilder();
    IntFunction<BytesRef> withChecksum =
        position -> {
          sealed.copyBytes(listings.apply(position));
          int length = sealed.length();
          sealed.grow(length + Integer.BYTES);
          BitUtil.VH_LE_INT.set(sealed.bytes(), length, checksum(sealed.bytes(), length));
          sealed.setLength(length + Integer.BYTES);
          return sealed.get();
        };
    BytesColumn.write(out, size, withChecksum, starts);
  }

  void get(int position, BytesRefBuilder into) {
    column.get(position, into);
    int length = into.length() - Integer.BYTES;
    if (length < 0
        || checksum(into.bytes(), length) != (int) BitUtil.VH_LE_INT.get(into.bytes(), length)) {
      throw new CorruptDataException(segmentName, "listing " + position + " fails its checksum");
    }
    into.setLength(length);
  }

  long offsetOf(int position) {
    return column.offsetOf(position);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
