package tessera.index.io;

import static tessera.index.io.HugePages.HUGE_PAGE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Shares huge pages among allocations that are too small to have their own: young segments,
 * journals and derived tables. Any thread.
 *
 * <p>It gives out the lowest free range that fits, so what is in use stays close together. A page
 * goes back to the system as soon as none of it is in use. All free memory reads as zero.
 */
final class PagePool {
  static final long UNIT_BYTES = 16 << 10;
  private static final int PAGE_UNITS = (int) (HUGE_PAGE_BYTES / UNIT_BYTES);
  private static final int REGION_UNITS = 64 * PAGE_UNITS;

  private static final MemorySegment ZEROS = MemorySegment.ofArray(new byte[(int) UNIT_BYTES]);

  private final Arena mappings;
  private final List<Region> regions = new ArrayList<>();

  /** Its address space lasts as long as the arena. */
  PagePool(Arena mappings) {
    this.mappings = mappings;
  }

  /** Zeroed memory, of up to 128 MiB, that comes back when the arena closes. */
  MemorySegment allocate(long sizeBytes, Arena arena) {
    int units = (int) Math.max(1, Math.ceilDiv(sizeBytes, UNIT_BYTES));
    if (units > REGION_UNITS) {
      throw new IllegalArgumentException(sizeBytes + " bytes");
    }
    for (int index = 0; ; index++) {
      Region region = region(index);
      int first = region.take(units);
      if (first >= 0) {
        return region
            .slice(first, first + units)
            .reinterpret(sizeBytes, arena, _ -> region.giveBack(first, first + units));
      }
    }
  }

  /** Of up to one unit. */
  static boolean isZero(MemorySegment memory) {
    return MemorySegment.mismatch(memory, 0, memory.byteSize(), ZEROS, 0, memory.byteSize()) < 0;
  }

  private synchronized Region region(int index) {
    if (index == regions.size()) {
      regions.add(new Region(HugePages.allocate(REGION_UNITS * UNIT_BYTES, mappings)));
    }
    return regions.get(index);
  }

  private static final class Region {
    private final MemorySegment memory;
    private final BitSet taken = new BitSet(REGION_UNITS);

    Region(MemorySegment memory) {
      this.memory = memory;
    }

    /** The first of so many units, or -1. */
    synchronized int take(int units) {
      for (int first = taken.nextClearBit(0); first + units <= REGION_UNITS; ) {
        int end = taken.nextSetBit(first);
        if (end < 0 || end - first >= units) {
          taken.set(first, first + units);
          return first;
        }
        first = taken.nextClearBit(end);
      }
      return -1;
    }

    void giveBack(int from, int to) {
      for (int page = from - from % PAGE_UNITS; page < to; page += PAGE_UNITS) {
        giveBack(page, Math.max(from, page), Math.min(to, page + PAGE_UNITS));
      }
    }

    /** One page at a time, so that a thread which allocates never waits long. */
    private synchronized void giveBack(int page, int from, int to) {
      taken.clear(from, to);
      boolean isUnused = taken.get(page, page + PAGE_UNITS).isEmpty();
      if (!isUnused || !HugePages.tryDiscard(slice(page, page + PAGE_UNITS))) {
        // Writing to a unit that has been wiped would take its memory again.
        IntStream.range(from, to)
            .mapToObj(unit -> slice(unit, unit + 1))
            .filter(unit -> !isZero(unit))
            .forEach(unit -> unit.fill((byte) 0));
      }
    }

    MemorySegment slice(int from, int to) {
      return memory.asSlice(from * UNIT_BYTES, (to - from) * UNIT_BYTES);
    }
  }
}
