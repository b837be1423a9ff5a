package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;

/** Cuts small allocations from slabs that double in size. One thread at a time. */
final class Slabs {
  private static final long FIRST_SLAB_BYTES = PagePool.UNIT_BYTES;
  private static final long LARGEST_SLAB_BYTES = 256 << 10;

  /** A larger allocation gets a slab to itself, so that little of a shared one is left over. */
  private static final long LARGEST_SHARED_BYTES = LARGEST_SLAB_BYTES / 4;

  private final LongFunction<MemorySegment> newSlab;
  private MemorySegment free = MemorySegment.NULL;
  private long slabBytes = FIRST_SLAB_BYTES / 2;

  Slabs(LongFunction<MemorySegment> newSlab) {
    this.newSlab = newSlab;
  }

  /** The alignment is at most that of a long. */
  MemorySegment cut(long sizeBytes, long alignment) {
    if (sizeBytes < 0 || alignment > Long.BYTES) {
      throw new IllegalArgumentException(sizeBytes + " bytes, aligned to " + alignment);
    }
    if (sizeBytes > LARGEST_SHARED_BYTES) {
      return newSlab.apply(sizeBytes);
    }
    long takenBytes = Math.max(1, Math.ceilDiv(sizeBytes, Long.BYTES)) * Long.BYTES;
    if (free.byteSize() < takenBytes) {
      slabBytes = Math.clamp(2 * slabBytes, takenBytes, LARGEST_SLAB_BYTES);
      free = newSlab.apply(slabBytes);
    }
    MemorySegment taken = free.asSlice(0, sizeBytes);
    free = free.asSlice(takenBytes);
    return taken;
  }
}
