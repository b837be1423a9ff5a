package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.function.IntPredicate;

/**
 * A bit for each position, as of the newest change, from which a reader of any snapshot can tell
 * whether the bit is good for it. One thread writes while any number read.
 *
 * <p>A word holds 32 bits and, above them, the greatest stamp with which any of them has changed.
 * It is read and written whole, so a reader needs no fence beyond the one that published its own
 * stamp. If the word's stamp is later than that, the reader is in <i>doubt</i> and asks the
 * journal. At two bits a listing this stays in the processor's cache, which the journals do not.
 */
final class StampedBits {
  private static final int WORD_SHIFT = 5;
  private static final int BIT_MASK = Integer.SIZE - 1;

  /** Marks a position of a batch that was kept in doubt. */
  private static final int DOUBT = Integer.MIN_VALUE;

  private final Longs words;

  StampedBits(int size, Arena arena) {
    words = Longs.allocateHuge(Math.ceilDiv(size, Integer.SIZE), arena);
  }

  void set(int position, int bit, int stamp) {
    long word = words.get(position >>> WORD_SHIFT);
    int bits = ((int) word & ~(1 << position)) | (bit << position);
    if (bits != (int) word) {
      long latest = Math.max(stamp, stampOf(word));
      words.set(position >>> WORD_SHIFT, (latest << Integer.SIZE) | Integer.toUnsignedLong(bits));
    }
  }

  /** The newest bit, as 0 or 1. */
  int newest(int position) {
    return bitOf(words.get(position >>> WORD_SHIFT), position);
  }

  /**
   * Keeps the positions whose bit, for the snapshot with this stamp, equals the wanted one.
   *
   * @param exactly says the same of one position, however slowly
   */
  int keep(int[] batch, int count, int wanted, int seen, IntPredicate exactly) {
    int kept = 0;
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int position = batch[i];
      long word = words.get(position >>> WORD_SHIFT);
      int doubt = (seen - stampOf(word)) & DOUBT;
      anyDoubt |= doubt;
      batch[kept] = position | doubt;
      kept += (bitOf(word, position) ^ wanted ^ 1) | (doubt >>> BIT_MASK);
    }
    return anyDoubt == 0 ? kept : settle(batch, kept, exactly);
  }

  /** As {@link #keep}, for bits that say which of some written ones have flipped. */
  int keepFlipping(
      Packed written, int[] batch, int count, int wanted, int seen, IntPredicate exactly) {
    int kept = 0;
    int anyDoubt = 0;
    for (int i = 0; i < count; i++) {
      int position = batch[i];
      long word = words.get(position >>> WORD_SHIFT);
      int doubt = (seen - stampOf(word)) & DOUBT;
      anyDoubt |= doubt;
      batch[kept] = position | doubt;
      int bit = bitOf(word, position) ^ written.bitRequired(position);
      kept += (bit ^ wanted ^ 1) | (doubt >>> BIT_MASK);
    }
    return anyDoubt == 0 ? kept : settle(batch, kept, exactly);
  }

  /** A pass of its own, since even a call that is never made keeps checks inside a loop. */
  private static int settle(int[] batch, int count, IntPredicate exactly) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int position = batch[i] & ~DOUBT;
      if (batch[i] >= 0 || exactly.test(position)) {
        batch[kept++] = position;
      }
    }
    return kept;
  }

  private static int stampOf(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  private static int bitOf(long word, int position) {
    return ((int) word >>> position) & 1;
  }
}
