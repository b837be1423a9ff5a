package tessera.index.segment;

import java.lang.foreign.Arena;
import java.util.Objects;

/**
 * The deleted positions of one segment, in the order of their deletion, off the heap. A snapshot is
 * a count: it sees the first so many. One thread writes while any number read.
 *
 * <p>Readers need no fence beyond the one that published their count. A position that they must see
 * deleted is never written again. Any other has a stamp of 0 or above their count, whichever of the
 * writer's later stores they happen to see.
 */
public final class Deletes {
  private final int segmentSize;
  private final Ints journal;

  /** For each position, the count just after its deletion, or 0. */
  private final Ints stamps;

  /** Which positions have a stamp. It is 32 times smaller, so it is read first. */
  private final Longs stamped;

  private volatile int count;

  private Deletes(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    journal = Ints.allocate(segmentSize, arena);
    stamps = Ints.allocate(segmentSize, arena);
    stamped = Longs.allocateBits(segmentSize, arena);
  }

  /** Takes a little over 8 bytes a listing from an arena that gives zeroed memory. */
  public static Deletes allocate(int segmentSize, Arena arena) {
    return new Deletes(segmentSize, arena);
  }

  public int count() {
    return count;
  }

  /** Deletes a position that is not yet deleted. */
  public void add(int position) {
    if (stamped.bit(Objects.checkIndex(position, segmentSize)) != 0) {
      throw new IllegalArgumentException("position " + position + " is already deleted");
    }
    int n = count;
    journal.set(n, position);
    stamps.set(position, n + 1);
    stamped.setBit(position);
    count = n + 1;
  }

  /** The position that was deleted n-th, from 0. */
  public int get(int n) {
    return journal.get(Objects.checkIndex(n, count));
  }

  /** Undoes the deletes after the first {@code count}, which no reader may be seeing. */
  public void truncate(int count) {
    int before = this.count;
    Objects.checkFromToIndex(count, before, segmentSize);
    this.count = count;
    for (int n = count; n < before; n++) {
      stamps.set(journal.get(n), 0);
      stamped.clearBit(journal.get(n));
    }
  }

  /** Whether the position is among the first {@code count} deletes. */
  public boolean contains(int position, int count) {
    return deletedBit(position, count) != 0;
  }

  /** Removes from a batch the positions among the first {@code count} deletes. */
  int removeFrom(int[] batch, int batchCount, int count) {
    if (count == 0) {
      return batchCount;
    }
    int kept = 0;
    for (int i = 0; i < batchCount; i++) {
      int position = batch[i];
      batch[kept] = position;
      kept += 1 - deletedBit(position, count);
    }
    return kept;
  }

  /** Free of branches: a position without a stamp reads the first, which is in cache, in vain. */
  private int deletedBit(int position, int count) {
    int bit = stamped.bit(position);
    int stamp = stamps.get(position & -bit);
    return bit & (~((stamp - 1) | (count - stamp)) >>> (Integer.SIZE - 1));
  }
}
