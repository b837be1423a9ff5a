package tessera.store.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CountedArena;

/** A sum of memory in use, which is also part of its parent's. Any thread. */
final class Account {
  private final @Nullable Account parent;
  private final AtomicLong bytes = new AtomicLong();

  Account(@Nullable Account parent) {
    this.parent = parent;
  }

  long bytes() {
    return bytes.get();
  }

  /** The same arena, whose memory counts here until it is freed. */
  CountedArena count(Arena arena) {
    Account own = new Account(this);
    var _ = MemorySegment.NULL.reinterpret(arena, _ -> own.add(-own.bytes()));
    return new CountedArena(arena, own::add);
  }

  private void add(long moreBytes) {
    for (Account account = this; account != null; account = account.parent) {
      account.bytes.addAndGet(moreBytes);
    }
  }
}
