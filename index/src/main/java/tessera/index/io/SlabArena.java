package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * An arena that cuts its allocations from mapped slabs. Any thread, unless it is confined.
 *
 * <p>The JDK's arenas call {@code malloc} for each. A segment gathers thousands of small tables and
 * frees them all at once, and while the C library then hands those pages back to the system, every
 * search that allocates waits for its lock.
 */
public final class SlabArena implements Arena {
  private final Arena mappings;
  private final Slabs slabs;

  public SlabArena() {
    this(Arena.ofShared());
  }

  private SlabArena(Arena mappings) {
    this.mappings = mappings;
    slabs = new Slabs(bytes -> HugePages.allocateSlab(bytes, mappings));
  }

  /** One for this thread alone, which closes without stopping the others. */
  public static SlabArena confined() {
    return new SlabArena(Arena.ofConfined());
  }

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
