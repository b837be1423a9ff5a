package tessera.bench.traffic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Samples every node's {@code /v1/status}. Thread-safe. */
public final class StatusWatch {
  private static final List<String> GAUGES =
      List.of("segments", "disk_bytes", "pinned_bytes", "lag_ms", "epoch");

  private final Driver driver;
  private final Map<String, Long> peaks = new HashMap<>();
  private final Map<String, Long> lastMergesByNode = new HashMap<>();
  private final Map<String, Long> mergesByNode = new HashMap<>();

  StatusWatch(Driver driver) {
    this.driver = driver;
  }

  /** The greatest value of a status member on any node. */
  public synchronized long peak(String gauge) {
    return peaks.getOrDefault(gauge, 0L);
  }

  /** Merges since the first sample, on the node that saw most. */
  public synchronized long merges() {
    return mergesByNode.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  void sample(String node) {
    driver.status(node).ifPresent(status -> note(node, status));
  }

  private synchronized void note(String node, JsonNode status) {
    GAUGES.forEach(gauge -> peaks.merge(gauge, status.path(gauge).asLong(0), Math::max));
    long merges = status.path("merges").asLong(0);
    Long last = lastMergesByNode.put(node, merges);
    // The count starts again at a restart, and replay then repeats some.
    mergesByNode.merge(node, last == null ? 0 : Math.max(0, merges - last), Long::sum);
  }
}
