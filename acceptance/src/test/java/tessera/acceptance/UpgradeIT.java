package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Release.THIS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.soak.Audit;
import tessera.bench.traffic.Driver;
import tessera.bench.workload.Market;
import tessera.bench.workload.Workload;
import tessera.client.NodeClient;
import tessera.client.Written;
import tessera.index.schema.Schema;
import tessera.store.Formats;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * This release takes over from the real build of the last. The reference workload leaves that
 * release's patches in its logs, checkpoints and merges, and the market's leaves more segments.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeIT {
  private static final ClusterLimits LIMITS = Testbed.limits(5, 300, 0);
  private static final Duration UNTIL_THE_FORMATS_RISE = Duration.ofMinutes(3);
  private static final String REFUSAL = "and this release reads";

  private static final List<String> VERSIONED =
      List.of(
          "{\"put\":{\"id\":\"kettle\",\"price\":19.99,\"stock\":3},\"version\":1}",
          "{\"patch\":{\"id\":\"kettle\",\"stock\":2},\"version\":3}",
          "{\"put\":{\"id\":\"gone\"},\"version\":1}",
          "{\"delete\":{\"id\":\"gone\"},\"version\":5}");
  private static final List<String> LATE =
      List.of(
          "{\"put\":{\"id\":\"gone\"},\"version\":4}",
          "{\"patch\":{\"id\":\"kettle\",\"stock\":9},\"version\":2}");

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private Release previous;
  @AutoClose private MixedCluster cluster;
  @AutoClose private Shop shop;
  private Written versioned;

  @ParameterizedTest
  @ValueSource(strings = {"market", "reference"})
  void itsDirectoriesAndItsBackupOpenWhole(String workload) throws Exception {
    startOnThePreviousRelease(workload);
    assertThat(THIS.run("status", "--to", http(primary())))
        .contains("pinned")
        .doesNotContain("free");
    Path shelf = directory.resolve("backups");
    previous.run("backup", "take", "--to", http(primary()), "--dir", shelf);
    List<Object> backedUp = contents(shop.driver, primary());
    for (int i = 0; i < 20; i++) {
      shop.update();
    }

    cluster.killAll();
    cluster.nodes.forEach(this::noteRestart);
    cluster.startAll(THIS);
    shop.askEverything();
    assertNothingIsForgotten("late");
    assertPromisesKept();
    cluster.killAll();

    assertThat(THIS.run("backup", "verify", "--dir", shelf)).contains(": sound");
    try (var restored = new MixedCluster(directory.resolve("restored"), THIS, "--from", shelf);
        var driver =
            new Driver(restored.nodes.stream().map(restored::address).toList(), PATIENCE)) {
      restored.startAll(THIS);
      for (String node : restored.nodes) {
        assertThat(contents(driver, node)).isEqualTo(backedUp);
      }
      Answer late = driver.commit(SentBatch.of("late", String.join("\n", LATE).getBytes(UTF_8)));
      assertThat(late.json().path("stale")).hasSameSizeAs(LATE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"market", "reference"})
  void aClusterTakesItOneNodeAtATimeUnderLoad(String workload) throws Exception {
    startOnThePreviousRelease(workload);
    JsonNode oldFormats = formats();
    String first = cluster.withRole("standby").getFirst();
    String last = cluster.withRole("standby").getLast();
    List<String> allButLast = cluster.nodes.stream().filter(node -> !node.equals(last)).toList();
    shop.open();

    // A new node copies from old ones, and then is their primary.
    replaceWithEmpty(first, THIS);
    makePrimary(first);
    addField("weight", "integer");
    // An old node copies from new ones, and then is their primary.
    for (String node : allButLast) {
      replace(node, THIS);
    }
    replaceWithEmpty(last, previous);
    makePrimary(last);
    assertNothingIsForgotten("late under an old primary");
    // The first goes back, with all that it wrote as a new primary and as a new replica.
    replace(first, previous);
    makePrimary(first);
    shop.readEveryNode();
    assertThat(formats()).isEqualTo(oldFormats);

    for (String coordinator : cluster.coordinators) {
      cluster.process(coordinator).stop();
      cluster.start(coordinator, THIS);
      Thread.sleep(Duration.ofSeconds(3));
    }
    replace(last, THIS);
    replace(first, THIS);
    shop.askEverything();
    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    assertNothingIsForgotten("late on the newest formats");
    shop.readEveryNode();
    shop.pause();
    awaitTheEndOfTheOldSegments();

    assertThePreviousReleaseRefusesTheDirectoryOf(last);
    assertThePreviousReleaseRefusesToCopyInto(first);
    assertNothingIsForgotten("late at the end");
    assertPromisesKept();
  }

  @Test
  void aReindexUnderLoadGivesItsDirectoriesTheNewAnalysis() throws Exception {
    startOnThePreviousRelease("market");
    shop.write("case", List.of("{\"put\":{\"id\":\"case\",\"title\":\"iPad case\"}}"));
    ObjectNode search = Json.object().put("q", "case for ipad").put("fresh", true);
    shop.open();
    for (String node : cluster.nodes) {
      replace(node, THIS);
    }
    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    assertThat(shop.driver.search(primary(), search).json().path("hits")).isEmpty();

    THIS.run("reindex", "--to", http(primary()));

    noteSchema();
    assertThat(shop.driver.search(primary(), search).json().path("hits")).hasSize(1);
    shop.askEverything();
    shop.pause();
    assertNothingIsForgotten("late after a re-index");
    assertPromisesKept();
  }

  /** Leaves versions, remembered deletes, keys, synonyms, an added field and merged segments. */
  private void startOnThePreviousRelease(String workload) throws Exception {
    previous = Release.previous();
    String lease = "--pin-lease=" + LIMITS.pinLease().toSeconds() + "s";
    cluster = new MixedCluster(directory.resolve("cluster"), previous, "--replicas=3", lease);
    cluster.startAll(previous);
    shop = new Shop(cluster.nodes.stream().map(cluster::address).toList(), Shop.Lines.of(workload));
    // Nodes come and go from here on, so their pins may go unheard.
    shop.driver.history().add(new History.Fault(0, Long.MAX_VALUE));
    shop.load();
    versioned = shop.write("versioned", VERSIONED);
    shop.driver.setSynonyms(synonyms(workload));
    addField("colour", "keyword");
    for (int i = 0; i < 300; i++) {
      shop.update();
    }
  }

  private static JsonNode synonyms(String workload) {
    List<String> words =
        workload.equals("market")
            ? new Market(1, Shop.LISTINGS).commonWords(2)
            : Workload.synonyms().getFirst();
    ArrayNode rules = Json.object().putArray("rules");
    words.forEach(rules.addObject().putArray("words")::add);
    return rules;
  }

  private void addField(String name, String type) throws Exception {
    String to = http(primary());
    previous.run("schema", "add", name, "--type", type, "--to", to);
    noteSchema();
  }

  private void noteSchema() throws Exception {
    JsonNode config = cluster.ask(primary(), "/v1/config?fresh=true&wait_ms=5000");
    Schema schema = Schema.parse(config.required("schema").toString());
    shop.driver
        .history()
        .add(new History.SchemaChange(config.required("schema_since").longValue(), schema));
  }

  private void replace(String node, Release release) throws Exception {
    stop(node);
    start(node, release);
  }

  private void replaceWithEmpty(String node, Release release) throws Exception {
    stop(node);
    PathUtils.deleteDirectory(cluster.process(node).data());
    start(node, release);
  }

  private void stop(String node) throws InterruptedException {
    cluster.process(node).stop();
    noteRestart(node);
  }

  private void start(String node, Release release) throws Exception {
    cluster.start(node, release);
    cluster.awaitHealth();
  }

  private void noteRestart(String node) {
    shop.driver.history().add(new History.Restart(node, shop.driver.nowNanos()));
  }

  /** Only a standby can take over, and a node becomes one when another stops. */
  private void makePrimary(String node) throws Exception {
    while (cluster.withRole("replica").contains(node)) {
      String standby = cluster.withRole("standby").getFirst();
      stop(standby);
      Await.until(
          node + " to be a standby", PATIENCE, () -> !cluster.withRole("replica").contains(node));
      cluster.process(standby).start(MixedCluster.SMALL_JVM);
      cluster.awaitHealth();
    }
    if (!primary().equals(node)) {
      try (var operator = new NodeClient(http(node))) {
        assertThat(operator.handOver(node).json().path("primary").asString()).isEqualTo(node);
      }
    }
    cluster.awaitHealth();
    Thread.sleep(Duration.ofSeconds(5));
  }

  private void awaitTheEndOfTheOldSegments() throws InterruptedException {
    List<String> old = segments();
    for (int i = 0; i < 5_000 && !Collections.disjoint(old, segments()); i++) {
      shop.update();
    }
    assertThat(segments()).doesNotContainAnyElementsOf(old);
  }

  private void assertThePreviousReleaseRefusesTheDirectoryOf(String node) throws Exception {
    stop(node);
    Map<Path, Integer> before = hashes(cluster.process(node).data());
    awaitRefusal(node);
    assertThat(hashes(cluster.process(node).data())).containsAllEntriesOf(before);
    start(node, THIS);
  }

  private void assertThePreviousReleaseRefusesToCopyInto(String node) throws Exception {
    stop(node);
    PathUtils.deleteDirectory(cluster.process(node).data());
    awaitRefusal(node);
    start(node, THIS);
  }

  private void awaitRefusal(String node) throws Exception {
    int logged = cluster.log(node).length();
    cluster.start(node, previous);
    Await.until(
        node + " to say why it takes no part",
        PATIENCE,
        () -> cluster.log(node).indexOf(REFUSAL, logged) >= 0);
    assertThat(cluster.ask(node, "/v1/status").path("serving").asBoolean(false)).isFalse();
    stop(node);
  }

  private void assertNothingIsForgotten(String key) {
    assertThat(shop.repeat("versioned", VERSIONED)).isEqualTo(versioned);
    assertThat(shop.write(key.replace(' ', '-'), LATE).stale()).containsExactly("gone", "kettle");
  }

  private void assertPromisesKept() throws InterruptedException {
    shop.readEveryNode();
    for (String node : cluster.nodes) {
      assertThat(shop.driver.search(node, byColour()).json().path("hits")).isNotEmpty();
    }
    Verdict verdict = Audit.check(shop.driver, LIMITS, false);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.coverage().endStateCompared()).isTrue();
    System.out.println(verdict.coverage() + "; refusals " + shop.driver.refusals());
  }

  /** Every listing, and what the added field finds. */
  private static List<Object> contents(Driver driver, String node) throws InterruptedException {
    ExportTrace all = driver.export(node, Testbed.fresh(), Driver.Pace.FLAT_OUT);
    assertThat(all.isDone()).isTrue();
    long[] listings = new long[all.listingCount()];
    Arrays.setAll(listings, all::listingHash);
    return List.of(
        Arrays.stream(listings).boxed().toList(),
        driver.search(node, byColour()).json().required("hits"));
  }

  private static ObjectNode byColour() {
    ObjectNode request = Testbed.fresh().put("sort", "price:asc");
    request.putObject("filter").put("colour", "c3");
    return request;
  }

  private static Map<Path, Integer> hashes(Path data) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> files = Files.list(data)) {
      for (Path file : files.toList()) {
        hashes.put(file.getFileName(), Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private List<String> segments() {
    JsonNode storage = cluster.ask(cluster.nodes.getFirst(), "/v1/storage");
    return storage.required("segments").findValuesAsString("name");
  }

  private JsonNode formats() {
    return cluster.ask(cluster.nodes.getFirst(), "/v1/cluster").path("formats");
  }

  private static JsonNode newest() {
    Formats formats = Formats.Range.THIS_RELEASE.newest();
    return Json.parse(
        "{\"wire\":%d,\"log\":%d,\"segment\":%d,\"analysis\":%d}"
            .formatted(formats.wire(), formats.log(), formats.segment(), formats.analysis()));
  }

  private String primary() {
    return cluster.withRole("primary").getFirst();
  }

  private String http(String node) {
    return cluster.address(node).http();
  }
}
