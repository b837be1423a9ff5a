package tessera.index.updates;

import java.lang.foreign.Arena;
import java.util.Arrays;
import tessera.index.io.Longs;

/**
 * What each of a segment's patches overwrote, off the heap, in chunks that are taken as it grows.
 * An entry is named by its stamp, from 1, and is never written twice. One thread appends.
 */
public final class UndoJournal {
  private static final int LONGS_PER_ENTRY = 2;
  private static final int MIN_CHUNK_ENTRIES = 16;
  private static final int MAX_CHUNK_ENTRIES = 16_384;
  private static final int MAX_DEPTH = Character.MAX_VALUE;

  private final Arena arena;
  private final int chunkShift;
  private volatile Longs[] chunks = {};
  private int lastStamp;

  UndoJournal(int segmentSize, Arena arena) {
    this.arena = arena;
    int chunkEntries = Math.clamp(segmentSize / 8, MIN_CHUNK_ENTRIES, MAX_CHUNK_ENTRIES);
    chunkShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(chunkEntries));
  }

  /** Returns the new entry's stamp. */
  int append(int ordinal, int doc, long overwritten) {
    int depth = Math.min(MAX_DEPTH, depth(Slot.stamp(overwritten)) + 1);
    int chunk = lastStamp >>> chunkShift;
    if (chunk == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunk + 1);
    }
    Longs[] all = chunks;
    if (all[chunk] == null) {
      all[chunk] = Longs.allocate((long) LONGS_PER_ENTRY << chunkShift, arena);
    }
    lastStamp = Math.incrementExact(lastStamp);
    all[chunk].set(offsetOf(lastStamp), overwritten);
    all[chunk].set(
        offsetOf(lastStamp) + 1,
        ((long) doc << Integer.SIZE) | ((long) ordinal << Character.SIZE) | depth);
    return lastStamp;
  }

  /** The {@link Slot} as it was before this entry. */
  public long overwritten(int stamp) {
    return read(stamp, 0);
  }

  public int doc(int stamp) {
    return (int) (read(stamp, 1) >>> Integer.SIZE);
  }

  public int ordinal(int stamp) {
    return (int) read(stamp, 1) >>> Character.SIZE;
  }

  /** How many patches of the same value lead up to this stamp, which may be 0. */
  int depth(int stamp) {
    return stamp == 0 ? 0 : (int) read(stamp, 1) & MAX_DEPTH;
  }

  private long read(int stamp, int part) {
    return chunks[(stamp - 1) >>> chunkShift].get(offsetOf(stamp) + part);
  }

  private long offsetOf(int stamp) {
    return (long) ((stamp - 1) & ((1 << chunkShift) - 1)) * LONGS_PER_ENTRY;
  }
}
