package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** An arena that keeps track of its memory, and so must hear of what {@link HugePages} maps. */
sealed interface MeteredArena extends Arena permits CountedArena, SwappableArena {
  /** Takes in zeroed memory that has this arena's lifetime. */
  void adopt(MemorySegment memory);
}
