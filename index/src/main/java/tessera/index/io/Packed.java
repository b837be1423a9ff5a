package tessera.index.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntToLongFunction;

/**
 * Unsigned numbers of one width, bit-packed, each read with one load.
 *
 * <pre>
 * section   the numbers, low bits first, filled out to a byte
 * contents  offset, width in bits: 0 to 57, or 64
 * </pre>
 */
public final class Packed {
  /** The widest number that fits in one word wherever in a byte it starts. */
  private static final int MAX_UNALIGNED_WIDTH = Long.SIZE - 7;

  private final CheckedBytes bytes;
  private final long offset;
  private final int width;
  private final long mask;

  public Packed(CheckedBytes bytes, long offset, int width) {
    this.bytes = bytes;
    this.offset = offset;
    this.width = width;
    this.mask = width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  public static Packed open(Varints.Reader contents) {
    return new Packed(contents.bytes(), contents.nextLong(), contents.nextInt());
  }

  /** Writes {@code count} numbers, none above {@code max} as unsigned. */
  public static void write(SegmentOutput out, int count, long max, IntToLongFunction numbers)
      throws IOException {
    int width = widthFor(max);
    out.describe(out.offset());
    out.describe(width);
    for (int i = 0; width > 0 && i < count; i++) {
      out.writeBits(numbers.applyAsLong(i), width);
    }
    out.endBits();
  }

  public static int widthFor(long max) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(max);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  /** False if every number is 0, or none was written. */
  public boolean hasWidth() {
    return width > 0;
  }

  public long get(int index) {
    require(index);
    return getRequired(index);
  }

  /** Two numbers that fit in an int: this one, and the next in the high half. */
  long pair(int index) {
    bytes.require(offsetOf(index), Long.BYTES + Integer.BYTES);
    return getRequired(index) | (getRequired(index + 1) << Integer.SIZE);
  }

  /** Verifies a batch ahead, so that the loop over it need make no calls. */
  public void require(int[] indexes, int count) {
    if (bytes.isCached()) {
      BlockBatch blocks = new BlockBatch();
      for (int i = 0; i < count; i++) {
        blocks.add(bytes, offsetOf(indexes[i]), Long.BYTES);
      }
      blocks.fetch();
    }
    if (!bytes.isLoaded()) {
      for (int i = 0; i < count; i++) {
        require(indexes[i]);
      }
    }
  }

  /**
   * As {@link #require}, and also brings the numbers into the cache, as {@link PrefetchBatch}
   * would.
   */
  public void fetch(int[] indexes, int count) {
    require(indexes, count);
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes.byteAt(offsetOf(indexes[i]));
    }
    PrefetchBatch.keep(sum);
  }

  public long getRequired(int index) {
    long bit = (long) index * width;
    return (bytes.longAt(offset + (bit >>> 3)) >>> (bit & 7)) & mask;
  }

  /** As {@link #getRequired}, from {@code indexes[i]} to {@code into[i]}, for a range of i. */
  public void gatherRequired(int[] indexes, int from, int to, long[] into) {
    gatherBits(indexes, from, to, into, mask);
  }

  /** The same, with each number's successor in the high half. They must fit in an int. */
  public void gatherPairsRequired(int[] indexes, int from, int to, long[] into) {
    if (windowLength() < 2) {
      for (int i = from; i < to; i++) {
        into[i] = getRequired(indexes[i]) | (getRequired(indexes[i] + 1) << Integer.SIZE);
      }
      return;
    }
    gatherBits(indexes, from, to, into, (mask << width) | mask);
    for (int i = from; i < to; i++) {
      into[i] = (into[i] & mask) | (into[i] >>> width << Integer.SIZE);
    }
  }

  private void gatherBits(int[] indexes, int from, int to, long[] into, long wanted) {
    MemorySegment memory = bytes.memory();
    long firstBit = offset * Byte.SIZE;
    long stride = width;
    for (int i = from; i < to; i++) {
      long bit = firstBit + indexes[i] * stride;
      into[i] = (memory.get(CheckedBytes.U64, bit >>> 3) >>> (bit & 7)) & wanted;
    }
  }

  public int width() {
    return width;
  }

  /** How many consecutive numbers one {@link #windowRequired} surely holds. */
  public int windowLength() {
    return MAX_UNALIGNED_WIDTH / Math.max(1, width);
  }

  /** The bits from a number on. Those of numbers that were not required mean nothing. */
  public long windowRequired(int index) {
    long bit = (long) index * width;
    return bytes.longAt(offset + (bit >>> 3)) >>> (bit & 7);
  }

  /** Whether nothing need be required. */
  public boolean isLoaded() {
    return bytes.isLoaded();
  }

  /** As {@link #getRequired}, for a width of 1. */
  public int bitRequired(int index) {
    return bytes.bitAt(offset, index);
  }

  /** Sets {@code into[i]} to the number at {@code indexes[i]}. */
  public void gather(int[] indexes, int count, long[] into) {
    fetch(indexes, count);
    for (int i = 0; i < count; i++) {
      into[i] = getRequired(indexes[i]);
    }
  }

  /** Reads consecutive numbers, which fit in an int. */
  public void read(int from, int[] into, int at, int count) {
    long start = ((long) from * width) >>> 3;
    bytes.require(offset + start, ((((long) from + count) * width) >>> 3) - start + 1);
    for (int i = 0; i < count; i++) {
      into[at + i] = (int) getRequired(from + i);
    }
  }

  /** The offset of the byte in which a number starts. */
  public long offsetOf(int index) {
    return offset + (((long) index * width) >>> 3);
  }

  /** Loads a number's cache line, and returns a sum to {@link PrefetchBatch#keep}. */
  public int load(int index) {
    return bytes.byteAt(offsetOf(index));
  }

  public void addTo(PrefetchBatch prefetch, int index) {
    prefetch.add(bytes, offsetOf(index));
  }

  /** Verifies a number, and all of its {@linkplain #windowRequired window}. */
  public void require(int index) {
    bytes.require(offsetOf(index), Long.BYTES);
  }
}
