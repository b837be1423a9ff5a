package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LiveHeapTest {
  @Test
  void whatMarkingReportsIsNotTakenForLive() {
    GarbageCollectorMXBean young = reportingTheHeapAsItIs("G1 Young Generation");

    GarbageCollectorMXBean marking = reportingTheHeapAsItIs("G1 Concurrent GC");

    long liveBytes = new LiveHeap(List.of(young)).bytes();

    assertThat(new LiveHeap(List.of(young, marking)).bytes()).isPositive().isEqualTo(liveBytes);
    assertThat(new LiveHeap(List.of(marking)).bytes()).isZero();
  }

  private static GarbageCollectorMXBean reportingTheHeapAsItIs(String name) {
    System.gc();
    GcInfo last =
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
            .map(GarbageCollectorMXBean::getLastGcInfo)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(GcInfo::getEndTime))
            .orElseThrow();
    Map<String, Object> answers =
        Map.of("getName", name, "getLastGcInfo", last, "getCollectionCount", 1L);
    return (GarbageCollectorMXBean)
        Proxy.newProxyInstance(
            LiveHeapTest.class.getClassLoader(),
            new Class<?>[] {GarbageCollectorMXBean.class},
            (_, method, _) -> answers.get(method.getName()));
  }
}
