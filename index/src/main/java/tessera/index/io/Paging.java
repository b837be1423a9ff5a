package tessera.index.io;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Brings in just the pages that a scattered read of a mapped file needs. Any thread.
 *
 * <p>A page fault reads up to megabytes around its page, which suits a merge and ruins a search.
 * Asking first whether a page is in memory takes a system call, so that is done for every read only
 * while pages are being found missing, and otherwise for a sample.
 */
public final class Paging {
  private static final int SAMPLED_ONE_IN = 64;
  private static final int CHECKS_AFTER_A_MISS = 4_096;

  /** A smaller file is in memory because it is new, or soon will be. */
  private static final long MIN_FILE_BYTES = 16 << 20;

  private final String name;
  private final MemorySegment file;
  private final boolean worthwhile;

  /** Threads race for it, since it need not be exact. */
  private int checksLeft = SAMPLED_ONE_IN;

  Paging(String name, MemorySegment file) {
    this.name = name;
    this.file = file;
    worthwhile = file.isMapped() && file.byteSize() >= MIN_FILE_BYTES;
  }

  /** Whether the next read should call {@link #fetch} first. */
  public boolean isDue() {
    return worthwhile
        && (checksLeft > 0 || ThreadLocalRandom.current().nextInt(SAMPLED_ONE_IN) == 0);
  }

  public void fetch(long offset, long length) {
    MemorySegment wanted = file.asSlice(offset, length);
    if (wanted.isLoaded()) {
      checksLeft = Math.max(0, checksLeft - 1);
    } else {
      checksLeft = CHECKS_AFTER_A_MISS;
      try {
        wanted.load();
      } catch (InternalError fault) {
        throw MappedReads.damage(name, fault);
      }
    }
  }
}
