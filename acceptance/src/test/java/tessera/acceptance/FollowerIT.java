package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.cluster.Security;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Workload;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class FollowerIT {
  private static final ClusterLimits LIMITS = Testbed.limits(2, 10, 0);
  private static final int LISTINGS = 3_000;
  private static final int LINES = 50;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private int batches;

  @ParameterizedTest(name = "partitions: {0}")
  @ValueSource(ints = {1, 2})
  void clientsOfBothClustersSeeOneHistory(int partitions) throws Exception {
    try (var source =
            LocalCluster.create(directory.resolve("a"), partitions, 1, LIMITS, Security.NONE);
        var follower = source.newFollower(directory.resolve("b"), 1);
        var driver = new Driver(addressesOf(source, follower), Duration.ofSeconds(60))) {
      List<String> near = driver.nodes().stream().filter(name -> name.startsWith("node")).toList();
      List<String> far = driver.nodes().stream().filter(name -> name.startsWith("far")).toList();
      driver.history().add(new History.Fault(driver.nowNanos(), Long.MAX_VALUE));

      Answer written = rewrite(driver, far);
      for (String node : far) {
        ObjectNode terms = Json.object().put("token", written.token()).put("wait_ms", 20_000);
        assertThat(driver.search(node, terms).isOk()).isTrue();
      }
      JsonNode status = driver.status(far.getLast()).orElseThrow();
      assertThat(status.path("following").path("lag_ms").isNumber()).isTrue();
      assertThat(status.path("cluster_id"))
          .isEqualTo(driver.status(near.getFirst()).orElseThrow().path("cluster_id"));

      long atCut = status.path("snapshot").asLong();
      follower.down();
      far.forEach(node -> driver.history().add(new History.Restart(node, driver.nowNanos())));
      rewrite(driver, near);
      for (String node : near) {
        Await.until(
            node + " to reclaim its log",
            PATIENCE,
            () -> driver.status(node).orElseThrow().path("oldest_snapshot").asLong() > atCut);
      }
      follower.up();
      rewrite(driver, far);

      source.down();
      near.forEach(node -> driver.history().add(new History.Restart(node, driver.nowNanos())));
      Eventually.holds(
          () ->
              assertThat(driver.search(far.getFirst(), Json.object()).code()).isEqualTo("lagging"));
      source.up();
      rewrite(driver, far);

      switchUnderWrites(driver, follower, near);
      switchUnderWrites(driver, source, far);

      Audit.readEverything(driver);
      assertPromisesKept(driver);
    }
  }

  @ParameterizedTest(name = "{0} to {1}")
  @CsvSource({"1, 2", "2, 1"})
  void aClusterMovesToAnotherLayoutWhileItServes(int before, int after) throws Exception {
    try (var source =
            LocalCluster.create(directory.resolve("a"), before, 1, LIMITS, Security.NONE);
        var heir = source.newFollower(directory.resolve("b"), 1, "--partitions=" + after);
        var driver = new Driver(addressesOf(source, heir), Duration.ofSeconds(60))) {
      List<String> near = driver.nodes().stream().filter(name -> name.startsWith("node")).toList();
      List<String> far = driver.nodes().stream().filter(name -> name.startsWith("far")).toList();
      driver.history().add(new History.Fault(driver.nowNanos(), Long.MAX_VALUE));
      rewrite(driver, near);
      rewrite(driver, far);
      Audit.readEverything(driver);

      switchUnderWrites(driver, heir, near);
      // The old cluster has none of the last writes.
      Audit.readEverything(driver);
      source.down();
      rewrite(driver, far);

      Audit.readEverything(driver, far);
      assertPromisesKept(driver);
    }
  }

  @Test
  void aFollowerGoesOnWhenItsSourceIsKilledUnderWrites() throws Exception {
    try (var source = LocalCluster.create(directory.resolve("a"), 1, LIMITS);
        var heir = source.newFollower(directory.resolve("b"), 1, "--partitions=2");
        var driver = new Driver(addressesOf(source, heir), Duration.ofSeconds(60));
        var writer = Executors.newSingleThreadExecutor()) {
      List<String> near = driver.nodes().stream().filter(name -> name.startsWith("node")).toList();
      List<String> far = driver.nodes().stream().filter(name -> name.startsWith("far")).toList();
      List<Answer> saved = new CopyOnWriteArrayList<>();
      var isLost = new AtomicBoolean();
      Future<?> writing =
          writer.submit(
              () -> {
                for (int batch = 0; !isLost.get(); batch++) {
                  Stream.of(driver.write(near.getFirst(), newListings(batch)))
                      .filter(Answer::isOk)
                      .forEach(saved::add);
                }
              });
      try {
        Await.until(
            "writes to cross",
            PATIENCE,
            () -> saved.size() > 20 && driver.search(far.getFirst(), after(saved.get(20))).isOk());
        for (LocalProcess node : source.nodes()) {
          node.kill();
        }
      } finally {
        isLost.set(true);
      }
      writing.get();

      String said =
          Release.THIS.run(
              "promote",
              "--to",
              heir.addresses().getLast().http(),
              "--accept-data-loss",
              "--timeout=90s");

      long shared = Long.parseLong(said.replaceAll("(?s).*after seq ([0-9]+) are lost.*", "$1"));
      assertThat(shared).isGreaterThanOrEqualTo(saved.get(20).seq());
      Answer next = driver.commit(newListings(-1), far);
      ObjectNode count = after(next).put("count_up_to", 1_000_000);
      Eventually.holds(
          () ->
              assertThat(
                      driver
                          .search(far.getLast(), count, true)
                          .json()
                          .path("total")
                          .path("value")
                          .asLong())
                  .isEqualTo((shared + 1) * LINES));
      for (Answer each : saved) {
        Eventually.holds(
            () ->
                assertThat(driver.search(far.getLast(), after(each)).code())
                    .isEqualTo(each.seq() <= shared ? "" : "write_lost"));
      }

      for (LocalProcess node : source.nodes()) {
        node.start();
      }
      for (String node : near) {
        Await.until(
            node + " to be deposed",
            PATIENCE,
            () ->
                driver
                    .status(node)
                    .filter(
                        status -> status.at("/following/deposed_after_seq").asLong(-1) == shared)
                    .isPresent());
        assertThat(driver.write(node, newListings(-2)).code()).isEqualTo("unavailable");
      }
    }
  }

  private static ObjectNode after(Answer written) {
    return Json.object().put("token", written.token());
  }

  private static SentBatch newListings(int batch) {
    String lines =
        IntStream.range(0, LINES)
            .mapToObj(line -> "{\"put\":{\"id\":\"b%d-%d\"}}".formatted(batch, line))
            .collect(joining("\n"));
    return SentBatch.of("new-" + batch, lines.getBytes(UTF_8));
  }

  /** The clients of the old owner go on as they were. */
  private void switchUnderWrites(Driver driver, LocalCluster heir, List<String> old)
      throws Exception {
    String http = heir.addresses().getLast().http();
    try (var writer = Executors.newSingleThreadExecutor()) {
      Future<Answer> written = writer.submit(() -> rewrite(driver, old));
      assertThat(Release.THIS.run("promote", "--to", http, "--timeout=90s"))
          .contains("takes the writes");
      written.get();
    }
    rewrite(driver, old);
    assertThat(driver.status(old.getFirst()).orElseThrow().has("following")).isTrue();
  }

  @Test
  void theManualsRecipesWorkAsWrittenUnderTls() throws Exception {
    try {
      String said =
          Manual.run(
              Manual.block("followers.md", "Try it", "sh")
                  + Manual.block("followers.md", "Promoting", "sh"),
              directory,
              Map.of());

      assertThat(said)
          .containsSubsequence(
              "follows 127.0.0.1", "Copper kettle", "takes the writes", "follows 127.0.0.1");
      assertThat(
              Manual.run(
                  """
                  tessera secrets create others
                  ! tessera cluster up --dir north --secrets others --follow 127.0.0.1:7600 2>&1
                  ! tessera promote --to 127.0.0.1:7500 --secrets secrets --source-is-gone 2>&1
                  """,
                  directory,
                  Map.of()))
          .containsSubsequence("cannot follow 127.0.0.1:7600", "nothing was changed");
      assertThat(
              Manual.run(
                  Manual.block("followers.md", "When the source is lost", "sh"),
                  directory,
                  Map.of()))
          .containsSubsequence(
              "promoted by force",
              "after seq 1 are lost",
              "has not answered",
              "Copper kettle",
              "takes no more writes");
    } finally {
      Manual.run(
          "tessera cluster down --dir east; tessera cluster down --dir west || true",
          directory,
          Map.of());
    }
  }

  /** Each cluster has its own pins, so the checker allows any to expire. */
  private static void assertPromisesKept(Driver driver) {
    Verdict verdict = Audit.check(driver, LIMITS, true);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.coverage().endStateCompared()).isTrue();
  }

  private Answer rewrite(Driver driver, List<String> through) throws InterruptedException {
    Workload workload = new Workload(batches, LISTINGS);
    Answer last = null;
    for (int from = 0; from < LISTINGS; from += 250) {
      String lines =
          IntStream.range(from, from + 250)
              .mapToObj(n -> "{\"put\":" + workload.listing(n) + "}")
              .collect(joining("\n"));
      last = driver.commit(SentBatch.of("batch-" + batches++, lines.getBytes(UTF_8)), through);
    }
    return last;
  }

  private static List<Address> addressesOf(LocalCluster source, LocalCluster follower) {
    return Stream.concat(
            source.addresses().stream(),
            follower.addresses().stream()
                .map(node -> new Address("far-" + node.name(), node.http(), node.credentials())))
        .toList();
  }
}
