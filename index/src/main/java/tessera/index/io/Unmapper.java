package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/**
 * Gives up large mappings a few megabytes at a time.
 *
 * <p>Linux holds a lock on the whole address space while it unmaps, which takes a tenth of a second
 * for each gigabyte or two. Every thread that maps memory or asks after a page waits for that lock,
 * so closing one merged segment at once would stop all of a node's searches.
 */
public final class Unmapper {
  /** A multiple of every size of page that is in use. */
  private static final long STEP_BYTES = 4 << 20;

  private Unmapper() {}

  /** Drops the pages of a mapped file, so that closing its arena has next to nothing to unmap. */
  public static void prepare(MemorySegment mapping) {
    if (mapping.isMapped()) {
      inSteps(mapping, MemorySegment::unload);
    }
  }

  static void inSteps(MemorySegment memory, Consumer<MemorySegment> release) {
    for (long at = 0; at < memory.byteSize(); at += STEP_BYTES) {
      release.accept(memory.asSlice(at, Math.min(STEP_BYTES, memory.byteSize() - at)));
      BackgroundWork.giveWay();
    }
  }
}
