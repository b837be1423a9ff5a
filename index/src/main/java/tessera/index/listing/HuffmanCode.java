package tessera.index.listing;

import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A fixed Huffman code for JSON text in the Latin alphabet, at about five bits a byte. Being fixed,
 * it needs no table beside a short value, and a merge copies what it coded. Part of the format.
 *
 * <p>The code is canonical: bytes take ascending codes in order of length and then of value. Codes
 * are written from their first bit on, and fill each byte from its lowest bit.
 */
final class HuffmanCode {
  static final int MIN_BITS = 3;
  private static final int MAX_BITS = 12;

  /** The bytes of each length from {@link #MIN_BITS}, by their counts in English listings. */
  private static final String[] BY_LENGTH = {
    " ",
    "aeinort",
    "cdlsu",
    "\"fghmpy",
    ",-.bkvw",
    "012S",
    "35ABCDMPT[]x",
    "'()/46789:<>EFGHILNORW\\jqz\u00c3", // The last starts most accented letters in UTF-8.
    "!#$%&*+;=?@JKQUVXYZ^_`{|}~"
  };

  /** So many of the longest codes fit in a word beside the bits that are left of a byte. */
  private static final int STEPS_PER_WORD = (Long.SIZE - Byte.SIZE) / MAX_BITS;

  /** By byte: its code, first bit lowest, above a byte that holds the code's length. */
  private static final int[] CODES = new int[1 << Byte.SIZE];

  /** Each look-up waits for the one before, so a step decodes up to this many bytes at once. */
  private static final int BYTES_PER_STEP = 3;

  private static final int COUNT_SHIFT = 6;

  /**
   * By the next {@link #MAX_BITS} bits: the bytes whose codes they start with, above a byte that
   * holds how many bytes those are and, in its low six bits, the length of their codes.
   */
  private static final int[] STEPS = new int[1 << MAX_BITS];

  static {
    char[] first = new char[STEPS.length];
    int code = 0;
    for (int bits = MIN_BITS; bits <= MAX_BITS; bits++, code <<= 1) {
      for (int value = 0; value < CODES.length; value++) {
        if (lengthOf(value) == bits) {
          int reversed = Integer.reverse(code++) >>> (Integer.SIZE - bits);
          CODES[value] = (reversed << Byte.SIZE) | bits;
          for (int next = reversed; next < first.length; next += 1 << bits) {
            first[next] = (char) value;
          }
        }
      }
    }
    Arrays.setAll(STEPS, next -> step(next, first));
  }

  private HuffmanCode() {}

  /** Appends the code of some text, filled out to a byte. */
  static void encode(byte[] text, int from, int length, BytesRefBuilder to) {
    to.grow(to.length() + Math.ceilDiv(length * MAX_BITS, Byte.SIZE) + Long.BYTES);
    byte[] out = to.bytes();
    int at = to.length();
    long pending = 0;
    int pendingBits = 0;
    for (int i = from, end = from + length; i < end; ) {
      long codes = 0;
      int bits = 0;
      // A loop of a fixed length is unrolled, and its work overlaps that of the word before.
      for (int step = 0; step < STEPS_PER_WORD; step++, i++) {
        int code = i < end ? CODES[text[i] & 0xFF] : 0;
        codes |= (long) (code >>> Byte.SIZE) << bits;
        bits += code & 0xFF;
      }
      pending |= codes << pendingBits;
      pendingBits += bits;
      BitUtil.VH_LE_LONG.set(out, at, pending);
      at += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    to.setLength(at + Integer.signum(pendingBits));
  }

  /** Appends the {@code length} bytes whose code starts at {@code from}. */
  static void decode(byte[] code, int from, int length, BytesRefBuilder to) {
    Objects.checkIndex(length, (long) (code.length - from) * Byte.SIZE + 1); // No code is empty.
    to.grow(to.length() + length + STEPS_PER_WORD * BYTES_PER_STEP + Integer.BYTES);
    byte[] out = to.bytes();
    int end = to.length() + length;
    int bitsRead = 0;
    // The last round may decode past the end, into the slack.
    for (int at = to.length(); at < end; ) {
      long word = wordAt(code, from + (bitsRead >>> 3)) >>> (bitsRead & 7);
      for (int i = 0; i < STEPS_PER_WORD; i++) {
        int step = STEPS[(int) word & (STEPS.length - 1)];
        BitUtil.VH_LE_INT.set(out, at, step >>> Byte.SIZE);
        word >>>= step; // A shift takes only the low six bits.
        bitsRead += step & ((1 << COUNT_SHIFT) - 1);
        at += (step & 0xFF) >>> COUNT_SHIFT;
      }
    }
    to.setLength(end);
  }

  private static long wordAt(byte[] bytes, int offset) {
    return offset + Long.BYTES <= bytes.length
        ? (long) BitUtil.VH_LE_LONG.get(bytes, offset)
        : (long) BitUtil.VH_LE_LONG.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
  }

  /** The entry of {@link #STEPS} for some bits, given the first byte that any bits stand for. */
  private static int step(int next, char[] first) {
    int bytes = 0;
    int count = 0;
    int bits = 0;
    for (; count < BYTES_PER_STEP; count++) {
      int value = first[next >>> bits];
      if (bits + (CODES[value] & 0xFF) > MAX_BITS) {
        break;
      }
      bytes |= value << (Byte.SIZE * count);
      bits += CODES[value] & 0xFF;
    }
    return (bytes << Byte.SIZE) | (count << COUNT_SHIFT) | bits;
  }

  private static int lengthOf(int value) {
    int index = 0;
    while (index < BY_LENGTH.length && BY_LENGTH[index].indexOf(value) < 0) {
      index++;
    }
    return MIN_BITS + index;
  }
}
