package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code bin/tessera}, used as from a shell. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandLineIT {
  private static final String TESSERA = Path.of("../bin/tessera").toAbsolutePath().toString();
  private static final JsonMapper JSON = new JsonMapper();

  private final List<Process> started = new ArrayList<>();

  /** With a space in it, as a user's may have. */
  private Path directory;

  private record Outcome(int status, String output) {
    String succeeded() {
      assertThat(status).as(output).isZero();
      return output;
    }

    String failedWithOneLine() {
      assertThat(status).as(output).isEqualTo(1);
      assertThat(output.lines().filter(line -> !line.startsWith("Building"))).hasSize(1);
      return output;
    }
  }

  @BeforeEach
  void chooseDirectory(@TempDir Path parent) throws IOException {
    directory = parent.toRealPath().resolve("my cluster");
  }

  @AfterEach
  void stopEverything() throws Exception {
    cluster("down");
    for (Process process : started) {
      process.destroy();
      process.waitFor();
    }
  }

  @Test
  void aClusterKeepsItsDataThroughDownAndUp() throws Exception {
    cluster("up", "--replicas", "2", "--max-lag", "7s").succeeded();
    assertThat(file().path("coordinators")).hasSize(3);
    assertThat(file().toString()).doesNotContain("--new");
    assertThat(recordedPids()).hasSize(6).containsExactlyInAnyOrderElementsOf(pidsUsing(directory));
    String token = putKettle();
    assertThat(run(TESSERA, "status", "--to", http(0)).succeeded())
        .contains("can fail over", "node-3");

    List<Long> before = recordedPids();
    cluster("up", "--replicas", "2").succeeded();
    assertThat(cluster("up", "--replicas", "3").failedWithOneLine()).contains("--replicas 2");
    assertThat(cluster("up", "--max-lag", "1s").failedWithOneLine()).contains("--max-lag 7s");
    assertThat(pidsUsing(directory)).containsExactlyInAnyOrderElementsOf(before);

    cluster("down").succeeded();
    assertThat(pidsUsing(directory)).isEmpty();
    cluster("down").succeeded();
    String secrets = directory.resolve("secrets").toString();
    run(TESSERA, "secrets", "create", secrets).succeeded();
    assertThat(cluster("up", "--secrets", secrets, "--max-lag", "1s").failedWithOneLine())
        .contains("nothing was changed");
    assertThat(file().toString()).doesNotContain("--secrets");
    cluster("up").succeeded();
    assertEveryNodeHasTheKettle(token);
  }

  @Test
  void savedCommandsRestartProcessesWhichUpAndDownThenFind() throws Exception {
    cluster("up", "--replicas", "2").succeeded();
    String token = putKettle();
    JsonNode node = file().path("nodes").get(1);
    JsonNode coordinator = file().path("coordinators").get(0);
    for (JsonNode entry : List.of(node, coordinator, file().path("nodes").get(2))) {
      ProcessHandle process = ProcessHandle.of(entry.path("pid").asLong()).orElseThrow();
      process.destroyForcibly();
      while (pidsUsing(directory).contains(process.pid())) {
        Thread.sleep(50);
      }
    }
    Process newNode = start(commandOf(node));
    Process newCoordinator = start(commandOf(coordinator));
    // An innocent process now has a pid that the file records.
    Process bystander = start(new ProcessBuilder("sleep", "600"));
    Path file = directory.resolve("cluster.json");
    Files.writeString(
        file,
        Files.readString(file).replace(" " + node.path("pid") + ",", " " + bystander.pid() + ","));

    cluster("up").succeeded();
    assertThat(recordedPids()).contains(newNode.pid(), newCoordinator.pid());
    assertEveryNodeHasTheKettle(token);
    assertThat(run(commandOf(node).redirectOutput(Redirect.PIPE)).output)
        .contains("tessera: cannot");

    cluster("down").succeeded();
    assertThat(newNode.waitFor()).isZero();
    assertThat(newCoordinator.waitFor()).isZero();
    assertThat(bystander.isAlive()).isTrue();
  }

  @Test
  void initChangesNothingAndHandoverMovesThePrimary() throws Exception {
    cluster("up", "--replicas", "2").succeeded();
    List<String> command = commandOf(file().path("nodes").get(0)).command();
    String coordinators = command.get(command.indexOf("--coordinators") + 1);
    assertThat(run(TESSERA, "init", "--coordinators", coordinators).succeeded())
        .contains("already exists");
    assertThat(
            run(TESSERA, "init", "--coordinators", coordinators, "--pin-lease", "1m")
                .failedWithOneLine())
        .contains("--pin-lease 15s");

    JsonNode nodes =
        JSON.readTree(run(TESSERA, "status", "--to", http(0), "--json").succeeded())
            .at("/cluster/nodes");
    String standby =
        nodes
            .valueStream()
            .filter(node -> node.path("role").asString().equals("standby"))
            .findFirst()
            .orElseThrow()
            .path("name")
            .asString();
    assertThat(run(TESSERA, "handover", "--to", http(0), "--successor", standby).succeeded())
        .contains(standby + " is now the primary");
    assertEveryNodeHasTheKettle(putKettle());
  }

  @Test
  void aFailedStartSaysWhyAndLeavesNothingRunning() throws Exception {
    var up = new ProcessBuilder(TESSERA, "cluster", "up", "--dir", directory.toString());
    up.environment().put("TESSERA_JAVA_OPTS", "-Dtessera.tuning.nonsense=1");
    assertThat(run(up).failedWithOneLine()).containsPattern("node-\\d ended .*nonsense");
    assertThat(pidsUsing(directory)).isEmpty();
    cluster("up").succeeded();
  }

  @Test
  void theDemosExamplesWorkAndCtrlCLeavesNothing() throws Exception {
    // A shell ignores SIGINT in what it runs in the background, and this JVM may be such.
    Process demo =
        start(
            new ProcessBuilder(
                "perl",
                "-e",
                "$SIG{INT} = 'DEFAULT'; exec @ARGV",
                TESSERA,
                "demo",
                "--listings",
                "40000"));
    BufferedReader output = demo.inputReader();
    List<String> lines =
        output.lines().takeWhile(line -> !line.startsWith("Sellers have")).toList();
    assertThat(lines).anyMatch(line -> line.contains("40,000 of 40,000"));
    String opening =
        lines.stream().filter(line -> line.startsWith("Starting")).findFirst().orElseThrow();
    Path data = Path.of(opening.substring(opening.indexOf(" in ") + 4));
    assertThat(pidsUsing(data)).hasSize(7);

    List<String> answers = new ArrayList<>();
    for (String curl : lines.stream().filter(line -> line.startsWith("curl")).toList()) {
      answers.add(run("sh", "-c", curl + " --fail --noproxy 127.0.0.1").succeeded());
    }
    assertThat(answers).hasSize(6);
    assertThat(answers.get(0)).contains("red steel kettle");
    assertThat(answers.get(1)).contains("desk lamp");
    assertThat(answers.get(3)).contains("Purple velvet armchair");
    assertThat(answers.get(4)).contains("blue tin robot", "\"done\":true");

    run("sh", "-c", "kill -INT " + demo.pid()).succeeded();
    assertThat(demo.waitFor(30, SECONDS)).isTrue();
    assertThat(demo.exitValue()).isZero();
    assertThat(pidsUsing(data)).isEmpty();
    assertThat(data).doesNotExist();
  }

  private String putKettle() throws IOException {
    try (var client = new NodeClient(http(0))) {
      Reply reply = client.write("{\"put\": {\"id\": \"a1\", \"title\": \"Red kettle\"}}");
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      return reply.json().path("token").asString();
    }
  }

  private void assertEveryNodeHasTheKettle(String token) throws IOException {
    for (JsonNode node : file().path("nodes")) {
      try (var client = new NodeClient(node.path("http").asString())) {
        assertThat(client.get("a1", Map.of("token", token, "wait_ms", 5000)).text())
            .contains("Red kettle");
      }
    }
  }

  private JsonNode file() {
    return JSON.readTree(directory.resolve("cluster.json"));
  }

  private String http(int node) {
    return file().path("nodes").get(node).path("http").asString();
  }

  private List<Long> recordedPids() {
    return file().findValues("pid").stream().map(JsonNode::asLong).toList();
  }

  private static List<Long> pidsUsing(Path directory) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(directory + "/"))
        .map(ProcessHandle::pid)
        .toList();
  }

  private static ProcessBuilder commandOf(JsonNode entry) {
    return new ProcessBuilder(entry.path("command").valueStream().map(JsonNode::asString).toList())
        .redirectOutput(Redirect.DISCARD);
  }

  private Outcome cluster(String verb, String... options) throws Exception {
    Stream<String> command = Stream.of(TESSERA, "cluster", verb, "--dir", directory.toString());
    return run(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private Outcome run(String... command) throws Exception {
    return run(new ProcessBuilder(command));
  }

  /**
   * Reads to the end of the output, which no server that the command left running may hold open.
   */
  private Outcome run(ProcessBuilder command) throws Exception {
    Process process = start(command);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }

  private Process start(ProcessBuilder command) throws IOException {
    started.add(command.redirectErrorStream(true).start());
    return started.getLast();
  }
}
