package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.bench.cluster.Await;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.net.FrameCodec;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * A cluster that starts from what a release stored gives the answers that the release gave. {@code
 * fixtures/README.md} describes the files.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedDataIT {
  private static final Path FIXTURES = Path.of("../fixtures");
  private static final List<String> SMALL_HEAPS = List.of("env", "TESSERA_JAVA_OPTS=-Xmx512m");

  /** Opaque, or meant for people. Whether old tokens still work is asked by reads of their own. */
  private static final Set<String> MAY_DIFFER = Set.of("token", "next", "cursor", "detail");

  /** These differ too after a restore, except in the answer to a repeated write. */
  private static final Set<String> SEQS = Set.of("seq", "snapshot");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  static List<String> fixtures() throws IOException {
    try (Stream<Path> files = Files.walk(FIXTURES)) {
      return files
          .map(file -> FIXTURES.relativize(file).toString())
          .filter(name -> name.endsWith(".zip"))
          .map(name -> name.replace(".zip", ""))
          .sorted()
          .toList();
    }
  }

  @AfterEach
  void stop() throws Exception {
    http.close();
    tessera(0, "cluster", "down", "--dir", cluster());
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void theDataDirectoriesOpenWhole(String fixture) throws Exception {
    tessera(
        SMALL_HEAPS,
        0,
        "cluster",
        "up",
        "--dir",
        cluster(),
        "--partitions",
        fixture.endsWith("partitioned") ? 2 : 1);
    for (JsonNode node : layout().required("nodes")) {
      ProcessHandle process = ProcessHandle.of(node.required("pid").asLong()).orElseThrow();
      process.destroyForcibly();
      // An orphan may stay a zombie, which counts as alive but has no command.
      Await.until("a node to die", Testbed.PATIENCE, () -> process.info().command().isEmpty());
      Path data = Path.of(node.required("data").asString());
      PathUtils.deleteDirectory(data);
      unzip(fixture, node.required("name").asString(), data);
    }
    replaceZnodes(fixture);
    up();

    assertAnswers(fixture, false);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void theBackupRestoresWhole(String fixture) throws Exception {
    Path backup = directory.resolve("backup");
    unzip(fixture, "backup", backup);
    tessera(0, "backup", "verify", "--dir", backup);
    tessera(SMALL_HEAPS, 0, "cluster", "up", "--dir", cluster(), "--from", backup);

    assertAnswers(fixture, true);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void theBackupRestoresIntoPartitions(String fixture) throws Exception {
    Path backup = directory.resolve("backup");
    unzip(fixture, "backup", backup);
    tessera(
        SMALL_HEAPS,
        0,
        "cluster",
        "up",
        "--dir",
        cluster(),
        "--from",
        backup,
        "--partitions=2",
        "--replicas=1");

    assertAnswers(fixture, true);
  }

  private Path cluster() {
    return directory.resolve("cluster");
  }

  private void up() throws IOException, InterruptedException {
    tessera(SMALL_HEAPS, 0, "cluster", "up", "--dir", cluster());
  }

  /** A fixture lacks its record's version, which rose with each revision of the roster. */
  private static long changesOf(String fixture, String path, byte[] bytes) {
    return path.equals("/tessera/record") && !fixture.endsWith("partitioned")
        ? new FrameCodec<>(ClusterRecord.class).decode(bytes).roster().revision()
        : 0;
  }

  private JsonNode layout() throws IOException {
    return Json.parse(Files.readAllBytes(cluster().resolve("cluster.json")));
  }

  private static void unzip(String fixture, String entry, Path to) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(FIXTURES.resolve(fixture + ".zip"))) {
      PathUtils.copyDirectory(zip.getPath(entry), to);
    }
  }

  private void replaceZnodes(String fixture) throws Exception {
    List<String> command =
        layout().at("/coordinators/0/command").valueStream().map(JsonNode::asString).toList();
    String ensemble = command.get(command.indexOf("--ensemble") + 1);
    try (var zooKeeper = new ZooKeeper(ensemble, 30_000, _ -> {})) {
      ZKUtil.deleteRecursive(zooKeeper, "/tessera");
      for (String line : Files.readAllLines(FIXTURES.resolve(fixture + ".znodes"))) {
        String[] pathAndBytes = (line + " ").split(" ", -1);
        boolean ephemeral = pathAndBytes[0].startsWith("/tessera/nodes/");
        if (!ephemeral) {
          byte[] bytes = Base64.getDecoder().decode(pathAndBytes[1]);
          zooKeeper.create(
              pathAndBytes[0], bytes, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
          for (int version = 0; version < changesOf(fixture, pathAndBytes[0], bytes); version++) {
            zooKeeper.setData(pathAndBytes[0], bytes, version);
          }
        }
      }
    }
  }

  private void assertAnswers(String fixture, boolean restored) throws Exception {
    JsonNode frozen = Json.parse(Files.readAllBytes(FIXTURES.resolve(fixture + ".json")));
    List<String> nodes = layout().required("nodes").findValuesAsString("http");
    for (String node : nodes) {
      for (JsonNode read : frozen.required("reads")) {
        assertAnswer(node, read, restored);
      }
    }
    for (JsonNode write : frozen.required("writes")) {
      assertAnswer(nodes.getFirst(), write, restored && !write.has("key"));
    }
  }

  private void assertAnswer(String node, JsonNode frozen, boolean seqsDiffer) throws Exception {
    String path = frozen.required("path").asString();
    String patience = path.contains("?") ? "&wait_ms=5000" : "?wait_ms=5000";
    var request =
        HttpRequest.newBuilder(
            URI.create("http://" + node + path + (path.equals("/v1/writes") ? "" : patience)));
    frozen
        .optional("body")
        .ifPresent(body -> request.POST(HttpRequest.BodyPublishers.ofString(body.asString())));
    frozen.optional("key").ifPresent(key -> request.header("Idempotency-Key", key.asString()));
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());

    String what = path + " " + frozen.path("body").asString("");
    assertThat(response.statusCode())
        .as("%s: %s", what, response.body())
        .isEqualTo(frozen.required("status").asInt());
    JsonNode actual = lines(response.body());
    JsonNode expected = lines(frozen.required("answer").asString());
    // A minute after the start, the rise of the formats takes one seq.
    if (!seqsDiffer
        && !frozen.has("key")
        && !seqsIn(actual).equals(seqsIn(expected))
        && haveFormatsRisen(node)) {
      for (String name : SEQS) {
        expected
            .findParents(name)
            .forEach(
                each ->
                    each.asObject()
                        .set(name, Json.parse(Long.toString(each.get(name).asLong() + 1))));
      }
    }
    assertHas(actual, expected, what, seqsDiffer);
  }

  private static List<JsonNode> seqsIn(JsonNode answer) {
    return SEQS.stream().flatMap(name -> answer.findValues(name).stream()).distinct().toList();
  }

  private boolean haveFormatsRisen(String node) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://" + node + "/v1/cluster")).build();
    String report = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    return Json.parse(report).path("formats").equals(Upgrade.newest());
  }

  private static JsonNode lines(String ndjson) {
    return Json.parse("[" + String.join(",", ndjson.lines().toList()) + "]");
  }

  /** An answer may have gained members since the release, but a listing may not. */
  private static void assertHas(JsonNode actual, JsonNode frozen, String at, boolean seqsDiffer) {
    if (frozen.isObject() && !at.endsWith("/listing")) {
      frozen.forEachEntry(
          (name, member) -> {
            assertThat(actual.propertyNames()).as(at).contains(name);
            if (!MAY_DIFFER.contains(name) && !(seqsDiffer && SEQS.contains(name))) {
              assertHas(actual.get(name), member, at + "/" + name, seqsDiffer);
            }
          });
    } else if (frozen.isArray()) {
      assertThat(actual.size()).as("the length of %s", at).isEqualTo(frozen.size());
      for (int i = 0; i < frozen.size(); i++) {
        assertHas(actual.get(i), frozen.get(i), at + "/" + i, seqsDiffer);
      }
    } else {
      assertThat(actual).as(at).isEqualTo(frozen);
    }
  }
}
