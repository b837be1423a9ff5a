package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Launcher.tessera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.client.Listing;
import tessera.client.NodeClient;
import tessera.client.Tessera;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** An operator starts, inspects and changes the groups of a partitioned cluster. */
@Timeout(300)
class GroupsIT {
  private static final int LISTINGS = 3000;

  private final List<Process> servers = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stop() {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
  }

  @Test
  void aLocalClusterHasOnePrimaryAndOutlivesItsLeaders() throws Exception {
    try (var bed = new Testbed(directory, 2, 2, Testbed.limits(15, 300, 0))) {
      assertThat(
              Json.parse(Files.readAllBytes(directory.resolve("cluster.json")))
                  .findValues("partition"))
          .hasToString("[null, null, null, 0, 1, 0, 1, 0, 1]");
      bed.rewrite(LISTINGS);
      String last = bed.cluster.nodes().getLast().address().http();
      Eventually.holds(
          () ->
              assertThat(tessera(0, "status", "--to", last))
                  .contains("3,000 listings in 2 partitions", "can fail over")
                  .containsOnlyOnce(": primary  ")
                  .contains("partition 0: builder", "partition 1: builder"));

      String successor =
          bed.driver.nodesWithRole("builder").contains("node-4") ? "node-6" : "node-4";
      assertThat(tessera(0, "handover", "--to", last, "--successor", successor))
          .contains(successor + " is now the builder");
      String primary = bed.primary();
      tessera(0, "status", "--to", last, "--wait", "60s");
      bed.kill(primary);
      bed.kill(successor);
      bed.rewrite(LISTINGS);
      bed.cluster.up();

      bed.assertPromisesKept();
      assertThat(tessera(1, "cluster", "up", "--dir", directory, "--partitions", 3))
          .contains("made with --partitions 2");
    }
  }

  @Test
  void nodesPlaceThemselvesAndAReleaseWithoutPartitionsStaysOut() throws Exception {
    Release previous = Release.of(Release.THIRD);
    List<String> ports = FreePorts.inARow(17).stream().map(port -> "127.0.0.1:" + port).toList();
    String coordinator = ports.get(14);
    start(Release.THIS, "c", "coordinator", "--id", 1, "--ensemble", coordinator, "--new");
    assertThat(tessera(0, "init", "--coordinators", coordinator, "--partitions", 2))
        .contains("once 6 have started");
    assertThat(tessera(1, "init", "--coordinators", coordinator, "--partitions", 3))
        .contains("already exists with --partitions 2");

    for (int i = 0; i < 7; i++) {
      start(
          i == 0 ? previous : Release.THIS,
          "n" + i,
          "node",
          "--name=n" + i,
          "--coordinators=" + coordinator,
          "--http=" + ports.get(i),
          "--peer=" + ports.get(7 + i));
    }

    try (var old = new NodeClient(ports.getFirst());
        var node = new NodeClient(ports.get(1))) {
      Await.until("the cluster to serve", Testbed.PATIENCE, () -> isReady(node));
      Eventually.holds(
          () -> {
            JsonNode nodes = node.cluster().json().path("nodes");
            assertThat(nodes.findValues("partition")).hasToString("[null, null, 0, 0, 1, 1]");
            assertThat(nodes.findValues("serving")).allMatch(JsonNode::asBoolean);
          });
      assertThat(old.status().json().path("epoch").asInt()).isZero();
      assertThat(isReady(old)).isFalse();
    }
  }

  @Test
  void clustersThatShareACoordinatorKeepApart() throws Exception {
    List<String> ports = FreePorts.inARow(11).stream().map(port -> "127.0.0.1:" + port).toList();
    String coordinator = "--coordinators=" + ports.get(8);
    start(Release.THIS, "c", "coordinator", "--id", 1, "--ensemble", ports.get(8), "--new");
    assertThat(tessera(1, "init", coordinator, "--cluster-name=a/b")).contains("small letters");
    List<String> names = List.of("shop", "sellers");
    IntFunction<List<Object>> node =
        i ->
            List.of(
                "node",
                "--name=n" + i % 2,
                coordinator,
                "--http=" + ports.get(i),
                "--peer=" + ports.get(4 + i));
    for (int i = 0; i < 4; i++) {
      String name = "--cluster-name=" + names.get(i / 2);
      start(
          Release.THIS, "n" + i, Stream.concat(node.apply(i).stream(), Stream.of(name)).toArray());
    }
    for (int i = 0; i < 2; i++) {
      tessera(0, "init", coordinator, "--cluster-name=" + names.get(i), "--timeout=2m");
      try (var first = new NodeClient(ports.get(2 * i))) {
        Await.until("the cluster to serve", Testbed.PATIENCE, () -> isReady(first));
      }
      try (Tessera own = Tessera.connect(ports.get(2 * i))) {
        own.put(Map.of("id", names.get(i)));
        assertThat(own.getAll(names)).extracting(Listing::id).containsExactly(names.get(i));
      }
    }

    servers.getLast().destroyForcibly().waitFor();
    Object[] misnamed =
        Stream.concat(node.apply(3).stream(), Stream.of("--cluster-name=shop")).toArray();
    start(Release.THIS, "n3", misnamed);
    Eventually.holds(
        () ->
            assertThat(directory.resolve("n3.log"))
                .content()
                .contains("The data directory belongs to cluster"));
    try (Tessera shop = Tessera.connect(ports.getFirst())) {
      shop.put(Map.of("id", "later"));
      assertThat(shop.replicas()).doesNotContain(ports.get(3));
    }
  }

  private static boolean isReady(NodeClient node) {
    try {
      return node.ready().isOk();
    } catch (IOException starting) {
      return false;
    }
  }

  private void start(Release release, String name, Object... arguments) throws IOException {
    List<Object> words =
        Stream.concat(Stream.of(arguments), Stream.of("--data", directory.resolve(name))).toList();
    var command = new ProcessBuilder(release.command(words));
    command.environment().put("TESSERA_JAVA_OPTS", "-Xmx512m");
    servers.add(
        command
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
  }
}
