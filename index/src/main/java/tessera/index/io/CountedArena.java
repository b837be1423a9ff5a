package tessera.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongConsumer;

/** An arena that reports the size of all that is taken from it, {@link HugePages} included. */
public record CountedArena(Arena inner, LongConsumer taken) implements MeteredArena {
  @Override
  public MemorySegment allocate(long sizeBytes, long alignment) {
    MemorySegment memory = inner.allocate(sizeBytes, alignment);
    taken.accept(sizeBytes);
    return memory;
  }

  @Override
  public void adopt(MemorySegment memory) {
    taken.accept(memory.byteSize());
  }

  @Override
  public MemorySegment.Scope scope() {
    return inner.scope();
  }

  @Override
  public void close() {
    inner.close();
  }
}
