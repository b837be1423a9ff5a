package tessera.index.io;

import java.lang.foreign.Arena;
import java.util.Optional;

/**
 * What the writer of a segment works in. Each step has an arena of its own, so that only the
 * largest counts. What grows with the text rather than with the listings can go to a file. One
 * thread uses it.
 */
public interface Scratch {
  /** For a segment that is small enough to be built on the heap. */
  Scratch IN_MEMORY =
      new Scratch() {
        @Override
        public Arena newArena() {
          return Arena.ofConfined();
        }

        @Override
        public boolean mayKeep(long sizeBytes) {
          return true;
        }

        @Override
        public Optional<Spilled> spill(byte[] chunk) {
          return Optional.empty();
        }
      };

  /** A chunk that is on the disk. */
  @FunctionalInterface
  interface Spilled {
    /** Throws {@link CorruptDataException} unless it is as it was written. */
    byte[] read();
  }

  /** It gives zeroed memory, aligned for a long at most. The caller closes it. */
  Arena newArena();

  /** Whether a buffer should take so much more memory, rather than spill. */
  boolean mayKeep(long sizeBytes);

  /** Gives nothing if the disk has no room for it. */
  Optional<Spilled> spill(byte[] chunk);
}
