package tessera.index.search.fuzzy;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import tessera.index.io.Loads;
import tessera.index.io.Longs;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * A set of words that only grows, up to a fixed capacity. Any thread may add to it or read it, with
 * no lock.
 *
 * <p>It keeps no text. A table has a 64-bit hash of each word's key. A Bloom filter has every
 * spelling of each word, the letters that follow each start of those, and the letters that fill
 * each blank that could be made in one.
 */
final class KnownWords implements WordFilter {
  private static final int SLOTS_PER_WORD = 2;
  private static final int FILTER_LONGS_PER_WORD = 4;
  static final int BYTES_PER_WORD = (SLOTS_PER_WORD + FILTER_LONGS_PER_WORD) * Long.BYTES;

  /** A longer word sets more bits, and counts as several. */
  private static final int LETTERS_PER_WORD = 12;

  private static final int BITS_PER_SPELLING = 4;

  /** A set of letters is kept in so many neighbouring longs, turned differently in each. */
  private static final int LONGS_PER_SET = 3;

  private static final int BIT_INDEX_BITS = 6;

  private static final long EMPTY = 0;
  private static final VarHandle LONGS = ValueLayout.JAVA_LONG.varHandle();

  /** Random, so that no seller can write a word that is taken for another, or crowd one slot. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final long MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

  private final int capacity;
  private final Longs keys;
  private final Longs filter;
  private final AtomicInteger load = new AtomicInteger();

  /** The capacity is a power of two. The collector frees the memory, which is off the heap. */
  KnownWords(int capacity) {
    this.capacity = capacity;
    Arena arena = Arena.ofAuto();
    keys = Longs.allocateHuge((long) SLOTS_PER_WORD * capacity, arena);
    filter = Longs.allocateHuge((long) FILTER_LONGS_PER_WORD * capacity, arena);
  }

  int capacity() {
    return capacity;
  }

  boolean isFull() {
    return load.get() >= capacity;
  }

  /** The hash of a key, in an array with eight bytes to spare. It is never 0. */
  static long hashOfKey(byte[] key, int length) {
    long hash = SEED;
    for (int at = 0; at < length; at += Long.BYTES) {
      long bytes = (long) BitUtil.VH_LE_LONG.get(key, at);
      int surplus = Math.max(0, at + Long.BYTES - length);
      hash = fold(hash ^ (bytes << (Byte.SIZE * surplus)), MULTIPLIER);
    }
    return fold(hash + length, HASH_BASE) | 1;
  }

  /** Brings in the slots of some keys, so that the cache misses overlap. */
  void prefetchKeys(long[] keyHashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += keys.get(slotOf(keyHashes[i]));
    }
    Loads.keep(sum);
  }

  boolean contains(long keyHash) {
    for (int slot = slotOf(keyHash); ; slot = (slot + 1) & (SLOTS_PER_WORD * capacity - 1)) {
      long there = (long) LONGS.getAcquire(keys.memory(), (long) slot * Long.BYTES);
      if (there == keyHash || there == EMPTY) {
        return there == keyHash;
      }
    }
  }

  /** Returns false if there is no room. */
  boolean add(BytesRef key, long keyHash) {
    String word =
        new BytesRef(key.bytes, key.offset + Term.KIND_BYTES, key.length - Term.KIND_BYTES)
            .utf8ToString();
    if (isFull() || load.getAndAdd(Math.ceilDiv(word.length(), LETTERS_PER_WORD)) >= capacity) {
      return false;
    }
    Plurals.spellings(word).forEach(this::addSpelling);
    // The key comes last, so whoever finds it there can count on the filter.
    for (int slot = slotOf(keyHash); ; slot = (slot + 1) & (SLOTS_PER_WORD * capacity - 1)) {
      long there =
          (long) LONGS.compareAndExchange(keys.memory(), (long) slot * Long.BYTES, EMPTY, keyHash);
      if (there == keyHash || there == EMPTY) {
        return true;
      }
    }
  }

  @Override
  public void prefetch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += filter.get(longOf(mix(hashes[i]), 0));
    }
    Loads.keep(sum);
  }

  @Override
  public long nextLetters(char[] start, int length, long hash, int more) {
    return fillers(hash);
  }

  @Override
  public long fillers(long hash) {
    long mixed = mix(hash);
    long letters = ANY_LETTER;
    for (int i = 0; i < LONGS_PER_SET; i++) {
      letters &= Long.rotateRight(filter.get(longOf(mixed, i)), bitOf(mixed, i));
    }
    return letters;
  }

  @Override
  public boolean mayHaveSpelling(long hash) {
    long mixed = mix(hash);
    return (spellingBits(mixed) & ~filter.get(longOf(mixed, 0))) == 0;
  }

  @Override
  public void sift(List<Term> guesses, Set<Term> found) {
    long[] hashes = new long[guesses.size()];
    for (int i = 0; i < hashes.length; i++) {
      byte[] key = guesses.get(i).key();
      hashes[i] = hashOfKey(Arrays.copyOf(key, key.length + Long.BYTES), key.length);
    }
    prefetchKeys(hashes, hashes.length);
    for (int i = 0; i < hashes.length; i++) {
      if (contains(hashes[i])) {
        found.add(guesses.get(i));
      }
    }
  }

  private void addSpelling(String spelling) {
    int length = spelling.length();
    // The hash of each blank, then of each start, and then of the whole.
    long[] hashes = new long[2 * length + 1];
    long hash = EMPTY_HASH;
    for (int at = 0; at < length; at++) {
      hashes[length + at] = WordFilter.extend(hash, AND_MORE);
      hash = WordFilter.extend(hash, spelling.charAt(at));
    }
    hashes[2 * length] = hash;
    long factor = 1;
    for (int at = length - 1; at >= 0; at--) {
      hashes[at] = hash + (BLANK - spelling.charAt(at)) * factor;
      factor *= HASH_BASE;
    }
    prefetch(hashes, hashes.length);
    boolean needsStarts = length >= QueryWord.TWO_TYPOS_FROM_LETTERS - 2;
    for (int i = 0; i < (needsStarts ? 2 * length : length); i++) {
      addLetter(hashes[i], spelling.charAt(i % length));
    }
    set(longOf(mix(hash), 0), spellingBits(mix(hash)));
  }

  private void addLetter(long hash, char letter) {
    long mixed = mix(hash);
    for (int i = 0; i < LONGS_PER_SET; i++) {
      set(longOf(mixed, i), Long.rotateLeft(1L << letter, bitOf(mixed, i)));
    }
  }

  private void set(int index, long bits) {
    if ((bits & ~(long) LONGS.getAcquire(filter.memory(), (long) index * Long.BYTES)) != 0) {
      var _ = (long) LONGS.getAndBitwiseOr(filter.memory(), (long) index * Long.BYTES, bits);
    }
  }

  private int slotOf(long keyHash) {
    return (int) (keyHash >>> Integer.SIZE) & (SLOTS_PER_WORD * capacity - 1);
  }

  private int longOf(long mixed, int neighbour) {
    int mask = FILTER_LONGS_PER_WORD * capacity - 1;
    return ((int) (mixed >>> Integer.SIZE) ^ neighbour) & mask;
  }

  /** One of several places in a long. Shifts and rotations use only its low six bits. */
  private static int bitOf(long mixed, int which) {
    return (int) mixed >>> (BIT_INDEX_BITS * which);
  }

  private static long spellingBits(long mixed) {
    long bits = 0;
    for (int i = 0; i < BITS_PER_SPELLING; i++) {
      bits |= 1L << bitOf(mixed, i);
    }
    return bits;
  }

  private static long mix(long hash) {
    return fold(hash, HASH_BASE);
  }

  /** Mixes by laying the halves of a 128-bit product over each other. */
  private static long fold(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }
}
