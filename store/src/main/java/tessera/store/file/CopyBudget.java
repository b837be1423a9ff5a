package tessera.store.file;

import java.util.concurrent.atomic.AtomicLong;
import tessera.index.io.BlockCache;

/**
 * The memory for verified copies. Segments that are loaded whole may take three quarters, and the
 * blocks of the others are cached in whatever they leave. Any thread.
 */
public final class CopyBudget {
  /** A segment is small if it takes no more than one part in this many. */
  private static final int SMALL_SHARE = 64;

  private final long limitBytes;
  private final AtomicLong wholeBytes = new AtomicLong();
  private final BlockCache cache;
  private volatile boolean isShort;

  CopyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    cache = new BlockCache(() -> limitBytes - wholeBytes.get());
  }

  /**
   * Notes what loading every segment would take. If that is too much, only small ones are loaded:
   * most of a large one is seldom read, and the cache makes better use of its memory.
   */
  public void expect(long allBytes) {
    isShort = allBytes > wholeLimitBytes();
  }

  /** Whether a segment of this size may be loaded now. */
  public boolean allows(long bytes) {
    return allows(bytes, wholeBytes.get());
  }

  public long usedBytes() {
    return wholeBytes.get() + cache.usedBytes();
  }

  BlockCache cache() {
    return cache;
  }

  /** Takes this much, or nothing. */
  boolean take(long bytes) {
    for (long used = wholeBytes.get(); allows(bytes, used); used = wholeBytes.get()) {
      if (wholeBytes.compareAndSet(used, used + bytes)) {
        cache.trim();
        return true;
      }
    }
    return false;
  }

  void giveBack(long bytes) {
    wholeBytes.addAndGet(-bytes);
  }

  private boolean allows(long bytes, long usedBytes) {
    return usedBytes + bytes <= wholeLimitBytes()
        && (!isShort || bytes <= limitBytes / SMALL_SHARE);
  }

  private long wholeLimitBytes() {
    return limitBytes - limitBytes / 4;
  }
}
