package tessera.index.write;

import static tessera.index.io.ShortBytes.word;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.io.Loads;
import tessera.index.io.ShortBytes;

/** Numbers the distinct terms of a flush in the order in which they come, and keeps their keys. */
final class TermTable {
  // A record is a term's number, the length of its key, and the key.
  private static final int LENGTH_AT = Integer.BYTES;
  private static final int KEY_AT = LENGTH_AT + Short.BYTES;

  private static final int USUAL_RECORD_BYTES = 16;
  private static final int MAX_FIRST_GUESS = 1 << 16;

  // Secret, so that no seller can choose words that collide. No output depends on them.
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long OTHER_SEED = ThreadLocalRandom.current().nextLong();

  private final BytesRefBuilder records = new BytesRefBuilder();

  /** A hash in the high half, and in the low half where its record starts; 0 if free. */
  private long[] slots;

  private int size;

  TermTable(int occurrences) {
    int guess = Math.clamp(occurrences / 3, 2, MAX_FIRST_GUESS);
    slots = new long[Integer.highestOneBit(3 * guess)];
    ShortBytes.reserve(records, guess * USUAL_RECORD_BYTES);
  }

  /** Never 0. The key needs {@linkplain ShortBytes#SLACK slack}. */
  static int hash(byte[] key, int from, int length) {
    long hash = length;
    int done = 0;
    do {
      long first = word(key, from + done, length - done) ^ SEED;
      long second = word(key, from + done + Long.BYTES, length - done - Long.BYTES);
      second ^= (hash + 1) * OTHER_SEED;
      hash = (first * second) ^ Math.multiplyHigh(first, second);
      done += 2 * Long.BYTES;
    } while (done < length);
    return (int) (hash ^ (hash >>> Integer.SIZE)) | Integer.MIN_VALUE;
  }

  /** Brings into the cache what looking up some hashes will read. See {@link Loads}. */
  void fetchSlots(int[] hashes, int from, int to) {
    byte[] bytes = records.bytes();
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += bytes[(int) slots[hashes[i] & (slots.length - 1)]];
    }
    Loads.keep(sum);
  }

  void fetchRecords(int[] starts, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += records.byteAt(starts[i]) + records.byteAt(starts[i] + USUAL_RECORD_BYTES);
    }
    Loads.keep(sum);
  }

  /** The number of a key, which is added if it is new. */
  int numberOf(int hash, byte[] key, int from, int length) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      if ((int) (entry >>> Integer.SIZE) == hash && holds((int) entry, key, from, length)) {
        return numberAt((int) entry);
      } else if (entry == 0) {
        slots[slot] = ((long) hash << Integer.SIZE) | records.length();
        return add(key, from, length);
      }
    }
  }

  int size() {
    return size;
  }

  /** Where each record starts, by number. */
  int[] records() {
    int[] starts = new int[size];
    for (int number = 0, at = 0; number < size; number++, at += KEY_AT + keyLength(at)) {
      starts[number] = at;
    }
    return starts;
  }

  int numberAt(int record) {
    return (int) BitUtil.VH_LE_INT.get(records.bytes(), record);
  }

  int keyLength(int record) {
    return (short) BitUtil.VH_LE_SHORT.get(records.bytes(), record + LENGTH_AT);
  }

  /** Eight bytes of a key from some depth on, with any that lie past its end. */
  long keyWord(int record, int depth) {
    return word(records.bytes(), record + KEY_AT + depth);
  }

  BytesRef key(int record) {
    return new BytesRef(records.bytes(), record + KEY_AT, keyLength(record));
  }

  private boolean holds(int record, byte[] key, int from, int length) {
    long difference = keyLength(record) ^ length;
    for (int done = 0; difference == 0 && done < length; done += 2 * Long.BYTES) {
      difference = differenceAt(record, key, from, length, done);
      difference |= differenceAt(record, key, from, length, done + Long.BYTES);
    }
    return difference == 0;
  }

  private long differenceAt(int record, byte[] key, int from, int length, int depth) {
    return word(key, from + depth, length - depth)
        ^ word(records.bytes(), record + KEY_AT + depth, length - depth);
  }

  private int add(byte[] key, int from, int length) {
    int record = records.length();
    byte[] bytes = ShortBytes.reserve(records, KEY_AT + length);
    BitUtil.VH_LE_INT.set(bytes, record, size);
    BitUtil.VH_LE_SHORT.set(bytes, record + LENGTH_AT, (short) length);
    ShortBytes.copy(key, from, bytes, record + KEY_AT, length);
    records.setLength(record + KEY_AT + length);
    if (++size > slots.length / 4 * 3 - 1) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
