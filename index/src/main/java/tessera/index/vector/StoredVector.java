package tessera.index.vector;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A vector as a member of a listing that is being written. It carries its place along, so a listing
 * that is indexed again for its rank or its title is not placed again.
 *
 * <pre>
 * value = 0x01, u16 dimensions, u32 squared length, code, place?
 * place = u64 the codebook's fingerprint, u32 its cells, a sign code for each
 * </pre>
 *
 * No JSON starts with that byte.
 */
public record StoredVector(BytesRef value) {
  private static final byte MARK = 1;
  private static final int HEADER_BYTES = 1 + Character.BYTES;
  private static final int CODE_OFFSET = HEADER_BYTES + Integer.BYTES;

  public static StoredVector of(byte[] code) {
    ByteBuffer out = ByteBuffer.allocate(CODE_OFFSET + code.length).order(ByteOrder.LITTLE_ENDIAN);
    out.put(MARK).putChar((char) code.length).putInt(Vectors.squaresOf(code)).put(code);
    return new StoredVector(new BytesRef(out.array()));
  }

  public static boolean isAt(byte[] bytes, int offset, int length) {
    return length > 0 && bytes[offset] == MARK;
  }

  public static boolean is(BytesRef value) {
    return isAt(value.bytes, value.offset, value.length);
  }

  public int dimensions() {
    return Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(value.bytes, value.offset + 1));
  }

  public byte[] code() {
    return Arrays.copyOfRange(value.bytes, value.offset + CODE_OFFSET, placeOffset());
  }

  /** Wherever each is placed. */
  public boolean hasSameCodeAs(StoredVector other) {
    return measuredCode().bytesEquals(other.measuredCode());
  }

  /** Appends a list of integers. */
  public void appendJson(BytesRefBuilder json) {
    byte[] list = Arrays.toString(code()).replace(" ", "").getBytes(US_ASCII);
    json.append(list, 0, list.length);
  }

  /** The same vector with its place in a codebook, if there is one. */
  public StoredVector placedIn(@Nullable Codebook codebook) {
    if (codebook == null || isPlacedIn(codebook)) {
      return this;
    }
    byte[] code = code();
    int cells = codebook.cellsOf(code);
    return placed(
        codebook,
        cells,
        new BytesRef(codebook.signsOf(code, Codebook.cellIn(cells, 0))),
        new BytesRef(codebook.signsOf(code, Codebook.cellIn(cells, 1))));
  }

  StoredVector placed(Codebook codebook, int cells, BytesRef firstSigns, BytesRef secondSigns) {
    int length = placeOffset() - value.offset;
    ByteBuffer out =
        ByteBuffer.allocate(length + Long.BYTES + Integer.BYTES + 2 * firstSigns.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    out.put(value.bytes, value.offset, length).putLong(codebook.fingerprint()).putInt(cells);
    out.put(firstSigns.bytes, firstSigns.offset, firstSigns.length);
    out.put(secondSigns.bytes, secondSigns.offset, secondSigns.length);
    return new StoredVector(new BytesRef(out.array()));
  }

  /** Its squared length and its code, as a {@link VectorColumn} has them. */
  BytesRef measuredCode() {
    return new BytesRef(value.bytes, value.offset + HEADER_BYTES, Integer.BYTES + dimensions());
  }

  int cells() {
    return (int) BitUtil.VH_LE_INT.get(value.bytes, placeOffset() + Long.BYTES);
  }

  BytesRef signs(int entry) {
    int first = placeOffset() + Long.BYTES + Integer.BYTES;
    int length = (value.offset + value.length - first) / Codebook.ENTRIES;
    return new BytesRef(value.bytes, first + entry * length, length);
  }

  private boolean isPlacedIn(Codebook codebook) {
    return placeOffset() < value.offset + value.length
        && (long) BitUtil.VH_LE_LONG.get(value.bytes, placeOffset()) == codebook.fingerprint();
  }

  private int placeOffset() {
    return value.offset + CODE_OFFSET + dimensions();
  }
}
