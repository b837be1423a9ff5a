package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.Security;
import tessera.client.Credentials;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.client.Tessera;

/** Nodes that go by names, which a file of hosts puts at several addresses of loopback. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNamesIT {
  private static final Duration WELL_WITHIN_THE_JVMS_CACHE = Duration.ofSeconds(12);
  private static final Duration BEYOND_A_NODES_CACHE = Duration.ofSeconds(2);

  private final List<Process> started = new ArrayList<>();
  private final List<Integer> ports = FreePorts.inARow(7);
  private final String coordinator = "127.0.0.1:" + ports.get(4);
  @TempDir private Path directory;
  private Path secrets;
  private Credentials credentials;

  @BeforeEach
  void createCluster() throws Exception {
    secrets = directory.resolve("secrets");
    tessera(0, "secrets", "create", secrets);
    credentials = Security.of(secrets).credentials();
    setHosts("");
    serve("coordinator", "coordinator", "--id=1", "--ensemble=" + coordinator, "--new");
    tessera(0, "init", "--coordinators", coordinator, "--secrets", secrets, "--timeout", "2m");
  }

  @AfterEach
  void stopEverything() throws InterruptedException {
    for (Process process : started) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void anUnderscoreInANodesNameKeepsNoClientFromIt() throws Exception {
    setHosts("127.0.0.2 shop_node_1");
    startNode(0, "127.0.0.1");
    startNode(1, "shop_node_1");
    awaitWrite(PATIENCE);

    try (Tessera tessera = Tessera.builder(http(0)).credentials(credentials).connect();
        var named = new NodeClient("127.0.0.2:" + ports.get(2), credentials)) {
      for (int i = 0; i < 50; i++) {
        tessera.put(Map.of("id", i));
        assertThat(tessera.get(Integer.toString(i))).isPresent();
      }
      assertThat(named.cluster().json().findValuesAsString("http")).contains(named.address());
    }
  }

  @Test
  void aNodeThatMovesIsFoundAtItsNewAddress() throws Exception {
    setHosts("127.0.0.2 mover");
    startNode(0, "127.0.0.1");
    Process mover = startNode(1, "mover");
    awaitWrite(PATIENCE);
    // The node that stays must be one that has lately looked the mover up, as a follower has.
    try (var client = new NodeClient(http(0), credentials)) {
      if (client.cluster().json().path("primary").asString().equals("n0")) {
        Await.until("a handover", PATIENCE, () -> isOk(() -> client.handOver("n1")));
      }
    }
    mover.destroyForcibly().waitFor();

    setHosts("127.0.0.3 mover");
    startNode(1, "mover");
    try (var moved = new NodeClient("127.0.0.3:" + ports.get(2), credentials)) {
      Await.until("the moved node's start", PATIENCE, () -> isOk(moved::status));
    }
    awaitWrite(WELL_WITHIN_THE_JVMS_CACHE);
  }

  @Test
  void aTakeoverNeedsNoNameServer() throws Exception {
    setHosts("127.0.0.1 keeper first second");
    List<Process> nodes = new ArrayList<>();
    for (String host : List.of("first", "second")) {
      nodes.add(startNode(nodes.size(), host, "keeper:" + ports.get(4)));
    }
    awaitWrite(PATIENCE);
    int standby = isPrimary(0) ? 1 : 0;

    setHosts("");
    Thread.sleep(BEYOND_A_NODES_CACHE);
    nodes.get(1 - standby).destroyForcibly().waitFor();

    Await.until("a takeover", PATIENCE, () -> isPrimary(standby));
  }

  private boolean isPrimary(int node) {
    try (var client = new NodeClient(http(node), credentials)) {
      return client.status().json().path("role").asString().equals("primary");
    } catch (IOException notYet) {
      return false;
    }
  }

  private static boolean isOk(IOSupplier<Reply> call) {
    try {
      return call.get().isOk();
    } catch (IOException notYet) {
      return false;
    }
  }

  /** With two nodes, a write needs both. */
  private void awaitWrite(Duration patience) throws InterruptedException {
    try (var client = new NodeClient(http(0), Duration.ofSeconds(1), credentials)) {
      Await.until(
          "a write", patience, () -> isOk(() -> client.write("{\"put\": {\"id\": \"a\"}}")));
    }
  }

  private String http(int node) {
    return "127.0.0.1:" + ports.get(2 * node);
  }

  private void setHosts(String line) throws IOException {
    Path next = Files.writeString(directory.resolve("next"), "127.0.0.1 localhost\n" + line + "\n");
    Files.move(next, directory.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
  }

  private Process startNode(int node, String host) throws IOException {
    return startNode(node, host, coordinator);
  }

  private Process startNode(int node, String host, String coordinators) throws IOException {
    return serve(
        "n" + node,
        "node",
        "--name=n" + node,
        "--coordinators=" + coordinators,
        "--http=" + host + ":" + ports.get(2 * node),
        "--peer=" + host + ":" + ports.get(2 * node + 1));
  }

  private Process serve(String name, String... arguments) throws IOException {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.addAll(List.of("--data=" + directory.resolve(name), "--secrets=" + secrets));
    ProcessBuilder command = Launcher.command(words.toArray());
    command
        .environment()
        .put("TESSERA_JAVA_OPTS", "-Xmx512m -Djdk.net.hosts.file=" + directory.resolve("hosts"));
    command.redirectOutput(Redirect.appendTo(directory.resolve(name + ".log").toFile()));
    started.add(command.start());
    return started.getLast();
  }
}
