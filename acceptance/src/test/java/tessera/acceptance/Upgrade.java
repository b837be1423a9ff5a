package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.soak.Audit;
import tessera.bench.workload.Market;
import tessera.bench.workload.Workload;
import tessera.client.NodeClient;
import tessera.client.Written;
import tessera.index.schema.Schema;
import tessera.store.config.Formats;
import tessera.store.id.Token;
import tessera.verify.check.Verdict;
import tessera.verify.history.Answer;
import tessera.verify.history.History;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * This release takes over from the real build of an earlier one. The reference workload leaves that
 * release's patches in its logs, checkpoints and merges, and the market's leaves more segments.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Upgrade {
  private static final ClusterLimits LIMITS = Testbed.limits(5, 300, 0);
  static final Duration UNTIL_THE_FORMATS_RISE = Duration.ofMinutes(3);

  /** The kettle has a colour, since a long workload replaces all the other listings. */
  private static final List<String> VERSIONED =
      List.of(
          "{\"put\":{\"id\":\"kettle\",\"colour\":\"c3\",\"price\":19.99,\"stock\":3},\"version\":1}",
          "{\"patch\":{\"id\":\"kettle\",\"stock\":2},\"version\":3}",
          "{\"put\":{\"id\":\"gone\"},\"version\":1}",
          "{\"delete\":{\"id\":\"gone\"},\"version\":5}");

  static final List<String> LATE =
      List.of(
          "{\"put\":{\"id\":\"gone\"},\"version\":4}",
          "{\"patch\":{\"id\":\"kettle\",\"stock\":9},\"version\":2}");

  /** The second has a line for each of several partitions. */
  private static final List<SentBatch> BY_WORDS =
      List.of(
          SentBatch.of(
              "by-words",
              "{\"delete_where\":{\"title\":{\"words\":\"birdbath\"}}}".getBytes(UTF_8)),
          SentBatch.of(
              "if-phrase",
              IntStream.range(100, 110)
                  .mapToObj(
                      "{\"patch\":{\"id\":\"fixed-%d\",\"stock\":1},\"if\":{\"$not\":{\"title\":{\"phrase\":\"no such\"}}}}"
                          ::formatted)
                  .collect(Collectors.joining("\n"))
                  .getBytes(UTF_8)));

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  Release previous;
  @AutoClose MixedCluster cluster;
  @AutoClose Shop shop;
  @AutoClose FixedSearches fixed;
  private Written versioned;
  private boolean previousHoldsEarlyPatches;
  private int firstLog;

  /** Leaves versions, remembered deletes, keys, synonyms, an added field and merged segments. */
  void startOn(String commit, String workload) throws Exception {
    startOn(commit, workload, List.of("--replicas=3"));
  }

  void startOn(String commit, String workload, List<String> layout) throws Exception {
    previous = Release.of(commit);
    previousHoldsEarlyPatches = !Set.of(Release.FIRST, Release.SECOND).contains(commit);
    String lease = "--pin-lease=" + LIMITS.pinLease().toSeconds() + "s";
    cluster =
        new MixedCluster(
            directory.resolve("cluster"),
            previous,
            Stream.concat(layout.stream(), Stream.of(lease)).toArray());
    cluster.startAll(previous);
    firstLog = formats().path("log").asInt(Formats.FIRST_LOG);
    shop = new Shop(cluster.nodes.stream().map(cluster::address).toList(), Shop.Lines.of(workload));
    // Nodes come and go from here on, so their pins may go unheard.
    shop.driver.history().add(new History.Fault(0, Long.MAX_VALUE));
    if (commit.equals(Release.FIRST)) {
      shop.driver.history().noteFirstRelease();
    }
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

  void addField(String name, String type) throws Exception {
    String to = http(primary());
    previous.run("schema", "add", name, "--type", type, "--to", to);
    noteSchema();
  }

  void noteSchema() throws Exception {
    JsonNode config = cluster.ask(primary(), "/v1/config?fresh=true&wait_ms=5000");
    Schema schema = Schema.parse(config.required("schema").toString());
    shop.driver
        .history()
        .add(new History.SchemaChange(config.required("schema_since").longValue(), schema));
  }

  /** From here on, the previous release may answer what any node or the client is sent. */
  void beginToMix() {
    fixed = new FixedSearches(cluster, shop);
    noteThePreviousRelease(cluster.nodes, true);
    noteThePreviousRelease(List.of(Shop.CLIENT), true);
  }

  /** Call it once every node runs this release. */
  void endTheMix() {
    noteThePreviousRelease(cluster.nodes, false);
    noteThePreviousRelease(List.of(Shop.CLIENT), false);
    fixed.assertOneReleaseGaveEachAnswer();
  }

  void noteThePreviousRelease(List<String> nodes, boolean mayAnswer) {
    long now = shop.driver.nowNanos();
    nodes.forEach(
        node -> shop.driver.history().add(new History.ReleaseChange(node, now, mayAnswer)));
  }

  /** Only a standby can take over, and a node becomes one when another stops. */
  void makeLeader(String node) throws Exception {
    while (cluster.withRole("replica").contains(node)) {
      String standby = cluster.withRole("standby").getFirst();
      stop(standby);
      Await.until(
          node + " to be a standby", PATIENCE, () -> !cluster.withRole("replica").contains(node));
      cluster.process(standby).start(MixedCluster.SMALL_JVM);
      cluster.awaitHealth();
    }
    if (cluster.withRole("standby").contains(node)) {
      try (var operator = new NodeClient(http(node))) {
        JsonNode leaders = operator.handOver(node).json();
        assertThat(leaders.path(leaders.has("builder") ? "builder" : "primary").asString(""))
            .as(leaders::toString)
            .isEqualTo(node);
      }
    }
    cluster.awaitHealth();
    Thread.sleep(Duration.ofSeconds(5));
  }

  /** They are sent under the same keys each time, so a refusal that was remembered would show. */
  void assertWritesByWordsWait() throws Exception {
    for (SentBatch batch : BY_WORDS) {
      Eventually.holds(
          () -> {
            Answer answer = shop.driver.write(primary(), batch);
            assertThat(answer.isOk()).isFalse();
            assertThat(answer.code()).isEqualTo("unavailable");
            assertThat(answer.json().path("detail").asString("")).contains("selects by words");
          });
    }
  }

  void assertWritesByWordsAreTaken() throws InterruptedException {
    for (SentBatch batch : BY_WORDS) {
      assertThat(shop.driver.commit(batch).isOk()).isTrue();
    }
  }

  void replace(String node, Release release) throws Exception {
    stop(node);
    start(node, release);
  }

  void stop(String node) throws InterruptedException {
    cluster.process(node).stop();
    noteRestart(node);
  }

  void start(String node, Release release) throws Exception {
    cluster.start(node, release);
    cluster.awaitHealth();
  }

  void noteRestart(String node) {
    shop.driver.history().add(new History.Restart(node, shop.driver.nowNanos()));
  }

  void assertNothingIsForgotten(String key) {
    assertThat(shop.repeat("versioned", VERSIONED)).isEqualTo(versioned);
    assertThat(shop.write(key.replace(' ', '-'), LATE).stale()).containsExactly("gone", "kettle");
  }

  void assertPromisesKept() throws InterruptedException {
    // The formats may rise meanwhile, and the reads must be of the end state.
    long rise;
    do {
      rise = seqOfRise();
      if (rise != Long.MAX_VALUE) {
        Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
      }
      shop.readEveryNode();
      for (String node : cluster.nodes) {
        Answer answer = shop.driver.search(node, byColour());
        assertThat(answer.json().path("hits")).as(answer::toString).isNotEmpty();
      }
    } while (rise != seqOfRise());
    Set<Long> earlier = previousHoldsEarlyPatches ? Set.of() : cluster.epochsLedBy(previous);
    History history = shop.driver.history();
    history.writes().stream()
        .filter(write -> write.answer().isOk())
        .map(write -> Token.parse(write.answer().token()))
        .filter(token -> earlier.contains(token.epoch().value()))
        .forEach(token -> history.add(new History.ByEarlierRelease(token.seq())));
    history.add(new History.EarlierFormats(firstLog, rise));
    Verdict verdict = Audit.check(shop.driver, LIMITS, false);
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.coverage().endStateCompared()).isTrue();
    System.out.println(verdict.coverage() + "; refusals " + shop.driver.refusals());
  }

  /** As the primary logged it, or else the greatest long. */
  private long seqOfRise() {
    Pattern rise = Pattern.compile("RaiseFormats, at seq (\\d+)");
    return cluster.nodes.stream()
        .flatMap(node -> rise.matcher(cluster.log(node)).results())
        .mapToLong(line -> Long.parseLong(line.group(1)))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  static ObjectNode byColour() {
    ObjectNode request = Testbed.fresh().put("sort", "price:asc");
    request.putObject("filter").put("colour", "c3");
    return request;
  }

  JsonNode formats() {
    return cluster.ask(cluster.nodes.getFirst(), "/v1/cluster").path("formats");
  }

  static JsonNode newest() {
    Formats formats = Formats.Range.THIS_RELEASE.newest();
    return Json.parse(
        "{\"wire\":%d,\"log\":%d,\"segment\":%d,\"analysis\":%d}"
            .formatted(formats.wire(), formats.log(), formats.segment(), formats.analysis()));
  }

  String primary() {
    return Eventually.first("a primary", () -> cluster.withRole("primary"));
  }

  String http(String node) {
    return cluster.address(node).http();
  }
}
