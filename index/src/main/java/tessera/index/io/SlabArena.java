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
  private final Arena mappings = Arena.ofShared();
  private final Slabs slabs = new Slabs(bytes -> HugePages.allocateSlab(bytes, mappings));

  /** The alignment is at most that of a long. */
  @Override
  public synchronized MemorySegment allocate(long sizeBytes, long alignment) {
    return slabs.cut(sizeBytes, alignment);
  }

  @Override
  public MemorySegment.Scope scope() {
    return mappings.scope();
  }

  @Override
  public void close() {
    mappings.close();
  }
}
