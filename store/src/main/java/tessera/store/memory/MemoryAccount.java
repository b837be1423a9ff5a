package tessera.store.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CountedArena;
import tessera.index.io.SwappableArena;

/** A sum of memory in use, which is also part of its parent's. Any thread. */
public final class MemoryAccount {
  private final @Nullable MemoryAccount parent;
  private final AtomicLong bytes = new AtomicLong();

  MemoryAccount(@Nullable MemoryAccount parent) {
    this.parent = parent;
  }

  public long bytes() {
    return bytes.get();
  }

  /** The same arena, whose memory counts here until it is freed. */
  public CountedArena count(Arena arena) {
    return new CountedArena(arena, shareOf(arena)::add);
  }

  /** The same, but not while it is swapped out. */
  SwappableArena countSwappable(Arena arena) {
    return new SwappableArena(arena, shareOf(arena)::add);
  }

  private MemoryAccount shareOf(Arena arena) {
    MemoryAccount own = new MemoryAccount(this);
    var _ = MemorySegment.NULL.reinterpret(arena, _ -> own.add(-own.bytes()));
    return own;
  }

  /** For memory that no arena of the store gives. One thread calls it. */
  void set(long nowBytes) {
    add(nowBytes - bytes());
  }

  private void add(long moreBytes) {
    for (MemoryAccount account = this; account != null; account = account.parent) {
      account.bytes.addAndGet(moreBytes);
    }
  }
}
