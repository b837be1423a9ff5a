package tessera.store.file;

import java.util.concurrent.atomic.AtomicLong;

/** How much memory is left for loaded segments. Any thread. */
public final class CopyBudget {
  private final long limitBytes;
  private final AtomicLong freeBytes;

  CopyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    freeBytes = new AtomicLong(limitBytes);
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  public long usedBytes() {
    return limitBytes - freeBytes();
  }

  /** Takes this much, or nothing. */
  boolean take(long bytes) {
    return freeBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes;
  }

  void giveBack(long bytes) {
    freeBytes.addAndGet(bytes);
  }
}
