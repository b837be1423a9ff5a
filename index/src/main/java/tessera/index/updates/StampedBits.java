package tessera.index.updates;

import java.lang.foreign.Arena;
import java.util.function.IntPredicate;
import tessera.index.io.Longs;

/**
 * A bit for each doc, as of the newest change, from which a reader of any snapshot can tell whether
 * the bit is good for it. One thread writes while any number read.
 *
 * <p>A word holds 32 bits and, above them, the greatest stamp with which any of them has changed.
 * It is read and written whole, so a reader needs no fence beyond the one that published its own
 * stamp. If the word's stamp is later than that, the reader is in <i>doubt</i> and asks the
 * journal. At two bits a listing this stays in the processor's cache, which the journals do not.
 */
public final class StampedBits {
  private static final int WORD_SHIFT = 5;
  private static final int BIT_MASK = Integer.SIZE - 1;

  /** Marks a doc of a batch that was kept in doubt. */
  private static final int DOUBT = Integer.MIN_VALUE;

  private final Longs words;

  StampedBits(int size, Arena arena) {
    words = Longs.allocateHuge(Math.ceilDiv(size, Integer.SIZE), arena);
  }

  void set(int doc, int bit, int stamp) {
    long word = words.get(doc >>> WORD_SHIFT);
    int bits = ((int) word & ~(1 << doc)) | (bit << doc);
    if (bits != (int) word) {
      long latest = Math.max(stamp, stampOf(word));
      words.set(doc >>> WORD_SHIFT, (latest << Integer.SIZE) | Integer.toUnsignedLong(bits));
    }
  }

  /** The newest bit, as 0 or 1. */
  int newest(int doc) {
    return bitOf(words.get(doc >>> WORD_SHIFT), doc);
  }

  /**
   * Keeps the docs whose bit, for the snapshot with this stamp, equals the wanted one.
   *
   * @param exactly says the same of one doc, however slowly
   */
  int keep(int[] batch, int count, int wanted, int seen, IntPredicate exactly) {
    int kept = 0;
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long word = words.get(doc >>> WORD_SHIFT);
      int doubt = (seen - stampOf(word)) & DOUBT;
      anyDoubt |= doubt;
      batch[kept] = doc | doubt;
      kept += (bitOf(word, doc) ^ wanted ^ 1) | (doubt >>> BIT_MASK);
    }
    return anyDoubt == 0 ? kept : settle(batch, kept, exactly);
  }

  /** A pass of its own, since even a call that is never made keeps checks inside a loop. */
  private static int settle(int[] batch, int count, IntPredicate exactly) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int doc = batch[i] & ~DOUBT;
      if (batch[i] >= 0 || exactly.test(doc)) {
        batch[kept++] = doc;
      }
    }
    return kept;
  }

  private static int stampOf(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  private static int bitOf(long word, int doc) {
    return ((int) word >>> doc) & 1;
  }
}
