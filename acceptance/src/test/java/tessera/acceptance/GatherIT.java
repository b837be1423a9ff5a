package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.TwoSites.Site.FAR;
import static tessera.acceptance.TwoSites.Site.NEAR;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Market;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Searches, cursors and exports of three partitions in three rows, while nodes fail. */
@Timeout(600)
class GatherIT {
  private static final int PARTITIONS = 3;
  private static final int PRIMARYS_GROUP = 2;
  private static final int[] NEAR_NODES = {1, 2, 3, 4, 5, 6, 7, 8};
  private static final int[] FAR_ROW = {9, 10, 11};
  private static final int NODES = NEAR_NODES.length + FAR_ROW.length;
  private static final int LISTINGS = 6000;
  private static final int SEARCHES_EACH_PHASE = 1000;
  private static final int EXPORTS_EACH_PHASE = 3;
  private static final ClusterLimits LIMITS = Testbed.limits(15, 300, 0);
  private static final Duration PAST_THE_LAG_LIMIT = LIMITS.maxLag().plusSeconds(1);

  private final Market market = new Market(1, LISTINGS);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> running = new ArrayList<>();
  private final AtomicLong lines = new AtomicLong();
  private final AtomicLong searches = new AtomicLong();
  private final AtomicLong exportsResumed = new AtomicLong();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private volatile List<String> victims = List.of();
  private volatile boolean open = true;
  private TwoSites sites;
  private Driver driver;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @AfterEach
  void close() throws IOException {
    threads.shutdownNow();
    sites.close();
    driver.close();
  }

  @Test
  void theOtherNodesAnswerWhileAReplicaIsKilledOneIsPausedAndARowIsCutOff() throws Exception {
    startAndLoad();
    keep(50, () -> commit(20, market::write));
    for (int shopper = 0; shopper < 4; shopper++) {
      keep(2, this::browse);
    }
    keep(200, this::exportFromTwoNodes);
    keep(50, () -> victims.stream().map(victim -> driver.search(victim, Json.object())).toList());
    runFor(Duration.ofSeconds(2));

    int killed = replicaAmong(3, 6);
    disturb(killed);
    sites.kill(killed);
    runFor(Duration.ofSeconds(3));
    driver.history().add(new History.Restart(TwoSites.name(killed), driver.nowNanos()));
    start(NEAR, killed);
    awaitAll();

    int paused = replicaAmong(4, 7);
    disturb(paused);
    sites.server(paused).pause();
    runFor(PAST_THE_LAG_LIMIT);
    sites.server(paused).resume();
    awaitAll();

    disturb(FAR_ROW);
    sites.cut();
    runFor(PAST_THE_LAG_LIMIT);
    assertThat(victims)
        .allSatisfy(
            node -> assertThat(driver.search(node, Json.object()).code()).isEqualTo("lagging"));
    sites.heal();
    awaitAll();

    open = false;
    for (Future<?> each : running) {
      each.get();
    }
    System.out.printf(
        "%d of %s searches failed; %s exports%n%s%n",
        failures.size(), searches, exportsResumed, failures);
    assertThat(1000L * failures.size()).as("failures: %s", failures).isLessThan(searches.get());
    assertThat(exportsResumed).hasValueGreaterThan(10);
    Audit.readEverything(driver);
    Verdict verdict = Audit.check(driver, LIMITS, /* diskLimitReachable= */ false);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.coverage().endStateCompared()).isTrue();
  }

  private void startAndLoad() throws IOException, InterruptedException {
    sites = new TwoSites(directory, NODES);
    driver =
        new Driver(
            IntStream.rangeClosed(1, NODES)
                .mapToObj(node -> new Address(TwoSites.name(node), sites.http(node)))
                .toList(),
            Duration.ofSeconds(60));
    sites.init(Release.THIS, "--partitions=" + PARTITIONS);
    start(NEAR, NEAR_NODES);
    sites.awaitHealth(1);
    start(FAR, FAR_ROW);
    while (lines.get() < LISTINGS) {
      commit(1000, n -> "{\"put\":" + market.listing(n) + "}");
    }
    awaitAll();
  }

  private void start(TwoSites.Site site, int... nodes) throws IOException {
    for (int node : nodes) {
      Object group = node <= PRIMARYS_GROUP ? "primary" : node % PARTITIONS;
      sites.start(site, node, Release.THIS, List.of(), "--partition=" + group);
    }
  }

  private Answer commit(int count, LongFunction<String> line) throws InterruptedException {
    long first = lines.getAndAdd(count);
    String batch = LongStream.range(first, first + count).mapToObj(line).collect(joining("\n"));
    return driver.commit(
        SentBatch.of("batch-" + first, batch.getBytes(UTF_8)), List.of("n1", "n2"));
  }

  /** Each page comes from any node that is well, and is tried only once. */
  private Answer browse() {
    var request = (ObjectNode) Json.parse(market.search(searches.get()).body());
    Answer first = search(request);
    return first.next() == null ? first : search(request.put("after", first.next()));
  }

  private Answer search(ObjectNode request) {
    String node = wellNode();
    searches.incrementAndGet();
    Answer answer = driver.search(node, request);
    if (!answer.isOk()) {
      failures.add(node + ": " + answer);
    }
    return answer;
  }

  private boolean exportFromTwoNodes() throws InterruptedException {
    ExportTrace begun =
        driver.export(wellNode(), Json.object(), soFar -> soFar.cursors().size() < 2);
    if (begun.cursors().isEmpty()) {
      return false;
    }
    ObjectNode rest = Json.object().put("after", begun.cursors().getLast().text());
    return driver.export(wellNode(), rest, Driver.Pace.FLAT_OUT).isDone()
        && exportsResumed.incrementAndGet() > 0;
  }

  private String wellNode() {
    return Driver.anyOf(driver.nodes().stream().filter(node -> !victims.contains(node)).toList());
  }

  private int replicaAmong(int one, int other) {
    return driver.nodesWithRole("builder").contains(TwoSites.name(one)) ? other : one;
  }

  private void disturb(int... nodes) {
    victims = IntStream.of(nodes).mapToObj(TwoSites::name).toList();
    driver.history().add(new History.Fault(driver.nowNanos(), Long.MAX_VALUE));
  }

  private void awaitAll() throws InterruptedException {
    for (String node : driver.nodes()) {
      Await.until(
          node + " to serve", Testbed.PATIENCE, () -> driver.search(node, Testbed.fresh()).isOk());
    }
    victims = List.of();
  }

  private void runFor(Duration least) throws InterruptedException {
    long enough = searches.get() + SEARCHES_EACH_PHASE;
    long enoughExports = exportsResumed.get() + EXPORTS_EACH_PHASE;
    Thread.sleep(least);
    Await.until("enough searches", Testbed.PATIENCE, () -> searches.get() >= enough);
    Await.until("enough exports", Testbed.PATIENCE, () -> exportsResumed.get() >= enoughExports);
  }

  private void keep(int pauseMillis, Callable<?> request) {
    running.add(
        threads.submit(
            () -> {
              while (open) {
                request.call();
                Thread.sleep(pauseMillis);
              }
              return true;
            }));
  }
}
