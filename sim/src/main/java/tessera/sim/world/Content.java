package tessera.sim.world;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/** The bytes of a sparse file. */
final class Content {
  static final int BLOCK_BYTES = 512;

  private final BitSet allocated = new BitSet();

  /** Zero from {@link #length} on. May be shorter than that, if the file ends in a hole. */
  private byte[] bytes = new byte[0];

  private int length;

  Content copy() {
    Content copy = new Content();
    copy.allocated.or(allocated);
    copy.bytes = bytes.clone();
    copy.length = length;
    return copy;
  }

  int length() {
    return length;
  }

  long allocatedBytes() {
    return (long) allocated.cardinality() * BLOCK_BYTES;
  }

  /** How many of the bytes to be written at this offset fit, given so much room for new blocks. */
  int fitting(int offset, int count, long roomBytes) {
    long room = roomBytes;
    for (int block = offset / BLOCK_BYTES; block < blocks(offset + count); block++) {
      if (!allocated.get(block)) {
        room -= BLOCK_BYTES;
        if (room < 0) {
          return Math.max(0, block * BLOCK_BYTES - offset);
        }
      }
    }
    return count;
  }

  void write(int offset, byte[] source) {
    int end = offset + source.length;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    System.arraycopy(source, 0, bytes, offset, source.length);
    allocated.set(offset / BLOCK_BYTES, blocks(end));
    length = Math.max(length, end);
  }

  void setLength(int next) {
    if (next < length) {
      Arrays.fill(bytes, Math.min(next, bytes.length), bytes.length, (byte) 0);
      allocated.clear(blocks(next), blocks(length));
    }
    length = next;
  }

  void read(int offset, MemorySegment into) {
    int from = Math.min(offset, bytes.length);
    long stored = Math.min(into.byteSize(), bytes.length - from);
    MemorySegment.copy(MemorySegment.ofArray(bytes), from, into, 0, stored);
    into.asSlice(stored).fill((byte) 0);
  }

  /** Changes a byte that lies before the last one that is not zero. False if there is none. */
  boolean flipByte(Dice dice) {
    int end = Math.min(length, bytes.length);
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    if (end > 0) {
      bytes[dice.nextInt(end)] ^= (byte) dice.between(1, 255);
    }
    return end > 0;
  }

  private static int blocks(int bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES);
  }
}
