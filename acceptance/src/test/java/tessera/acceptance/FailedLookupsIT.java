package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.client.NodeClient;

/**
 * Servers whose lookups begin to fail. Each sees the test's own {@code /etc/hosts} and no name
 * server, since {@code jdk.net.hosts.file} would turn the product's resolver off.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailedLookupsIT {
  private static final Duration BEYOND_A_NODES_CACHE = Duration.ofSeconds(2);

  /** A node gives up a silent session after 20 s, and then opens another. */
  private static final Duration BEYOND_A_SESSION = Duration.ofSeconds(25);

  private static final String MOUNT =
      "for f in hosts nsswitch.conf; do mount --bind \"$0/$f\" /etc/$f || exit; done; exec \"$@\"";

  private interface Question {
    boolean askOf(NodeClient node) throws IOException;
  }

  private final Map<String, Process> started = new HashMap<>();
  private final List<Integer> ports = FreePorts.inARow(7);
  @TempDir private Path directory;

  @BeforeEach
  void askNoNameServer() throws IOException {
    Files.writeString(directory.resolve("nsswitch.conf"), "hosts: files\n");
  }

  @AfterEach
  void stopEverything() throws InterruptedException {
    for (String name : List.copyOf(started.keySet())) {
      kill(name);
    }
  }

  @Test
  void aTakeoverNeedsNoNameServer() throws Exception {
    setHosts("127.0.0.1 keeper first second");
    create(at("keeper"));
    startNode(0, "first", at("keeper"));
    startNode(1, "second", at("keeper"));
    await("a write", 0, node -> node.write("{\"put\": {\"id\": \"a\"}}").isOk());
    int standby = holds(0, FailedLookupsIT::isPrimary) ? 1 : 0;

    setHosts("");
    Thread.sleep(BEYOND_A_NODES_CACHE);
    kill("n" + (1 - standby));

    await("a takeover", standby, FailedLookupsIT::isPrimary);
  }

  @Test
  void aDeadCoordinatorIsDownThoughAnotherHasItsAddress() throws Exception {
    setHosts("127.0.0.2 one\n127.0.0.3 two\n127.0.0.4 three");
    String ensemble = String.join(",", at("one"), at("two"), at("three"));
    create(ensemble);
    startNode(0, "127.0.0.1", ensemble);
    awaitCoordinators("true", "true", "true");

    kill("c1");
    kill("c2");
    setHosts("127.0.0.2 two\n127.0.0.4 three");
    serve("c2", "coordinator", "--id=2", "--ensemble=" + ensemble);

    awaitCoordinators("false", "true", "true");
  }

  @Test
  void anotherEnsembleAtARememberedAddressIsLeftAlone() throws Exception {
    setHosts("127.0.0.2 keeper");
    create(at("keeper"));
    startNode(0, "127.0.0.1", at("keeper"));
    Await.until("the node's entry", PATIENCE, () -> hasHadNodes(at("127.0.0.2")));

    setHosts("127.0.0.2 stranger");
    kill("c1");
    serve("stranger", "coordinator", "--id=1", "--ensemble=" + at("stranger"), "--new");
    init(at("stranger"));
    Thread.sleep(BEYOND_A_SESSION);

    assertThat(hasHadNodes(at("127.0.0.2"))).isFalse();
    awaitCoordinators("false");

    // This is how an operator replaces an ensemble that was lost.
    setHosts("127.0.0.2 stranger keeper");
    Await.until("the node's new entry", PATIENCE, () -> hasHadNodes(at("127.0.0.2")));
  }

  private static boolean hasHadNodes(String coordinator) {
    try {
      var session = new ZooKeeper(coordinator, 60_000, _ -> {});
      try {
        return session.exists("/tessera/nodes", false) != null;
      } finally {
        session.close();
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean isPrimary(NodeClient node) throws IOException {
    return node.status().json().path("role").asString().equals("primary");
  }

  private void awaitCoordinators(String... up) throws InterruptedException {
    await(
        "coordinators " + List.of(up),
        0,
        node ->
            node.cluster()
                .json()
                .path("coordinators")
                .findValuesAsString("up")
                .equals(List.of(up)));
  }

  private void await(String what, int node, Question question) throws InterruptedException {
    Await.until(what, PATIENCE, () -> holds(node, question));
  }

  private boolean holds(int node, Question question) {
    try (var client = new NodeClient("127.0.0.1:" + ports.get(2 * node))) {
      return question.askOf(client);
    } catch (IOException notYet) {
      return false;
    }
  }

  private String at(String coordinatorHost) {
    return coordinatorHost + ":" + ports.get(4);
  }

  /** In place, since a mount does not follow a rename. */
  private void setHosts(String lines) throws IOException {
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n" + lines + "\n");
  }

  private void create(String ensemble) throws Exception {
    for (int id = 1; id <= ensemble.split(",", -1).length; id++) {
      serve("c" + id, "coordinator", "--id=" + id, "--ensemble=" + ensemble, "--new");
    }
    init(ensemble);
  }

  private void init(String ensemble) throws Exception {
    tessera(withOwnHosts(), 0, "init", "--coordinators", ensemble, "--timeout", "2m");
  }

  private void startNode(int node, String host, String ensemble) throws IOException {
    serve(
        "n" + node,
        "node",
        "--name=n" + node,
        "--coordinators=" + ensemble,
        "--http=" + host + ":" + ports.get(2 * node),
        "--peer=" + host + ":" + ports.get(2 * node + 1));
  }

  private List<String> withOwnHosts() {
    return List.of("unshare", "-rm", "sh", "-c", MOUNT, directory.toString());
  }

  private void serve(String name, Object... arguments) throws IOException {
    ProcessBuilder command = Launcher.command(arguments);
    List<String> words = new ArrayList<>(withOwnHosts());
    words.addAll(command.command());
    words.addAll(List.of("--insecure", "--data=" + directory.resolve(name)));
    command.command(words).environment().put("TESSERA_JAVA_OPTS", "-Xmx512m");
    command.redirectOutput(Redirect.appendTo(directory.resolve(name + ".log").toFile()));
    started.put(name, command.start());
  }

  private void kill(String name) throws InterruptedException {
    started.remove(name).destroyForcibly().waitFor();
  }
}
