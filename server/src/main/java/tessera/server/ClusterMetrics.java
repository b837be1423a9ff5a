package tessera.server;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;

/**
 * What the primary tells Prometheus about the whole cluster, since a dead node cannot report its
 * own death. A scrape never waits for the other nodes: it gets the last survey, and starts the
 * next. Thread-safe.
 */
final class ClusterMetrics {
  private static final long REPEAT_NANOS = SECONDS.toNanos(10);
  private static final long USABLE_NANOS = MINUTES.toNanos(5);

  private record Found(ClusterStatus cluster, long atNanos) {}

  private final Service service;
  private long askedNanos = System.nanoTime() - REPEAT_NANOS;
  private volatile @Nullable Found latest;

  ClusterMetrics(Service service) {
    this.service = service;
  }

  synchronized List<MetricSnapshot> collect(NodeStatus node) {
    if (node.role() != Role.PRIMARY) {
      return List.of();
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - askedNanos >= REPEAT_NANOS) {
      askedNanos = nowNanos;
      var _ = service.cluster().thenAccept(cluster -> latest = new Found(cluster, nowNanos));
    }
    Found found = latest;
    return found != null
            && nowNanos - found.atNanos < USABLE_NANOS
            && found.cluster.epoch().equals(node.epoch())
        ? describe(found.cluster)
        : List.of();
  }

  private static List<MetricSnapshot> describe(ClusterStatus cluster) {
    Map<String, Boolean> missing = new TreeMap<>();
    cluster.nodes().forEach(node -> missing.put(node.name(), false));
    cluster.missing().forEach(node -> missing.put(node.name(), true));
    Map<String, Boolean> ready = new TreeMap<>();
    cluster.nodes().forEach(node -> ready.put(node.name(), node.ready()));
    Map<String, Boolean> up = new TreeMap<>();
    cluster.coordinators().forEach(server -> up.put(server.address(), server.up()));
    Map<String, Boolean> built = new TreeMap<>();
    cluster.groups().stream()
        .filter(group -> group.id().holdsListings())
        .forEach(
            group -> built.put(Integer.toString(group.id().partition()), group.leader() != null));
    return List.of(
        Metrics.flags(
            "partition_up", "1 for a partition whose leader is at work", "partition", built),
        Metrics.gauge(
            "can_fail_over", "1 while the primary could be lost", cluster.canFailOver() ? 1 : 0),
        Metrics.gauge(
            "can_lose_nodes", "How many nodes could be lost at once", cluster.tolerance().nodes()),
        Metrics.gauge(
            "can_lose_zone",
            "1 while any one zone could be lost",
            cluster.tolerance().zone() ? 1 : 0),
        Metrics.flags("node_missing", "1 for a known node that does not answer", "node", missing),
        Metrics.flags("node_ready", "1 for a node that is in the rotation", "node", ready),
        Metrics.flags(
            "coordinator_up", "1 for a coordinator that is part of a quorum", "coordinator", up));
  }
}
