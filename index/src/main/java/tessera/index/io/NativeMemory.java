package tessera.index.io;

import java.lang.foreign.MemorySegment;

/**
 * Tells the compiler that memory is off the heap, so that reading it takes no call. Every check of
 * bounds and of liveness stays.
 *
 * <p>Otherwise it goes by what each place in the code has met so far. Where that is nothing yet, as
 * for a table that comes late, a loop keeps calls for good and takes three times as long. Where it
 * is both loaded and mapped bytes, each read is compiled twice. See
 * journal/what-the-compiler-sees.md.
 */
public final class NativeMemory {
  /** The JDK does not export it. Mapped memory is of a subclass. */
  private static final Class<? extends MemorySegment> CLASS = MemorySegment.NULL.getClass();

  private NativeMemory() {}

  /** The same bytes with the same lifetime, and if they are mapped, of the class of loaded ones. */
  static MemorySegment plain(MemorySegment memory) {
    return memory.isMapped() ? memory.reinterpret(memory.byteSize()) : memory;
  }

  /** The same memory, of any kind. Call it where it is read or copied, since a field forgets. */
  public static MemorySegment of(MemorySegment memory) {
    return CLASS.isInstance(memory) ? CLASS.cast(memory) : memory;
  }
}
