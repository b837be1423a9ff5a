package tessera.bench.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The limits that a cluster is created with.
 *
 * @param maxPinnedBytes 0 for the cluster's own choice
 */
public record ClusterLimits(
    Duration maxLag, Duration pinLease, Duration maxPinAge, long maxPinnedBytes) {
  List<String> flags() {
    List<String> flags = new ArrayList<>();
    flags.add("--max-lag=" + maxLag.toMillis() + "ms");
    flags.add("--pin-lease=" + pinLease.toMillis() + "ms");
    flags.add("--max-pin-age=" + maxPinAge.toMillis() + "ms");
    if (maxPinnedBytes > 0) {
      flags.add("--max-pinned-bytes=" + Math.ceilDiv(maxPinnedBytes, 1 << 20) + "MiB");
    }
    return flags;
  }
}
