package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;

/** What a scheduler of containers, and whoever watches it, needs of the servers. */
@Timeout(600)
class OperationIT {
  private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aTransientNodeReportsItsSearchesAndLeavesUnlessItIsNeeded(int partitions) throws Exception {
    try (Testbed bed = new Testbed(directory, partitions, 2, Testbed.limits(15, 300, 0))) {
      Await.until(
          "all standbys",
          Testbed.PATIENCE,
          () -> bed.driver.nodesWithRole("standby").size() == (partitions == 1 ? 2 : 8));
      List<String> standbys =
          bed.driver.nodesWithRole("standby").stream()
              .filter(
                  name ->
                      partitions == 1
                          || bed.driver.status(name).orElseThrow().path("partition").asInt(-1) == 1)
              .toList();
      LocalProcess spare = restartAsTransient(bed, standbys.getFirst());
      reportsItsSearches(spare);
      spare.stop();
      Eventually.holds(
          () ->
              assertThat(listed(bed))
                  .hasSize(bed.cluster.nodes().size() - 1)
                  .doesNotContain(spare.name()));

      LocalProcess needed = restartAsTransient(bed, standbys.getLast());
      needed.stop();
      assertThat(needed.log()).content().contains("stays listed");
      Eventually.holds(() -> assertThat(listed(bed)).contains(needed.name()));
    }
  }

  @Test
  void coordinatorsWithOneCommandFoundAnEnsembleOnlyWhenTold() throws Exception {
    int port = FreePorts.inARow(9).getFirst();
    String ensemble = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);
    startCoordinators(ensemble, "a", "b", "c");
    assertThat(Launcher.tessera(1, "init", "--coordinators", ensemble, "--timeout=4s"))
        .contains("no quorum");
    for (String data : List.of("a", "b", "c")) {
      Manual.run("deployment.md", "In containers", directory, Map.of("DATA", data));
    }
    assertThat(Launcher.tessera(0, "init", "--coordinators", ensemble)).contains("is ready");

    // One that has data ignores the file, and two that have lost theirs do not vote.
    killProcesses();
    Files.createFile(directory.resolve("a/new"));
    startCoordinators(ensemble, "a", "empty-b", "empty-c");
    assertThat(Launcher.tessera(1, "init", "--coordinators", ensemble, "--timeout=4s"))
        .contains("no quorum");
    killProcesses();
    startCoordinators(ensemble, "a", "b", "empty-c");
    assertThat(Launcher.tessera(0, "init", "--coordinators", ensemble)).contains("already exists");
  }

  private void startCoordinators(String ensemble, String... names) throws Exception {
    for (int id = 1; id <= names.length; id++) {
      Path data = directory.resolve(names[id - 1]);
      processes.add(
          Launcher.command("coordinator", "--id", id, "--ensemble", ensemble, "--data", data)
              .redirectOutput(directory.resolve(processes.size() + ".log").toFile())
              .start());
      Await.until("its directory", Testbed.PATIENCE, () -> Files.exists(data.resolve("version-2")));
    }
  }

  private static LocalProcess restartAsTransient(Testbed bed, String name) throws Exception {
    LocalProcess node = bed.cluster.node(name);
    node.stop();
    node.addOption("--transient");
    node.addOption("--slow-request=1ms");
    node.start();
    bed.newestSnapshot(name);
    return node;
  }

  private void reportsItsSearches(LocalProcess node) throws Exception {
    try (NodeClient client = node.address().client(Testbed.PATIENCE)) {
      Eventually.holds(
          () ->
              assertThat(client.write("{\"put\":{\"id\":\"a\",\"title\":\"Kettle\"}}").isOk())
                  .isTrue());
      double before = unmatched(client);
      String three =
          """
          {"fresh": true, "searches": [{"q": "zither"}, {"q": "kettle", "limit": 0}, {"q": "lute", "highlight": ["title"]}]}""";
      Eventually.holds(
          () -> assertThat(client.send("POST", "/v1/searches", three).isOk()).isTrue());
      Eventually.holds(() -> assertThat(unmatched(client)).isEqualTo(before + 2));
    }
    Map<String, String> variables =
        Map.of("NODE", "http://" + node.address().http(), "TRACEPARENT", TRACE);
    Eventually.holds(
        () -> {
          assertThat(Manual.run("monitoring.md", "Slow requests", directory, variables))
              .containsPattern("server-timing: total;dur=\\d+\\.\\d\r\n");
          assertThat(node.log())
              .content()
              .containsPattern("Slow request, ok .* traceparent " + TRACE + ".*kettle");
        });
  }

  private static double unmatched(NodeClient client) throws IOException {
    String name = "tessera_unmatched_searches_total ";
    return client
        .metrics()
        .text()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> listed(Testbed bed) throws IOException {
    LocalProcess any =
        bed.cluster.nodes().stream().filter(LocalProcess::isAlive).findFirst().orElseThrow();
    try (NodeClient client = any.address().client(Testbed.PATIENCE)) {
      return client
          .cluster()
          .json()
          .path("nodes")
          .valueStream()
          .map(node -> node.path("name").asString())
          .toList();
    }
  }
}
