package tessera.store.file;

import java.util.concurrent.atomic.AtomicLong;

/** How much memory is left for loaded segments. Any thread. */
public final class CopyBudget {
  private final AtomicLong freeBytes;

  CopyBudget(long limitBytes) {
    freeBytes = new AtomicLong(limitBytes);
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  /** Takes this much, or nothing. */
  boolean take(long bytes) {
    return freeBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes;
  }

  void giveBack(long bytes) {
    freeBytes.addAndGet(bytes);
  }
}
