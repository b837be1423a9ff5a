package tessera.index.memory;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * Adds up what some stretches of work allocate, which is the most that they can have added to the
 * heap. Any thread may use it, one at a time; a stretch ends on the thread on which it began.
 */
public final class AllocationMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long endedBytes;
  private long startBytes;
  private boolean isRunning;

  public static AllocationMeter started() {
    var meter = new AllocationMeter();
    meter.start();
    return meter;
  }

  public void start() {
    startBytes = THREADS.getCurrentThreadAllocatedBytes();
    isRunning = true;
  }

  public void stop() {
    endedBytes = bytes();
    isRunning = false;
  }

  /** With the present stretch so far. */
  public long bytes() {
    return endedBytes + (isRunning ? THREADS.getCurrentThreadAllocatedBytes() - startBytes : 0);
  }
}
