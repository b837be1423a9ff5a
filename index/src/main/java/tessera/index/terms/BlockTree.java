package tessera.index.terms;

import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.util.BitUtil;

/**
 * A search tree over the first eight bytes of some of a dictionary's blocks. A node is one cache
 * line, and takes the place of three steps of a bisection with two misses each. Nodes are filled in
 * as searches first come to them, so a segment that is soon merged away pays for few. Thread-safe.
 */
public final class BlockTree {
  private static final int FAN_SHIFT = 3;
  private static final int FAN = 1 << FAN_SHIFT;

  /** The lowest level has one block in so many, and the rest is left to a bisection. */
  public static final int LEAF_SHIFT = 2;

  /** No key is all zeros, since no term is empty. */
  private static final long UNKNOWN = 0;

  private final TermDictionary dictionary;

  /** By level, from the leaves up: the head of each {@link #strideOf}-th block. */
  private final AtomicLongArray[] levels;

  public BlockTree(TermDictionary dictionary) {
    this.dictionary = dictionary;
    int height = 1;
    while ((long) FAN * strideOf(height - 1) < dictionary.blockCount()) {
      height++;
    }
    levels = new AtomicLongArray[height];
    for (int level = 0; level < height; level++) {
      levels[level] = new AtomicLongArray(Math.ceilDiv(dictionary.blockCount(), strideOf(level)));
    }
  }

  /** The first eight bytes of a key, as a number that orders keys if it is taken as unsigned. */
  public static long headOf(byte[] key, int length) {
    byte[] padded = new byte[Long.BYTES];
    System.arraycopy(key, 0, padded, 0, Math.min(length, Long.BYTES));
    return Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(padded, 0));
  }

  public int height() {
    return levels.length;
  }

  /** Loads the lines that {@link #descend} will read, and returns a sum to keep. */
  public long load(int level, int block) {
    AtomicLongArray heads = levels[level];
    int first = block / strideOf(level);
    return heads.getPlain(first) + heads.getPlain(Math.min(first + FAN, heads.length()) - 1);
  }

  /**
   * Goes down one level from a block, starting with 0 at the top. Returns the last block of that
   * level whose head is less than this one, or else the block that it came from.
   */
  public int descend(int level, int block, long head) {
    AtomicLongArray heads = levels[level];
    int stride = strideOf(level);
    int first = block / stride;
    int passed = 0;
    for (int i = first + 1; i < Math.min(first + FAN, heads.length()); i++) {
      long there = heads.getOpaque(i);
      if (there == UNKNOWN) {
        there = dictionary.headOf(i * stride);
        heads.setOpaque(i, there);
      }
      passed += Long.compareUnsigned(there, head) < 0 ? 1 : 0;
    }
    return block + passed * stride;
  }

  private static int strideOf(int level) {
    return 1 << (LEAF_SHIFT + FAN_SHIFT * level);
  }
}
