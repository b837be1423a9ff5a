package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.client.NodeClient;
import tessera.client.Tessera;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Tessera as a stranger gets it: from the archive, or from a clone. */
@Timeout(600)
class ReleaseIT {
  private static final Path HOME = Release.THIS.home();
  private static final String RELEASE = "tessera-" + System.getProperty("tessera.version");
  private static final Path DEBIANS_ZOOKEEPER = Path.of("/usr/share/java/zookeeper.jar");
  private static final int MACHINES = 3;

  private final List<Process> started = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void stopEverything() throws InterruptedException {
    started.forEach(Process::destroy);
    for (Process process : started) {
      process.waitFor();
    }
  }

  @Test
  void theArchiveRunsTheDemo() throws Exception {
    String command = unpack();
    assertThat(run(command, "--version")).contains(RELEASE.replaceFirst("-", " "));
    assertThat(HOME.resolve("CHANGELOG.md"))
        .content()
        .contains(System.getProperty("tessera.version"));
    assertRunsTheDemo(command);
  }

  @Test
  void theArchivesReadmeNamesOnlyWhatTheArchiveHas() throws Exception {
    Path home = Path.of(unpack()).toRealPath().getParent().resolveSibling(".");
    String readme = Files.readString(home.resolve("README.md"));
    assertThat(readme).contains("## Limits", "## Known issues").doesNotContain("Maven");
    assertThat(Pattern.compile("[\\w-]+/[\\w/.-]*\\w").matcher(readme).results())
        .map(MatchResult::group)
        .filteredOn(path -> Files.exists(HOME.resolve(path)))
        .contains("bin/tessera", "docs/tutorial.md")
        .allSatisfy(path -> assertThat(home.resolve(path)).exists());
    assertThat(home.resolve("examples/catalogue.csv")).exists();
  }

  @Test
  void aFreshCloneBuildsAndRunsTheDemo() throws Exception {
    assumeTrue(Files.exists(HOME.resolve(".git")), "this is no checkout");
    run("git", "clone", "--quiet", "--depth=1", HOME.toUri().toString(), "my clone");
    assertRunsTheDemo(directory.resolve("my clone/bin/tessera").toString());
  }

  @Test
  void theArchiveFailsOverOnAnExistingZooKeeperEnsemble() throws Exception {
    assumeTrue(Files.exists(DEBIANS_ZOOKEEPER), "libzookeeper-java is not installed");
    assertFailsOver(DEBIANS_ZOOKEEPER.toString());
  }

  @Test
  void theArchiveFailsOverOnZooKeeperThreePointFive() throws Exception {
    assertFailsOver(HOME + "/acceptance/target/old-zookeeper/*");
  }

  private void assertFailsOver(String zooKeeperClassPath) throws Exception {
    String command = unpack();
    List<Integer> ports = FreePorts.inARow(5 * MACHINES);
    String ensemble = startZooKeeper(zooKeeperClassPath, ports.subList(0, 3 * MACHINES));
    run(command, "init", "--coordinators", ensemble, "--timeout", "2m");
    List<String> addresses = new ArrayList<>();
    List<Process> nodes = new ArrayList<>();
    for (int n = 0; n < MACHINES; n++) {
      addresses.add("127.0.0.1:" + ports.get(3 * MACHINES + 2 * n));
      String peer = "127.0.0.1:" + ports.get(3 * MACHINES + 2 * n + 1);
      nodes.add(
          serve(
              command,
              "node",
              "--name=" + n,
              "--data=node-" + n,
              "--coordinators=" + ensemble,
              "--http=" + addresses.get(n),
              "--peer=" + peer));
    }
    String first = addresses.getFirst();
    Await.until(
        "a whole group", PATIENCE, () -> cluster(first).path("can_fail_over").asBoolean(false));

    try (Tessera tessera =
        Tessera.builder(first).writeTimeout(PATIENCE).readTimeout(PATIENCE).connect()) {
      tessera.put(Map.of("id", "before"));
      nodes.get(cluster(first).path("primary").asInt()).destroyForcibly().waitFor();
      tessera.put(Map.of("id", "after"));
      assertThat(tessera.getFresh("before")).isPresent();
    }
  }

  private String unpack() throws Exception {
    Files.createDirectory(directory.resolve("my apps"));
    run("tar", "-xzf", HOME + "/release/target/" + RELEASE + ".tar.gz", "-C", "my apps");
    Path home = directory.resolve("my apps").resolve(RELEASE);
    assertThat(home.resolve("deploy/tessera-node.service")).exists();
    return Files.createSymbolicLink(directory.resolve("tessera"), home.resolve("bin/tessera"))
        .toString();
  }

  private void assertRunsTheDemo(String command) throws Exception {
    Process demo = start(new ProcessBuilder(command, "demo", "--listings", "5000"));
    List<String> lines =
        demo.inputReader().lines().takeWhile(line -> !line.startsWith("Sellers have")).toList();
    assertThat(lines).anyMatch(line -> line.startsWith("curl"));
    String curl = lines.stream().filter(line -> line.startsWith("curl")).findFirst().orElseThrow();
    assertThat(run("sh", "-c", curl + " --fail --noproxy 127.0.0.1")).contains("kettle");
  }

  /** With the timings of ZooKeeper's sample configuration, and none of Tessera's own. */
  private String startZooKeeper(String classPath, List<Integer> ports) throws IOException {
    String members =
        IntStream.range(0, MACHINES)
            .mapToObj(
                n ->
                    "server.%d=127.0.0.1:%d:%d;127.0.0.1:%d\n"
                        .formatted(
                            n, ports.get(MACHINES + n), ports.get(2 * MACHINES + n), ports.get(n)))
            .collect(joining());
    for (int n = 0; n < MACHINES; n++) {
      Path data = Files.createDirectory(directory.resolve("zookeeper-" + n));
      Files.writeString(data.resolve("myid"), Integer.toString(n));
      String settings = "tickTime=2000\ninitLimit=10\nsyncLimit=5\nadmin.enableServer=false\n";
      Path file =
          Files.writeString(data.resolve("zoo.cfg"), settings + members + "dataDir=" + data);
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      String main = "org.apache.zookeeper.server.quorum.QuorumPeerMain";
      serve(java, "-Xmx256m", "-cp", classPath, main, file.toString());
    }
    return ports.stream().limit(MACHINES).map(port -> "127.0.0.1:" + port).collect(joining(","));
  }

  private static JsonNode cluster(String address) {
    try (var client = new NodeClient(address)) {
      return client.cluster().json();
    } catch (IOException starting) {
      return MissingNode.getInstance();
    }
  }

  private Process serve(String... command) throws IOException {
    Redirect log = Redirect.appendTo(directory.resolve("servers.log").toFile());
    return start(new ProcessBuilder(command).redirectOutput(log));
  }

  private String run(String... command) throws IOException, InterruptedException {
    Process process = start(new ProcessBuilder(command));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private Process start(ProcessBuilder command) throws IOException {
    started.add(command.directory(directory.toFile()).redirectErrorStream(true).start());
    return started.getLast();
  }
}
