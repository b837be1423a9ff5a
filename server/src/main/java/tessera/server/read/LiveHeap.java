package tessera.server.read;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** How much of the heap the last collection left in use. Thread-safe. */
final class LiveHeap {
  private record Reading(long collections, long bytes) {}

  /** Its pauses only mark, so what it reports includes all of the young garbage. */
  private static final String MARKING = "G1 Concurrent GC";

  private final List<GarbageCollectorMXBean> collectors;
  private final List<String> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  private volatile Reading last = new Reading(0, 0);

  LiveHeap() {
    this(ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class));
  }

  LiveHeap(List<GarbageCollectorMXBean> all) {
    collectors = all.stream().filter(each -> !each.getName().equals(MARKING)).toList();
  }

  /** Cheap, unless there has been a collection since the last call. */
  long bytes() {
    long collections = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      collections += collector.getCollectionCount();
    }
    Reading reading = last;
    if (reading.collections != collections) {
      reading = new Reading(collections, afterLastCollection());
      last = reading;
    }
    return reading.bytes;
  }

  /** A collector that reports pauses apart from collections gives zero for those. */
  private long afterLastCollection() {
    return collectors.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(info -> info != null && usedAfter(info) > 0)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(this::usedAfter)
        .orElse(0L);
  }

  private long usedAfter(GcInfo info) {
    return pools.stream()
        .map(info.getMemoryUsageAfterGc()::get)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }
}
