package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A shared arena that cuts its allocations from mapped slabs. Any thread.
 *
 * <p>The JDK's arenas call {@code malloc} for each. A segment gathers thousands of small tables and
 * frees them all at once, and while the C library then hands those pages back to the system, every
 * search that allocates waits for its lock.
 */
public final class SlabArena implements Arena {
  private static final long FIRST_SLAB_BYTES = PagePool.UNIT_BYTES;
  private static final long LARGEST_SLAB_BYTES = 256 << 10;

  /** A larger allocation gets a slab to itself, so that little of a shared one is left over. */
  private static final long LARGEST_SHARED_BYTES = LARGEST_SLAB_BYTES / 4;

  private final Arena slabs = Arena.ofShared();
  private MemorySegment free = MemorySegment.NULL;
  private long slabBytes = FIRST_SLAB_BYTES / 2;

  /** The alignment is at most that of a long. */
  @Override
  public synchronized MemorySegment allocate(long sizeBytes, long alignment) {
    if (sizeBytes < 0 || alignment > Long.BYTES) {
      throw new IllegalArgumentException(sizeBytes + " bytes, aligned to " + alignment);
    }
    if (sizeBytes > LARGEST_SHARED_BYTES) {
      return HugePages.allocateSlab(sizeBytes, slabs);
    }
    long takenBytes = Math.max(1, Math.ceilDiv(sizeBytes, Long.BYTES)) * Long.BYTES;
    if (free.byteSize() < takenBytes) {
      slabBytes = Math.clamp(2 * slabBytes, takenBytes, LARGEST_SLAB_BYTES);
      free = HugePages.allocateSlab(slabBytes, slabs);
    }
    MemorySegment taken = free.asSlice(0, sizeBytes);
    free = free.asSlice(takenBytes);
    return taken;
  }

  @Override
  public MemorySegment.Scope scope() {
    return slabs.scope();
  }

  @Override
  public void close() {
    slabs.close();
  }
}
