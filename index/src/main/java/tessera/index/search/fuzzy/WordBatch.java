package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import tessera.index.terms.Term;

/**
 * The keys of some words, hashed and laid out as {@link KnownWords} keeps them: in whole longs,
 * filled out with at least one zero byte. No word has that byte, so no key's longs start another's.
 */
final class WordBatch {
  /** Random, so that no seller can write words that crowd one slot. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  final long[] hashes;

  /** The longs of each key lie from its start to the next one's. */
  final int[] starts;

  long[] text;
  int count;

  WordBatch(int capacity) {
    hashes = new long[capacity];
    starts = new int[capacity + 1];
    text = new long[2 * capacity];
  }

  /**
   * Takes a key from an array with eight bytes to spare. It leaves out a word with a digit, which
   * no typo finds, and which most words of a large dictionary are.
   */
  void addUnlessDigit(byte[] key, int length) {
    int end = starts[count];
    text = ArrayUtil.grow(text, end + length / Long.BYTES + 1);
    long hash = SEED;
    long digits = 0;
    for (int at = 0; at <= length; at += Long.BYTES) {
      long bytes = (long) BitUtil.VH_LE_LONG.get(key, at);
      bytes &= length - at >= Long.BYTES ? -1 : (1L << (Byte.SIZE * (length - at))) - 1;
      // Only a digit becomes a byte below ten, whose top bit the subtraction then sets.
      long fromZero = bytes ^ ('0' * EACH_BYTE);
      digits |= (fromZero - 10 * EACH_BYTE) & ~fromZero & (EACH_BYTE << 7);
      hash = WordFilter.fold(hash ^ bytes, MULTIPLIER);
      text[end++] = bytes;
    }
    hashes[count] = WordFilter.fold(hash, WordFilter.HASH_BASE);
    starts[count + 1] = end;
    count += digits == 0 ? 1 : 0;
  }

  /** The key's length in bytes. */
  int length(int index) {
    int padding = Long.numberOfLeadingZeros(text[starts[index + 1] - 1]) / Byte.SIZE;
    return (starts[index + 1] - starts[index]) * Long.BYTES - padding;
  }

  String word(int index) {
    byte[] key = new byte[(starts[index + 1] - starts[index]) * Long.BYTES];
    for (int at = 0; at < key.length; at += Long.BYTES) {
      BitUtil.VH_LE_LONG.set(key, at, text[starts[index] + at / Long.BYTES]);
    }
    return new String(key, Term.KIND_BYTES, length(index) - Term.KIND_BYTES, UTF_8);
  }
}
