package tessera.server.read;

import java.lang.management.ManagementFactory;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Whether a search is still within its {@link TimeSlice}. Time for which it had no core does not
 * count. Otherwise a busy machine would take cheap searches for costly ones, and do them twice.
 */
final class SliceTimer implements LongPredicate {
  private static final LongSupplier THREAD_TIME =
      ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;

  /** A thread's time takes a system call, so this part of a slice goes by the clock alone. */
  private static final int UNMEASURED_PART = 4;

  /** A search may also be waiting for a disk. */
  private static final int MOST_SLICES = 16;

  private final LongSupplier threadTime;
  private final long sliceNanos;
  private final long startNanos;
  private long dueNanos;
  private boolean isMeasuring;
  private long threadEndNanos;

  SliceTimer(long startNanos, long sliceNanos) {
    this(startNanos, sliceNanos, THREAD_TIME);
  }

  SliceTimer(long startNanos, long sliceNanos, LongSupplier threadTime) {
    this.threadTime = threadTime;
    this.sliceNanos = sliceNanos;
    this.startNanos = startNanos;
    this.dueNanos = startNanos + sliceNanos / UNMEASURED_PART;
  }

  @Override
  public boolean test(long nowNanos) {
    if (nowNanos - dueNanos < 0) {
      return true;
    }
    long threadNanos = threadTime.getAsLong();
    if (!isMeasuring) {
      isMeasuring = true;
      threadEndNanos = threadNanos + sliceNanos - sliceNanos / UNMEASURED_PART;
    }
    long leftNanos =
        Math.min(threadEndNanos - threadNanos, MOST_SLICES * sliceNanos - (nowNanos - startNanos));
    dueNanos = nowNanos + leftNanos;
    return leftNanos > 0;
  }
}
