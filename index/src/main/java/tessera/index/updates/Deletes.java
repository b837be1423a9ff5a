package tessera.index.updates;

import java.lang.foreign.Arena;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapInts;
import tessera.index.io.SwappableArena;

/**
 * The deleted docs of one segment, in the order of their deletion, off the heap. A snapshot is a
 * count: it sees the first so many. One thread writes while any number read.
 *
 * <p>Readers need no fence beyond the one that published their count. A doc that they must see
 * deleted is never written again. Any other has a stamp of 0 or above their count, whichever of the
 * writer's later stores they happen to see.
 */
public final class Deletes {
  private final int segmentSize;
  private final @Nullable SwappableArena home;
  private final OffHeapInts journal;

  /** For each doc, the count just after its deletion, or 0. */
  private final OffHeapInts stamps;

  /** Which docs have a stamp. */
  private final StampedBits stamped;

  private volatile int count;

  private Deletes(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    home = SwappableArena.of(arena);
    journal = OffHeapInts.allocate(segmentSize, arena);
    stamps = OffHeapInts.allocateGradually(segmentSize, arena);
    stamped = new StampedBits(segmentSize, arena);
  }

  /** Takes a little over 8 bytes a listing from an arena that gives zeroed memory. */
  public static Deletes allocate(int segmentSize, Arena arena) {
    return new Deletes(segmentSize, arena);
  }

  public int count() {
    return count;
  }

  /** Deletes a doc that is not yet deleted. */
  public void add(int doc) {
    require();
    if (stamped.newest(Objects.checkIndex(doc, segmentSize)) != 0) {
      throw new IllegalArgumentException("doc " + doc + " is already deleted");
    }
    int n = count;
    journal.set(n, doc);
    stamps.set(doc, n + 1);
    stamped.set(doc, 1, n + 1);
    count = n + 1;
  }

  /** The doc that was deleted n-th, from 0. */
  public int get(int n) {
    require();
    return journal.get(Objects.checkIndex(n, count));
  }

  /** Undoes the deletes after the first {@code count}, which no reader may be seeing. */
  public void truncate(int count) {
    require();
    int before = this.count;
    Objects.checkFromToIndex(count, before, segmentSize);
    this.count = count;
    for (int n = count; n < before; n++) {
      stamps.set(journal.get(n), 0);
      stamped.set(journal.get(n), 0, n + 1);
    }
  }

  /** Whether the doc is among the first {@code count} deletes. */
  public boolean contains(int doc, int count) {
    require();
    return stamped.newest(doc) != 0 && isStamped(doc, count);
  }

  /** Removes from a batch the docs among the first {@code count} deletes. */
  public int removeFrom(int[] batch, int batchCount, int count) {
    require();
    return count == 0 ? batchCount : stamped.keep(batch, batchCount, 0, count, exactly(count));
  }

  /** As {@link #removeFrom}, for docs given as in {@link StampedBits#and}. */
  public void removeFromWords(int firstWord, long[] docs, int wordCount, int count) {
    if (count > 0) {
      require();
      stamped.and(firstWord, docs, wordCount, 0, count, exactly(count));
    }
  }

  /** As {@link StampedBits#load}, for {@link #removeFrom}. */
  public int load(int[] batch, int batchCount) {
    return stamped.load(batch, batchCount);
  }

  /** See {@link SwappableArena#require}. */
  private void require() {
    if (home != null) {
      home.require();
    }
  }

  private StampedBits.Exact exactly(int count) {
    return (batch, batchCount) -> {
      int kept = 0;
      for (int i = 0; i < batchCount; i++) {
        batch[kept] = batch[i];
        kept += contains(batch[i], count) ? 0 : 1;
      }
      return kept;
    };
  }

  private boolean isStamped(int doc, int count) {
    int stamp = stamps.get(doc);
    return stamp != 0 && stamp <= count;
  }
}
