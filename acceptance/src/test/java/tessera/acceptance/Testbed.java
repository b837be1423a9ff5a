package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Workload;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A cluster of real processes, all of whose answers are recorded and finally checked. */
final class Testbed implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  /** An export of this many is far more than sockets buffer, so a slow reader holds the node up. */
  static final int LARGE_CATALOGUE = 50_000;

  private static final int BATCH_LINES = 1000;

  final LocalCluster cluster;
  final Driver driver;
  private final ClusterLimits limits;
  private int batches;
  private List<String> writable;

  Testbed(Path directory, int replicas, ClusterLimits limits)
      throws IOException, InterruptedException {
    this(directory, 1, replicas, limits);
  }

  Testbed(Path directory, int partitions, int replicas, ClusterLimits limits)
      throws IOException, InterruptedException {
    this.limits = limits;
    cluster = LocalCluster.create(directory, partitions, replicas, limits, Security.NONE);
    driver = new Driver(cluster.addresses(), Duration.ofSeconds(60));
    writable = driver.nodes();
  }

  static ClusterLimits limits(int leaseSeconds, int maxAgeSeconds, int maxPinnedMib) {
    return new ClusterLimits(
        Duration.ofSeconds(5),
        Duration.ofSeconds(leaseSeconds),
        Duration.ofSeconds(maxAgeSeconds),
        (long) maxPinnedMib << 20);
  }

  static ObjectNode fresh() {
    return Json.object().put("fresh", true).put("wait_ms", 5000);
  }

  String[] addresses() {
    return cluster.addresses().stream().map(Address::http).toArray(String[]::new);
  }

  String primary() {
    return Eventually.first("a primary", () -> driver.nodesWithRole("primary"));
  }

  List<String> replicas() {
    return driver.nodesWithRole("replica", "standby");
  }

  long status(String node, String member) {
    return driver.status(node).orElseThrow().required(member).asLong();
  }

  /** Puts a new text for each of the same listings, which leaves all older segments dead. */
  void rewrite(int listings) throws InterruptedException {
    Workload workload = new Workload(batches, listings);
    for (int from = 0; from < listings; from += BATCH_LINES) {
      commit(
          IntStream.range(from, Math.min(listings, from + BATCH_LINES))
              .mapToObj(n -> "{\"put\":" + workload.listing(n) + "}")
              .collect(joining("\n")));
    }
  }

  Answer commit(String lines) throws InterruptedException {
    return driver.commit(SentBatch.of("batch-" + batches++, lines.getBytes(UTF_8)), writable);
  }

  void pause(String node) throws IOException, InterruptedException {
    disturb(node);
    cluster.node(node).pause();
  }

  void kill(String node) throws InterruptedException {
    disturb(node);
    cluster.node(node).kill();
    driver.history().add(new History.Restart(node, driver.nowNanos()));
  }

  /** Writes keep away from the node, and the checker is told that its pins may go unheard. */
  private void disturb(String node) {
    writable = driver.nodes().stream().filter(other -> !other.equals(node)).toList();
    driver.history().add(new History.Fault(driver.nowNanos(), Long.MAX_VALUE));
  }

  /** Waits until the node serves all that has been written, and gives its snapshot. */
  long newestSnapshot(String node) throws InterruptedException {
    Await.until(node + " to serve", PATIENCE, () -> driver.search(node, fresh()).isOk());
    return status(node, "snapshot");
  }

  /** Watches the status, since reading the snapshot would renew its lease. */
  void awaitReclaimed(String node, long snapshot) throws InterruptedException {
    Await.until(
        node + " to reclaim snapshot " + snapshot,
        PATIENCE,
        () -> status(node, "oldest_snapshot") > snapshot);
  }

  /** The node's files and their sizes, as the file system gives them. */
  Map<Path, Long> files(String node) {
    try (Stream<Path> paths = Files.list(cluster.node(node).data())) {
      return paths.map(Path::toFile).collect(toMap(File::toPath, File::length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isSegment(Path file) {
    return file.getFileName().toString().startsWith("segment-");
  }

  long diskBytes(String node) {
    return files(node).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Has every node serve the end state, and checks the whole history. */
  void assertPromisesKept() throws InterruptedException {
    Audit.readEverything(driver);
    Verdict verdict = Audit.check(driver, limits, limits.maxPinnedBytes() > 0);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.coverage().endStateCompared()).isTrue();
  }

  @Override
  public void close() {
    driver.close();
    cluster.close();
  }
}
