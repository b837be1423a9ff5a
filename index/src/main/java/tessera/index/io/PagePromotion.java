package tessera.index.io;

import static tessera.index.io.HugePages.HUGE_PAGE_BYTES;

import java.lang.foreign.MemorySegment;

/** Moves memory that is in use from small pages to huge ones, until it is cancelled. */
final class PagePromotion implements Runnable {
  private final MemorySegment memory;
  private volatile boolean isCancelled;

  /** Takes whole huge pages, of no arena, since one cannot close while a call has its memory. */
  PagePromotion(MemorySegment memory) {
    this.memory = memory;
  }

  @Override
  public void run() {
    BackgroundWork.run(this::promoteAll);
  }

  private void promoteAll() {
    for (long at = 0; at < memory.byteSize() && !isCancelled; at += HUGE_PAGE_BYTES) {
      promote(memory.asSlice(at, HUGE_PAGE_BYTES));
      BackgroundWork.giveWay();
    }
  }

  /** Runs {@code unmap} once no page is being moved, and moves none afterwards. */
  void cancelThen(Runnable unmap) {
    isCancelled = true;
    synchronized (this) {
      unmap.run();
    }
  }

  private synchronized void promote(MemorySegment page) {
    if (!isCancelled) {
      HugePages.promote(page);
    }
  }
}
