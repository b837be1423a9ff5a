package tessera.index.segment;

import java.io.IOException;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A string of bytes for each position.
 *
 * <pre>
 * section   the strings, end to end; {@link Packed} start of each, and the end of the last
 * contents  offset of the strings, then the starts' own
 * </pre>
 */
final class BytesColumn {
  private final CheckedBytes bytes;
  private final long offset;
  private final Packed starts;

  BytesColumn(Varints.Reader contents) {
    bytes = contents.bytes();
    offset = contents.nextLong();
    starts = Packed.open(contents);
  }

  static void write(SegmentOutput out, int size, IntFunction<BytesRef> strings, Longs starts)
      throws IOException {
    long offset = out.offset();
    out.describe(offset);
    starts.set(0, 0);
    for (int position = 0; position < size; position++) {
      out.writeBytes(strings.apply(position));
      starts.set(position + 1L, out.offset() - offset);
    }
    Packed.write(out, size + 1, starts.get(size), starts::get);
  }

  void get(int position, BytesRefBuilder into) {
    long start = starts.get(position);
    into.clear();
    bytes.appendTo(into, offset + start, requireFrom(start, position));
  }

  void addStart(int position, Loads loads) {
    starts.addTo(loads, position);
  }

  void addString(int position, Loads loads) {
    loads.add(bytes, offset + starts.get(position));
  }

  /** Compares a position's string with a key, by unsigned bytes. */
  int compare(int position, byte[] key, int keyFrom, int keyLength) {
    long start = starts.get(position);
    int length = requireFrom(start, position);
    int limit = Math.min(length, keyLength);
    int same = bytes.commonPrefix(offset + start, key, keyFrom, limit);
    return same == limit
        ? length - keyLength
        : bytes.byteAt(offset + start + same) - Byte.toUnsignedInt(key[keyFrom + same]);
  }

  /** Compares a position's string with one of another column, by unsigned bytes. */
  int compare(int position, BytesColumn other, int otherPosition) {
    long start = starts.get(position);
    long otherStart = other.starts.get(otherPosition);
    int length = requireFrom(start, position);
    int otherLength = other.requireFrom(otherStart, otherPosition);
    for (int i = 0; i < Math.min(length, otherLength); i++) {
      int difference =
          bytes.byteAt(offset + start + i) - other.bytes.byteAt(other.offset + otherStart + i);
      if (difference != 0) {
        return difference;
      }
    }
    return length - otherLength;
  }

  /** Verifies a position's string and returns its length. */
  private int requireFrom(long start, int position) {
    long end = starts.get(position + 1);
    // A reader in place learns only afterwards that the starts were damaged.
    if (end < start || offset + end > bytes.memory().byteSize()) {
      throw new CorruptDataException(bytes.name(), "string " + position + " is out of bounds");
    }
    bytes.require(offset + start, end - start);
    return (int) (end - start);
  }
}
