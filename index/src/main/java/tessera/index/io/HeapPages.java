package tessera.index.io;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has Linux back the whole heap of a busy process, ahead of its use. A collection that promotes
 * into untouched pages takes its page faults while every thread is stopped, and lasts three times
 * as long. {@code -XX:+AlwaysPreTouch} would do this for idle nodes too, of which many may share a
 * machine. See journal/unreleased/the-held-rate.md.
 */
public final class HeapPages {
  private static final Duration POLL = Duration.ofSeconds(2);

  /** By then the young generation, which is most of the heap, has been touched anyway. */
  private static final int BUSY_AFTER_HEAPS_ALLOCATED = 2;

  private static final Pattern RANGE =
      Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private HeapPages() {}

  /** Goes on for as long as the process does, since the heap may grow. */
  public static void keepBacked() {
    if (HugePages.IS_LINUX) {
      Thread.ofPlatform().name("heap-pages").daemon().start(HeapPages::watch);
    }
  }

  private static void watch() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    for (long backedBytes = 0; ; LockSupport.parkNanos(POLL.toNanos())) {
      long heapBytes = Runtime.getRuntime().totalMemory();
      if (heapBytes > backedBytes
          && threads.getTotalThreadAllocatedBytes() > BUSY_AFTER_HEAPS_ALLOCATED * heapBytes) {
        BackgroundWork.run(HeapPages::back);
        backedBytes = heapBytes;
      }
    }
  }

  /** It changes no byte, and the kernel passes over the parts that the JVM has not committed. */
  static void back() {
    Unmapper.inSteps(reserved(), HugePages::populate);
  }

  /** The heap's addresses, which must not be read or written. Empty under another collector. */
  static MemorySegment reserved() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object info =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(commands, "gcHeapInfo", new Object[0], new String[0]);
      Matcher range = RANGE.matcher(info.toString());
      if (!range.find()) {
        return MemorySegment.NULL;
      }
      long start = Long.parseLong(range.group(1), 16);
      return MemorySegment.ofAddress(start).reinterpret(Long.parseLong(range.group(2), 16) - start);
    } catch (JMException anotherJvm) {
      return MemorySegment.NULL;
    }
  }
}
