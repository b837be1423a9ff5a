package tessera.index.write;

import static tessera.index.io.ShortBytes.word;
import static tessera.index.write.Document.TERM_HEADER_BYTES;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.ShortBytes;

/**
 * The distinct terms of a flush. Each is kept as a {@link Document} has it, without the headline
 * bit, and padded with zeros to whole <i>units</i> of two words. Nearly all fit in one, so they are
 * compared and copied without a loop. A term's number is that of its first unit.
 */
final class TermTable {
  private static final int UNIT_BYTES = 2 * Long.BYTES;

  /** So many are looked up together, so that their cache misses overlap. */
  private static final int GROUP = 128;

  // Secret, so that no seller can choose words that collide. No output depends on them.
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long OTHER_SEED = ThreadLocalRandom.current().nextLong();

  private final BytesRefBuilder units = new BytesRefBuilder();

  /** Numbers, or 0 if free. There are more than there can be terms. */
  private final int[] slots;

  private int size;

  // For each term of a group: where it is in its document, its first unit, and its home slot.
  private final int[] offsets = new int[GROUP];
  private final long[] firstWords = new long[GROUP];
  private final long[] secondWords = new long[GROUP];
  private final int[] homes = new int[GROUP];

  TermTable(int occurrences) {
    slots = new int[Math.addExact(occurrences, occurrences / 4 + 1)];
    ShortBytes.reserve(units, Math.multiplyExact(occurrences / 2 + 1, UNIT_BYTES));
    units.setLength(UNIT_BYTES); // No term has the number 0.
  }

  /** Adds a document's terms. For each it writes its number times two, plus its headline bit. */
  void addAll(Document document, int[] into, int first) {
    byte[] text = document.terms();
    for (int done = 0, at = 0; done < document.termCount(); done += GROUP) {
      int count = Math.min(GROUP, document.termCount() - done);
      at = readGroup(text, at, count);
      fetchHomes(count);
      for (int i = 0; i < count; i++) {
        into[first + done + i] = (numberOf(text, i) << 1) | Document.headlineBit(text, offsets[i]);
      }
    }
  }

  /** Every number is less than this. */
  int numberLimit() {
    return units.length() / UNIT_BYTES;
  }

  int[] numbers() {
    int[] numbers = new int[size];
    for (int i = 0, number = 1; i < size; i++) {
      numbers[i] = number;
      number += Math.ceilDiv(TERM_HEADER_BYTES + keyLength(number), UNIT_BYTES);
    }
    return numbers;
  }

  int keyLength(int number) {
    return Document.keyLength(units.bytes(), number * UNIT_BYTES);
  }

  /** Eight bytes of a key from some depth on, with any that lie past its end. */
  long keyWord(int number, int depth) {
    return word(units.bytes(), number * UNIT_BYTES + TERM_HEADER_BYTES + depth);
  }

  BytesRef key(int number) {
    return new BytesRef(units.bytes(), number * UNIT_BYTES + TERM_HEADER_BYTES, keyLength(number));
  }

  /** Brings some terms into the cache. See {@link PrefetchBatch}. */
  void fetch(int[] numbers, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += units.byteAt(numbers[i] * UNIT_BYTES);
    }
    PrefetchBatch.keep(sum);
  }

  /** Returns the offset of the term after them. */
  private int readGroup(byte[] text, int from, int count) {
    int at = from;
    for (int i = 0; i < count; i++) {
      int length = TERM_HEADER_BYTES + Document.keyLength(text, at);
      offsets[i] = at;
      firstWords[i] = word(text, at, length) & ~1L;
      secondWords[i] = word(text, at + Long.BYTES, length - Long.BYTES);
      long hash = mix(firstWords[i], secondWords[i]);
      for (int done = UNIT_BYTES; done < length; done += Long.BYTES) {
        hash = mix(hash, word(text, at + done, length - done));
      }
      homes[i] = (int) Math.unsignedMultiplyHigh(hash, slots.length);
      at += length;
    }
    return at;
  }

  /** Two rounds, since with some seeds one leaves similar keys in clusters. */
  private static long mix(long a, long b) {
    return foldedProduct(foldedProduct(a ^ SEED, b ^ OTHER_SEED), 0x9E37_79B9_7F4A_7C15L);
  }

  private static long foldedProduct(long a, long b) {
    return (a * b) ^ Math.multiplyHigh(a, b);
  }

  private void fetchHomes(int count) {
    byte[] bytes = units.bytes();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes[slots[homes[i]] * UNIT_BYTES];
    }
    PrefetchBatch.keep(sum);
  }

  private int numberOf(byte[] text, int inGroup) {
    for (int slot = homes[inGroup]; ; slot = slot + 1 == slots.length ? 0 : slot + 1) {
      int number = slots[slot];
      if (number == 0) {
        slots[slot] = add(text, inGroup);
        return slots[slot];
      } else if (holds(number * UNIT_BYTES, text, inGroup)) {
        return number;
      }
    }
  }

  private boolean holds(int start, byte[] text, int inGroup) {
    byte[] bytes = units.bytes();
    long difference = word(bytes, start) ^ firstWords[inGroup];
    if ((difference | (word(bytes, start + Long.BYTES) ^ secondWords[inGroup])) != 0) {
      return false;
    }
    int at = offsets[inGroup];
    int length = TERM_HEADER_BYTES + Document.keyLength(text, at);
    return length <= UNIT_BYTES
        || Arrays.equals(
            bytes, start + UNIT_BYTES, start + length, text, at + UNIT_BYTES, at + length);
  }

  private int add(byte[] text, int inGroup) {
    int start = units.length();
    int at = offsets[inGroup];
    int length = TERM_HEADER_BYTES + Document.keyLength(text, at);
    int padded = (length + UNIT_BYTES - 1) & -UNIT_BYTES;
    byte[] bytes = ShortBytes.reserve(units, padded);
    BitUtil.VH_LE_LONG.set(bytes, start, firstWords[inGroup]);
    BitUtil.VH_LE_LONG.set(bytes, start + Long.BYTES, secondWords[inGroup]);
    if (length > UNIT_BYTES) {
      System.arraycopy(text, at + UNIT_BYTES, bytes, start + UNIT_BYTES, length - UNIT_BYTES);
    }
    units.setLength(start + padded);
    size++;
    return start / UNIT_BYTES;
  }
}
