package tessera.server;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import tessera.cluster.api.IoTotals;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Role;
import tessera.server.http.Response;
import tessera.server.read.SearchLog;
import tessera.store.StoreStats;
import tessera.store.id.GroupId;
import tessera.store.read.StorageReport;

/** What a node tells Prometheus. Thread-safe. */
final class Metrics {
  private final Counter requests =
      Counter.builder()
          .name("tessera_requests_total")
          .help("Requests answered, by route and by ok or the problem's code")
          .labelNames("route", "code")
          .withoutExemplars()
          .build();

  private final Histogram latency =
      Histogram.builder()
          .name("tessera_request_seconds")
          .help("Time from a request's headers to its answer, or to an export's end")
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(
              .0001, .00025, .0005, .001, .0025, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 10, 60)
          .withoutExemplars()
          .build();

  /** Kept at hand, since the library checks, copies and hashes the labels at each look-up. */
  private record Route(DistributionDataPoint latency, Map<String, CounterDataPoint> counts) {}

  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final Supplier<IoTotals> io;

  private final Supplier<Optional<Instant>> certificateExpiry;

  private final SearchLog searches;
  private final Supplier<Map<String, Double>> recalls;

  Metrics(
      Supplier<IoTotals> io,
      Supplier<Optional<Instant>> certificateExpiry,
      SearchLog searches,
      Supplier<Map<String, Double>> recalls) {
    this.recalls = recalls;
    this.searches = searches;
    this.certificateExpiry = certificateExpiry;
    this.io = io;
  }

  void record(String route, String code, long elapsedNanos) {
    Route meters = routes.computeIfAbsent(route, this::metersOf);
    CounterDataPoint count = meters.counts().get(code);
    if (count == null) {
      count = requests.labelValues(route, code);
      meters.counts().put(code, count);
    }
    count.inc();
    meters.latency().observe(elapsedNanos / 1e9);
  }

  private Route metersOf(String route) {
    return new Route(latency.labelValues(route), new ConcurrentHashMap<>());
  }

  Response scrape(NodeStatus node, long secondAsks, List<MetricSnapshot> ofCluster) {
    StoreStats store = node.store();
    StorageReport storage = node.inventory();
    IoTotals moved = io.get();
    double lagSeconds =
        node.lagMillis().isPresent()
            ? node.lagMillis().getAsLong() / 1e3
            : Double.POSITIVE_INFINITY;
    List<MetricSnapshot> all = new ArrayList<>(ofCluster);
    Collections.addAll(
        all,
        requests.collect(),
        latency.collect(),
        role(node),
        gauge(
            "partition",
            "The node's partition, or -1 in the primary's group",
            node.group().partition()),
        gauge("epoch", "The newest epoch that the node knows", node.epoch().value()),
        gauge("serving", "1 while the node serves reads", node.serving() ? 1 : 0),
        gauge("lag_seconds", "The most that the node may be behind", lagSeconds),
        gauge(
            "following",
            "1 in a follower, whose lag is behind its source",
            node.following() == null ? 0 : 1),
        gauge("snapshot", "The newest snapshot", store.snapshot()),
        gauge("oldest_snapshot", "The oldest snapshot kept", store.oldestSnapshot()),
        gauge("listings", "Listings in the newest snapshot", store.listings()),
        gauge("segments", "Segments in the newest snapshot", store.segments()),
        gauge(
            "segment_bytes",
            "The size of those segments",
            storage.segments().stream().mapToLong(StorageReport.Segment::bytes).sum()),
        gauge("merge_debt", "Segments that a leader's merges are behind by", store.mergeDebt()),
        gauge("disk_bytes", "Segments and log on disk", store.diskBytes()),
        gauge("pinned_bytes", "What only older snapshots need", store.pinnedBytes()),
        gauge("version_bytes", "What versions and remembered deletes take", store.versionBytes()),
        gauge("version_floor", "Deletes below it are forgotten", store.versionFloor()),
        gauge("free_disk_bytes", "What the node could still write", store.freeBytes()),
        gauge(
            "short_of_disk",
            "1 while, as primary, it would take only deletes",
            store.shortOfDisk() ? 1 : 0),
        gauge(
            "index_memory_bytes",
            "The process's own memory for the index, outside the heap",
            storage.indexMemoryBytes()),
        gauge("index_memory_limit_bytes", "What --index-memory allows", storage.memory().limit()),
        gauges("index_memory_use_bytes", "What takes that", "use", storage.memory().byName()),
        gauge(
            "unloaded_segments",
            "Segments that are not held whole in memory",
            storage.segments().stream().filter(segment -> !segment.loaded()).count()),
        gauges(
            "vector_recall",
            "The share of the ten nearest that a search finds",
            "field",
            recalls.get()),
        counter("second_asks", "Asks sent again because a partition's node was slow", secondAsks),
        counter("unmatched_searches", "Searches that matched no listing", searches.unmatched()),
        counter("shared_searches", "Searches given an identical one's answer", searches.shared()),
        counter("merges", "Merges installed since the process started", store.merges()),
        counter("written_bytes", "Bytes written to the node's files", moved.writtenBytes()),
        counter("peer_received_bytes", "Bytes received from other nodes", moved.receivedBytes()),
        gauge(
            "heap_bytes",
            "The memory that the JVM has taken for its heap",
            Runtime.getRuntime().totalMemory()),
        gauge(
            "coordinators_reachable",
            "1 while a quorum of the coordinators answers this node",
            node.reachesCoordinators() ? 1 : 0),
        processCpu());
    certificateExpiry
        .get()
        .ifPresent(
            expiry ->
                all.add(
                    gauge(
                        "certificate_expiry_seconds",
                        "When the certificate that clients are shown expires, in Unix time",
                        expiry.getEpochSecond())));
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray(), text.size());
  }

  private static MetricSnapshot processCpu() {
    long nanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    return CounterSnapshot.builder()
        .name("process_cpu_seconds")
        .help("User and system CPU time")
        .dataPoint(CounterDataPointSnapshot.builder().value(nanos / 1e9).build())
        .build();
  }

  private static MetricSnapshot role(NodeStatus node) {
    Map<String, Boolean> held = new HashMap<>(Map.of(Role.PRIMARY.nameIn(GroupId.SOLE), false));
    for (Role role : Role.values()) {
      held.put(role.nameIn(node.group()), role == node.role());
    }
    return flags("role", "1 for the node's role", "role", held);
  }

  /** A gauge of 0 or 1 for each value of a label. */
  static MetricSnapshot flags(String name, String help, String label, Map<String, Boolean> values) {
    Map<String, Long> numbers = new HashMap<>();
    values.forEach((value, holds) -> numbers.put(value, holds ? 1L : 0L));
    return gauges(name, help, label, numbers);
  }

  private static MetricSnapshot gauges(
      String name, String help, String label, Map<String, ? extends Number> values) {
    var gauge = GaugeSnapshot.builder().name("tessera_" + name).help(help);
    values.forEach(
        (value, number) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, value))
                    .value(number.doubleValue())
                    .build()));
    return gauge.build();
  }

  static MetricSnapshot gauge(String name, String help, Number value) {
    var point = GaugeDataPointSnapshot.builder().value(value.doubleValue()).build();
    return GaugeSnapshot.builder().name("tessera_" + name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot counter(String name, String help, long value) {
    var point = CounterDataPointSnapshot.builder().value((double) value).build();
    return CounterSnapshot.builder().name("tessera_" + name).help(help).dataPoint(point).build();
  }
}
