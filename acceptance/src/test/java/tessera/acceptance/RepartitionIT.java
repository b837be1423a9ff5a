package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.workload.Workload;
import tessera.client.NodeClient;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** A catalogue passes through backups from one number of partitions to the next. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepartitionIT {
  private static final int LISTINGS = 5_000;
  private static final List<String> SMALL_HEAPS = List.of("env", "TESSERA_JAVA_OPTS=-Xmx512m");

  private final Workload workload = new Workload(1, LISTINGS);
  private final Oracle oracle = new Oracle(Schema.listings());
  private final List<Sent> sent = new ArrayList<>();
  private final List<String> lostTokens = new ArrayList<>();
  private int clusters;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private record Sent(byte[] batch, String key, JsonNode answer) {}

  @AfterEach
  void down() throws Exception {
    tessera(0, "cluster", "down", "--dir", cluster());
  }

  @Test
  void listingsVersionsKeysAndTokensSurviveEachChange() throws Exception {
    try (NodeClient client = up(2, "--partitions=2")) {
      write(client, lines(0, LISTINGS, n -> "{\"put\":" + workload.listing(n) + "}"));
      write(client, lines(0, 20, n -> versioned(n % 2 == 0 ? "put" : "delete", n, 10)));
      changeAndBackUp(client);
    }
    for (int partitions : List.of(3, 1)) {
      down();
      try (NodeClient client = up(partitions, "--partitions=" + partitions, "--from", shelf())) {
        assertInherited(client);
        changeAndBackUp(client);
      }
    }
    assertThat(tessera(0, "backup", "verify", "--dir", shelf())).containsOnlyOnce(": sound");
  }

  @Test
  void seqsGoOnWithoutAGapThoughTheSavedClusterWasRecoveredByForce() throws Exception {
    long lastSeq;
    try (var sites = new TwoSites(directory, 7)) {
      sites.init(Release.THIS, "--partitions=2");
      for (int node = 1; node <= 7; node++) {
        String group = "--partition=" + (node <= 3 ? "primary" : node % 2);
        sites.start(TwoSites.Site.NEAR, node, Release.THIS, List.of(), group);
      }
      Eventually.holds(
          () ->
              assertThat(sites.view(1).path("nodes").findValuesAsString("role"))
                  .filteredOn("standby"::equals)
                  .hasSize(4));
      sites.save(1, "a");
      int primary = sites.primary(1);
      int[] left = IntStream.rangeClosed(1, 3).filter(node -> node != primary).toArray();
      sites.kill(1, 2, 3);
      sites.start(TwoSites.Site.NEAR, left);
      Await.until(
          "a recovery", Testbed.PATIENCE, () -> IntStream.of(left).anyMatch(sites::recovers));
      sites.save(left[0], "b");
      try (var client = new NodeClient(sites.http(left[0]))) {
        lastSeq = write(client, "{\"put\":{\"id\":\"c\"}}").path("seq").asLong();
        tessera(0, "backup", "take", "--to", client.address(), "--dir", shelf());
      }
    }
    assertThat(lastSeq).isGreaterThan(1L << 40);

    try (NodeClient client = up(2, "--from", shelf())) {
      assertThat(client.status().json().path("snapshot").asLong()).isEqualTo(lastSeq + 1);
      assertThat(write(client, "{\"put\":{\"id\":\"d\"}}").path("seq").asLong())
          .isEqualTo(lastSeq + 2);
    }
  }

  private void changeAndBackUp(NodeClient client) throws Exception {
    for (int i = 0; i < 5; i++) {
      write(client, lines(200L * sent.size(), 200, workload::write));
    }
    tessera(0, "backup", "take", "--to", client.address(), "--dir", shelf(), "--keep=1");
    lostTokens.add(client.write("{\"put\":{\"id\":\"lost\"}}").json().path("token").asString());
  }

  private void assertInherited(NodeClient client) throws Exception {
    for (Sent each : sent) {
      assertThat(client.get("v0", Map.of("token", each.answer.path("token").asString())).code())
          .isEmpty();
      assertThat(client.write(each.batch, each.key).json().path("seq"))
          .isEqualTo(each.answer.path("seq"));
    }
    for (String token : lostTokens) {
      assertThat(client.get("lost", Map.of("token", token)).code()).isEqualTo("write_lost");
    }
    assertThat(write(client, lines(0, 20, n -> versioned("put", n, 9))).path("stale")).hasSize(20);

    List<JsonNode> exported =
        client
            .send("POST", "/v1/export", "{\"fresh\":true}")
            .text()
            .lines()
            .map(Json::parse)
            .filter(line -> line.has("listing"))
            .map(line -> line.get("listing"))
            .toList();
    assertThat(exported).isEqualTo(oracle.export(sent.size(), Json.object()).toList());
  }

  private JsonNode write(NodeClient client, String lines) throws Exception {
    byte[] batch = lines.getBytes(UTF_8);
    String key = "key-" + sent.size();
    JsonNode answer = client.write(batch, key).json();
    assertThat(answer.has("seq")).as("%s", answer).isTrue();
    oracle.apply(batch);
    sent.add(new Sent(batch, key, answer));
    return answer;
  }

  private NodeClient up(int partitions, Object... options) throws Exception {
    clusters++;
    Stream<Object> command = Stream.of("cluster", "up", "--dir", cluster(), "--replicas=1");
    tessera(SMALL_HEAPS, 0, Stream.concat(command, Stream.of(options)).toArray());
    JsonNode file = Json.parse(Files.readAllBytes(cluster().resolve("cluster.json")));
    assertThat(file.path("partitions").asInt(1)).isEqualTo(partitions);
    return new NodeClient(file.path("nodes").findValuesAsString("http").getLast());
  }

  private Path cluster() {
    return directory.resolve("cluster-" + clusters);
  }

  private Path shelf() {
    return directory.resolve("backups");
  }

  private static String versioned(String verb, long n, int version) {
    return "{\"%s\":{\"id\":\"v%d\"},\"version\":%d}".formatted(verb, n, version);
  }

  private static String lines(long from, int count, LongFunction<String> line) {
    return LongStream.range(from, from + count).mapToObj(line).collect(joining("\n"));
  }
}
