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

  /** Which positions have a stamp. */
  private final StampedBits stamped;

  private volatile int count;

  private Deletes(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    journal = Ints.allocate(segmentSize, arena);
    stamps = Ints.allocate(segmentSize, arena);
    stamped = new StampedBits(segmentSize, arena);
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
    if (stamped.newest(Objects.checkIndex(position, segmentSize)) != 0) {
      throw new IllegalArgumentException("position " + position + " is already deleted");
    }
    int n = count;
    journal.set(n, position);
    stamps.set(position, n + 1);
    stamped.set(position, 1, n + 1);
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
      stamped.set(journal.get(n), 0, n + 1);
    }
  }

  /** Whether the position is among the first {@code count} deletes. */
  public boolean contains(int position, int count) {
    return stamped.newest(position) != 0 && isStamped(position, count);
  }

  /** Removes from a batch the positions among the first {@code count} deletes. */
  int removeFrom(int[] batch, int batchCount, int count) {
    return count == 0
        ? batchCount
        : stamped.keep(batch, batchCount, 0, count, position -> !contains(position, count));
  }

  private boolean isStamped(int position, int count) {
    int stamp = stamps.get(position);
    return stamp != 0 && stamp <= count;
  }
}
