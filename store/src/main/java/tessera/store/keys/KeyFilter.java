package tessera.store.keys;

import static tessera.store.file.ValueLayouts.LONG;

import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter that rules a key out of a run with one read, where a search takes about five.
 *
 * <p>A key sets three of the low 48 bits of one word. The top 16 are the word's own check, since a
 * bit that was lost would hide a key.
 */
final class KeyFilter {
  /** What a word says of a key. */
  enum Answer {
    ABSENT,
    PERHAPS,
    DAMAGED
  }

  private static final int KEYS_PER_WORD = 4;
  private static final int BITS = 48;
  private static final int NEVER_ZERO = 0xa5c3;

  private final MemorySegment words;
  private final long wordCount;

  KeyFilter(MemorySegment words) {
    this.words = words;
    this.wordCount = words.byteSize() / Long.BYTES;
  }

  static long sizeBytes(long keys) {
    return Math.ceilDiv(keys, KEYS_PER_WORD) * Long.BYTES;
  }

  /** The memory must have started as zeros. */
  void add(IdempotencyKey key) {
    long index = indexOf(key);
    words.setAtIndex(LONG, index, words.getAtIndex(LONG, index) | bitsOf(key));
  }

  /** Adds the checks, after the last key. */
  MemorySegment finish() {
    for (long index = 0; index < wordCount; index++) {
      long word = words.getAtIndex(LONG, index);
      words.setAtIndex(LONG, index, word | (check(word) << BITS));
    }
    return words;
  }

  Answer test(IdempotencyKey key) {
    long word = words.getAtIndex(LONG, indexOf(key));
    if (word >>> BITS != check(word)) {
      return Answer.DAMAGED;
    }
    return (bitsOf(key) & ~word) == 0 ? Answer.PERHAPS : Answer.ABSENT;
  }

  /** Ascends with the key, so that a merge fills the words in order. */
  private long indexOf(IdempotencyKey key) {
    return Math.unsignedMultiplyHigh(key.high() ^ Long.MIN_VALUE, wordCount);
  }

  private static long bitsOf(IdempotencyKey key) {
    return bit(key.low()) | bit(key.low() >>> 16) | bit(key.low() >>> 32);
  }

  private static long bit(long hash) {
    return 1L << (((hash & 0xffff) * BITS) >>> 16);
  }

  private static long check(long word) {
    return (word ^ (word >>> 16) ^ (word >>> 32) ^ NEVER_ZERO) & 0xffff;
  }
}
