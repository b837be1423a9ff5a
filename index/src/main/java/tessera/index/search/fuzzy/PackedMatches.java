package tessera.index.search.fuzzy;

import java.util.Arrays;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Ascending docs with their grades, in about two bytes each.
 *
 * <pre>
 * the width of a field; the number of distinct grades; those grades
 * fields  for each doc, how far it is past the one before, and below that its grade's index
 * </pre>
 */
final class PackedMatches {
  private static final int SLOT_BITS = 8;
  private static final int MAX_GRADES = 1 << (SLOT_BITS - 1);

  private PackedMatches() {}

  /** Takes at least one doc. Returns false, with some appended, if they do not pack. */
  static boolean write(int[] docs, int[] grades, int count, IntsRefBuilder out) {
    int header = out.length();
    out.grow(header + 2 + MAX_GRADES + count + 2);
    int[] ints = out.ints();
    byte[] indexes = new byte[count];
    int gradeCount = number(grades, indexes, ints, header + 2);
    int gaps = docs[0];
    for (int i = 1; i < count; i++) {
      gaps |= docs[i] - docs[i - 1];
    }
    int gradeBits = bitsOf(gradeCount - 1);
    int width = bitsOf(gaps) + gradeBits;
    if (gradeCount < 0 || width >= Integer.SIZE) {
      return false;
    }
    ints[header] = width;
    ints[header + 1] = gradeCount;
    int at = header + 2 + gradeCount;
    long pending = 0;
    for (int i = 0, last = 0, bits = 0; i < count; last = docs[i++]) {
      pending |= (long) (((docs[i] - last) << gradeBits) | indexes[i]) << bits;
      bits += width;
      ints[at] = (int) pending;
      at += bits >>> 5;
      pending >>>= bits & Integer.SIZE;
      bits &= Integer.SIZE - 1;
    }
    ints[at] = (int) pending;
    ints[at + 1] = 0;
    out.setLength(at + 2);
    return true;
  }

  /** Fills two arrays from what was written at an index, and returns the index after that. */
  static int read(int[] ints, int header, int[] docs, int[] grades) {
    int width = ints[header];
    int gradeBits = bitsOf(ints[header + 1] - 1);
    int first = header + 2 + ints[header + 1];
    int mask = (1 << width) - 1;
    int bit = 0;
    for (int i = 0, doc = 0; i < docs.length; i++, bit += width) {
      int at = first + (bit >>> 5);
      long both = Integer.toUnsignedLong(ints[at]) | ((long) ints[at + 1] << Integer.SIZE);
      int field = (int) (both >>> (bit & (Integer.SIZE - 1))) & mask;
      doc += field >>> gradeBits;
      docs[i] = doc;
      grades[i] = ints[header + 2 + (field & ((1 << gradeBits) - 1))];
    }
    return first + (bit >>> 5) + 2;
  }

  /** Lists the distinct grades from an index on, and returns how many, or -1 for too many. */
  private static int number(int[] grades, byte[] indexes, int[] distinct, int first) {
    byte[] slots = new byte[1 << SLOT_BITS];
    Arrays.fill(slots, (byte) -1);
    int count = 0;
    for (int i = 0; i < indexes.length; i++) {
      int slot = (grades[i] * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
      while (slots[slot] >= 0 && distinct[first + slots[slot]] != grades[i]) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] < 0) {
        if (count == MAX_GRADES) {
          return -1;
        }
        distinct[first + count] = grades[i];
        slots[slot] = (byte) count++;
      }
      indexes[i] = slots[slot];
    }
    return count;
  }

  private static int bitsOf(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }
}
