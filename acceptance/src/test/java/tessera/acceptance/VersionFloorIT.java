package tessera.acceptance;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.client.Tessera;

/** A deleted listing stays deleted on real nodes, through full disks and through an export. */
@Timeout(300)
class VersionFloorIT {
  /** A cluster whose nodes each have a small disk, which only that node sees. */
  private static final class SmallDisks implements AutoCloseable {
    private static final String MOUNT =
        "mount -t tmpfs -o \"size=$1\" tmpfs \"$2\" && shift 2 && exec \"$@\"";

    private final List<Process> servers = new ArrayList<>();
    private final Path directory;

    SmallDisks(Path directory) throws IOException {
      this.directory = Files.createDirectories(directory);
    }

    NodeClient start(String size, int replicas) throws Exception {
      List<String> at = FreePorts.inARow(9).stream().map(port -> "127.0.0.1:" + port).toList();
      String ensemble = at.get(6);
      run(
          List.of(),
          "coordinator",
          "--id=1",
          "--new",
          "--ensemble=" + ensemble,
          "--data=" + directory.resolve("c"));
      tessera(0, "init", "--coordinators", ensemble, "--pin-lease=1s", "--timeout=90s");
      for (int n = 0; n <= replicas; n++) {
        Path data = Files.createDirectory(directory.resolve("n" + n));
        run(
            List.of("unshare", "-rm", "sh", "-c", MOUNT, "sh", size, data.toString()),
            "node",
            "--name=n" + n,
            "--data=" + data,
            "--coordinators=" + ensemble,
            "--http=" + at.get(n),
            "--peer=" + at.get(3 + n));
      }
      var node = new NodeClient(at.getFirst());
      save(node, "{'delete':{'id':'none'}}");
      return node;
    }

    private void run(List<String> wrapper, Object... arguments) throws IOException {
      ProcessBuilder server = Launcher.command(arguments);
      server.command(Stream.concat(wrapper.stream(), server.command().stream()).toList());
      server.environment().put("TESSERA_JAVA_OPTS", "-Xmx700m");
      servers.add(
          server.redirectOutput(directory.resolve(servers.size() + ".log").toFile()).start());
    }

    @Override
    public void close() {
      servers.forEach(server -> server.destroyForcibly().onExit().join());
    }
  }

  private final Random random = new Random(1);

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void noOrderOfArrivalLetsAnOlderOperationWin() throws Exception {
    try (LocalCluster cluster = start("own", 2);
        NodeClient node = clientOf(cluster)) {
      tessera(0, "set", "--keep-deletes", "1s", "--to", node.address());
      save(node, "{'patch':{'id':'a','price':8},'version':2}");
      save(node, "{'put':{'id':'b','stock':9},'version':1}");
      save(node, "{'delete':{'id':'c'},'version':2}");
      save(node, "{'put':{'id':'d','price':1},'version':1}\n{'delete':{'id':'d'},'version':2}");
      save(node, "{'patch':{'id':'d','price':3},'version':4}");
      Thread.sleep(ofSeconds(3));

      Reply versioned = write(node, "{'patch':{'id':'b'},'add':{'stock':-1},'version':3}");
      assertThat(versioned.code()).isEqualTo("invalid_request");
      assertThat(versioned.json().path("detail").asString()).contains("Idempotency-Key");
      save(node, "{'patch':{'id':'b'},'add':{'stock':-1}}\n".repeat(2));
      save(node, "{'put':{'id':'a','price':10},'version':1}");
      save(node, "{'put':{'id':'c'},'version':1}");
      save(node, "{'put':{'id':'d','price':2},'version':3}");

      assertThat(
              Files.readString(export(node, "all.ndjson", "--no-versions"))
                  .replace('"', '\'')
                  .lines())
          .containsExactlyInAnyOrder(
              "{'id':'a','price':8}", "{'id':'b','stock':7}", "{'id':'d','price':3}");
    }
  }

  @Test
  void anExportCarriesTheFloorAndAnImportSetsItOnceEveryRowIsIn() throws Exception {
    try (LocalCluster from = start("from", 1);
        LocalCluster to = start("to", 1);
        NodeClient original = clientOf(from);
        NodeClient copy = clientOf(to)) {
      save(original, "{'put':{'id':'old'},'version':1}\n{'put':{'id':'gone'},'version':1}");
      Path earlier = export(original, "earlier.ndjson");
      save(original, "{'delete':{'id':'gone'},'version':5}\n{'delete':{'id':'kept'},'version':20}");
      assertThat(tessera(0, "set", "--version-floor", 10, "--to", original.address()))
          .contains("--version-floor is now 10.");
      assertThat(tessera(1, "set", "--version-floor", 9, "--to", original.address()))
          .contains("never falls");
      Path file = export(original, "all.ndjson");
      assertThat(Files.readString(file)).contains("kept").doesNotContain("gone");

      Path spoilt =
          Files.writeString(directory.resolve("bad.ndjson"), "{}\n" + Files.readString(file));
      assertThat(tessera(1, "import", spoilt, "--to", copy.address()))
          .contains("tessera set --version-floor 10");
      assertThat(tessera(0, "import", export(original, "all.csv"), "--to", copy.address()))
          .contains("The version floor is now 10.");
      tessera(0, "import", export(original, "all.json"), "--to", copy.address());

      assertThat(export(copy, "copy.ndjson")).hasSameTextualContentAs(file);
      assertThat(write(copy, "{'put':{'id':'gone'},'version':4}").code())
          .isEqualTo("precondition_failed");
      assertThat(tessera(1, "import", earlier, "--to", copy.address()))
          .contains("below the cluster's version floor", "--no-versions", "1 row rejected");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anImportSetsTheFloorThoughTheNodeThatItWasGivenHasDied(int partitions) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("own"), partitions, 2, Testbed.limits(5, 300, 0), Security.NONE)) {
      var given = cluster.nodes().getLast();
      Process importing = Launcher.command("import", "-", "--to", given.address().http()).start();
      try (var rows = importing.outputWriter()) {
        // More than a pipe holds. The command reads only once it has found the cluster's nodes.
        rows.write("\n".repeat(2 << 20));
        rows.flush();
        given.kill();
        rows.write("{\"id\":\"a\"}\n{\"tessera:versions\":{\"floor\":10}}\n");
      }
      assertThat(importing.inputReader().readAllAsString())
          .contains("The version floor is now 10.");
      assertThat(importing.waitFor()).isZero();
      try (Tessera client = Tessera.connect(cluster.nodes().getFirst().address().http())) {
        assertThat(client.config().at("/limits/version_floor").asLong()).isEqualTo(10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFloorAboveEveryVersionNeedsForce(int partitions) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.create(
                directory.resolve("own"), partitions, 1, Testbed.limits(5, 300, 0), Security.NONE);
        NodeClient node = clientOf(cluster)) {
      save(node, "{'delete':{'id':'a'},'version':3000}\n{'put':{'id':'b'},'version':5000}");
      assertThat(tessera(1, "set", "--version-floor", 40_000, "--to", node.address()))
          .contains("newest version found (5000)");
      for (long odd : List.of(Long.MAX_VALUE, 5_000_000L, 50_000L)) {
        save(node, "{'delete':{'id':%1$d},'version':%1$d}".formatted(odd));
        assertThat(tessera(1, "set", "--version-floor", 49_000, "--to", node.address()))
            .contains("add force");
      }
      tessera(0, "set", "--version-floor", 5001, "--to", node.address());
      assertThat(write(node, "{'put':{'id':'c'},'version':5001}").code()).isEmpty();

      tessera(0, "set", "--version-floor", 40_000, "--force", "--to", node.address());
      assertThat(write(node, "{'put':{'id':'d'},'version':5002}").code())
          .isEqualTo("precondition_failed");
    }
  }

  @Test
  void disksThatAreFullOfRememberedDeletesAreFreedByHandAndByTheClock() throws Exception {
    try (var disks = new SmallDisks(directory.resolve("own"));
        NodeClient node = disks.start("32m", 2)) {
      String large = lines(7900, n -> "{'put':{'id':%d,'details':'%s'}}".formatted(n, noise(3000)));
      assertThat(write(node, large).code()).isEqualTo("unavailable");
      save(node, "{'delete':{'id':'gone'},'version':2}");
      fillWithDeletes(node, 1);
      tessera(0, "set", "--version-floor", 3, "--to", node.address());
      awaitPut(node, 40);
      assertThat(write(node, "{'put':{'id':'gone'},'version':1}").code())
          .isEqualTo("precondition_failed");

      fillWithDeletes(node, System.currentTimeMillis());
      tessera(0, "set", "--version-unit", "ms", "--keep-deletes", "20s", "--to", node.address());
      awaitPut(node, 40);
    }
  }

  @Test
  void anExportOfHeldValuesImportsOnEqualDisks() throws Exception {
    Path file;
    try (var disks = new SmallDisks(directory.resolve("from"));
        NodeClient node = disks.start("60m", 1)) {
      for (int batch = 0; batch < 50; batch++) {
        int first = 100 * batch;
        save(
            node,
            lines(
                100,
                n ->
                    "{'put':{'id':%1$d}}\n{'patch':{'id':%1$d,'details':'%2$s'},'version':2}"
                        .formatted(first + n, noise(3000))));
        save(node, lines(100, n -> "{'delete':{'id':%d}}".formatted(first + n)));
      }
      file = export(node, "all.ndjson");
    }
    try (var disks = new SmallDisks(directory.resolve("to"));
        NodeClient node = disks.start("60m", 1)) {
      tessera(0, "import", file, "--to", node.address());
      List<String> rows =
          Files.readAllLines(export(node, "copy.ndjson")).stream().sorted().toList();
      assertThat(rows.size()).isEqualTo(5000);
      assertThat(rows.equals(Files.readAllLines(file).stream().sorted().toList())).isTrue();
      save(node, "{'put':{'id':'new'}}");
    }
  }

  /** Only restores can take deletes past their share of the disk. */
  private void fillWithDeletes(NodeClient node, long version) throws Exception {
    IntFunction<String> line =
        _ ->
            "{'restore':{'id':'%s'},'versions':{'deleted':true,'whole':%d}}"
                .formatted(noise(180), version);
    for (int refusals = 0; refusals < 25; ) {
      String code = write(node, lines(1000, line)).code();
      refusals = code.equals("unavailable") ? refusals + 1 : 0;
      Thread.sleep(code.isEmpty() ? 0 : 300);
    }
    assertThat(write(node, "{'put':{'id':'new'}}").code()).isEqualTo("unavailable");
  }

  private static void awaitPut(NodeClient node, int seconds) throws Exception {
    Await.until("puts are taken", ofSeconds(seconds), () -> isSaved(node, "{'put':{'id':'new'}}"));
  }

  private LocalCluster start(String name, int replicas) throws Exception {
    return LocalCluster.create(directory.resolve(name), replicas, Testbed.limits(1, 300, 0));
  }

  private Path export(NodeClient node, String name, String... options) throws Exception {
    Path file = directory.resolve(name);
    tessera(
        0,
        Stream.concat(Stream.of("export", file + "", "--to", node.address()), Stream.of(options))
            .toArray());
    return file;
  }

  private static NodeClient clientOf(LocalCluster cluster) {
    return new NodeClient(cluster.nodes().getFirst().address().http());
  }

  private static void save(NodeClient node, String lines) throws Exception {
    Await.until("a batch is saved", Testbed.PATIENCE, () -> isSaved(node, lines));
  }

  private static boolean isSaved(NodeClient node, String lines) {
    try {
      return write(node, lines).code().isEmpty();
    } catch (IOException notYetUp) {
      return false;
    }
  }

  private static Reply write(NodeClient node, String lines) throws IOException {
    return node.write(lines.replace('\'', '"'));
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n"));
  }

  private String noise(int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }
}
