package tessera.index.updates;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;
import tessera.index.io.HugePages;
import tessera.index.io.OffHeapLongs;
import tessera.index.io.PrefetchBatch;

/**
 * A bit for each doc, as of the newest change, from which a reader of any snapshot can tell whether
 * the bit is good for it. One thread writes while any number read.
 *
 * <p>A word holds 32 bits and, above them, the greatest stamp with which any of them was set. It is
 * read and written whole, so a reader needs no fence beyond the one that published its own stamp.
 * If the word's stamp is later than that, the reader is in <i>doubt</i> and asks the journals. At
 * two bits a listing this stays in the processor's cache, which the journals do not.
 */
public final class StampedBits {
  private static final int WORD_SHIFT = 5;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;
  private static final int DOCS_PER_LINE = PrefetchBatch.LINE_BYTES / Long.BYTES * Integer.SIZE;
  private static final long BITS = 0xFFFF_FFFFL;

  // Seen as ints, a vector of words has their bits in its even lanes.
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = LONGS.withLanes(int.class);
  private static final VectorMask<Integer> HOLD_BITS =
      VectorMask.fromLong(INTS, 0x5555_5555_5555_5555L);
  private static final VectorMask<Integer> UPPER_HALF =
      VectorMask.fromLong(INTS, -1L << LONGS.length());
  private static final VectorShuffle<Integer> EVEN_LANES =
      VectorShuffle.fromOp(INTS, lane -> 2 * lane % INTS.length());

  /**
   * Keeps the docs of a batch that have the wanted bit in the reader's snapshot, however slowly.
   */
  @FunctionalInterface
  public interface Exact {
    int keep(int[] batch, int count);
  }

  private final OffHeapLongs words;

  /** Takes zeroed memory of at least {@link #sizeBytes}. */
  public StampedBits(MemorySegment memory) {
    words = new OffHeapLongs(memory);
  }

  StampedBits(int size, Arena arena) {
    this(HugePages.allocate(sizeBytes(size), arena));
  }

  public static long sizeBytes(int size) {
    return 2L * Long.BYTES * Math.ceilDiv(size, Long.SIZE);
  }

  /** Puts older snapshots in doubt even if the bit stays, since it may have differed in between. */
  public void set(int doc, int bit, int stamp) {
    long word = words.get(doc >>> WORD_SHIFT);
    int bits = ((int) word & ~(1 << doc)) | (bit << doc);
    long latest = Math.max(stamp, stampOf(word));
    words.set(doc >>> WORD_SHIFT, (latest << Integer.SIZE) | Integer.toUnsignedLong(bits));
  }

  /** Sets the 64 bits of docs from {@code 64 * index} on, none of which has been set before. */
  public void setWord(int index, long bits, int stamp) {
    words.set(2L * index, ((long) stamp << Integer.SIZE) | (bits & BITS));
    words.set(2L * index + 1, ((long) stamp << Integer.SIZE) | (bits >>> Integer.SIZE));
  }

  /** The newest bit, as 0 or 1. */
  int newest(int doc) {
    return bitOf(words.get(doc >>> WORD_SHIFT), doc);
  }

  /** Keeps the docs whose bit, for the snapshot with this stamp, equals the wanted one. */
  public int keep(int[] batch, int count, int wanted, int seen, Exact exactly) {
    if (PrefetchBatch.areScattered(batch, count, DOCS_PER_LINE)) {
      PrefetchBatch.keep(load(batch, count));
    }
    int kept = keepUnlessRuledOut(batch, count, wanted ^ 1, seen);
    return kept >= 0 ? kept : exactly.keep(batch, ~kept);
  }

  /**
   * As {@link #keep}, for docs given as bits. Bit b of {@code docs[i]} stands for doc {@code 64 *
   * (firstWord + i) + b}.
   */
  public void and(int firstWord, long[] docs, int count, int wanted, int seen, Exact exactly) {
    long flip = wanted - 1L;
    for (int i = andWhileSure(firstWord, docs, 0, count, flip, seen); i < count; ) {
      long low = words.get(2L * (firstWord + i));
      long high = words.get(2L * (firstWord + i) + 1);
      if (Math.max(stampOf(low), stampOf(high)) > seen) {
        docs[i] = filterWord(firstWord + i, docs[i], exactly, new int[Long.SIZE]);
      } else {
        docs[i] &= ((low & BITS) | (high << Integer.SIZE)) ^ flip;
      }
      if (++i % LONGS.length() == 0) {
        i = andWhileSure(firstWord, docs, i, count, flip, seen);
      }
    }
  }

  /** Keeps those of 64 docs that pass a test, given room for them. */
  public static long filterWord(int index, long docs, Exact test, int[] batch) {
    int count = 0;
    for (long rest = docs; rest != 0; rest &= rest - 1) {
      batch[count++] = (index << 6) + Long.numberOfTrailingZeros(rest);
    }
    long passed = 0;
    for (int i = count == 0 ? 0 : test.keep(batch, count); i > 0; i--) {
      passed |= 1L << batch[i - 1];
    }
    return passed;
  }

  /** Loads the words of a batch, and returns a sum to {@link PrefetchBatch#keep}. */
  public int load(int[] batch, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += (int) words.get(batch[i] >>> WORD_SHIFT);
    }
    return sum;
  }

  /** Returns the count inverted if any doc was kept in doubt. */
  private int keepUnlessRuledOut(int[] batch, int count, int unwanted, int seen) {
    int kept = 0;
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long word = words.get(doc >>> WORD_SHIFT);
      int doubt = (seen - stampOf(word)) >>> SIGN_SHIFT;
      anyDoubt |= doubt;
      batch[kept] = doc;
      kept += (bitOf(word, doc) ^ unwanted) | doubt;
    }
    return kept ^ -anyDoubt;
  }

  /**
   * Goes a vector at a time from an index, and returns that of the first that it has left alone. An
   * aligned word is read whole, as it was written, also within a vector.
   */
  private int andWhileSure(int firstWord, long[] docs, int from, int count, long flip, int seen) {
    IntVector limits = IntVector.broadcast(INTS, seen).blend(Integer.MAX_VALUE, HOLD_BITS);
    int i = from;
    for (; i + LONGS.length() <= count; i += LONGS.length()) {
      long offset = 2L * Long.BYTES * (firstWord + i);
      IntVector low = vectorAt(offset);
      IntVector high = vectorAt(offset + INTS.vectorByteSize());
      if (low.max(high).compare(VectorOperators.GT, limits).anyTrue()) {
        break;
      }
      low.rearrange(EVEN_LANES)
          .blend(high.rearrange(EVEN_LANES), UPPER_HALF)
          .reinterpretAsLongs()
          .lanewise(VectorOperators.XOR, flip)
          .and(LongVector.fromArray(LONGS, docs, i))
          .intoArray(docs, i);
    }
    return i;
  }

  private IntVector vectorAt(long offset) {
    return LongVector.fromMemorySegment(LONGS, words.memory(), offset, ByteOrder.nativeOrder())
        .reinterpretAsInts();
  }

  private static int stampOf(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  private static int bitOf(long word, int doc) {
    return ((int) word >>> doc) & 1;
  }
}
