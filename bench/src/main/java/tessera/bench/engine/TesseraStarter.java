package tessera.bench.engine;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tessera.bench.cluster.Security;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.index.schema.Schema;
import tessera.store.env.ThreadLoop;
import tools.jackson.databind.JsonNode;

/**
 * Starts a new Tessera cluster with the launcher of a checkout.
 *
 * @param replicas beside the primary, or beside each partition's builder
 * @param replicaOptions for the command of each node that is not on the primary's cores
 */
public record TesseraStarter(
    Path checkout,
    int partitions,
    int replicas,
    String javaOptions,
    List<String> replicaOptions,
    Schema schema) {
  private static final int COORDINATORS = 3;
  private static final int PORTS_PER_COORDINATOR = 3;
  private static final int MOST_IN_PRIMARY_GROUP = 4;
  private static final String INDEX_MEMORY = "--index-memory";
  private static final long COORDINATOR_BYTES = 256 << 20;

  public TesseraEngine start(Http http, Site site) throws IOException, InterruptedException {
    String coordinators = startCoordinators(site, http.security());
    boolean hasBudget = takesIndexMemory();
    List<Server> nodes = new ArrayList<>();
    int onPrimaryCores = partitions == 1 ? 1 : Math.min(replicas + 1, MOST_IN_PRIMARY_GROUP);
    int count = onPrimaryCores + readers(partitions, replicas);
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long indexBytes =
        indexBytesOfEach(
            machineBytes
                - Math.min(Runtime.getRuntime().maxMemory(), machineBytes / 4)
                - COORDINATORS * COORDINATOR_BYTES,
            allJavaOptions(),
            count,
            partitions == 1 ? count : count - onPrimaryCores);
    for (int i = 0; i < count; i++) {
      int port = site.ports(2);
      int reader = i - onPrimaryCores;
      List<String> command =
          new ArrayList<>(
              List.of(
                  launcher(),
                  "node",
                  "--name=" + nodeName(i),
                  "--data=" + site.data(nodeName(i)),
                  "--coordinators=" + coordinators,
                  "--http=" + Site.loopback(port),
                  "--peer=" + Site.loopback(port + 1)));
      if (partitions > 1) {
        command.add("--partition=" + (reader < 0 ? "primary" : reader % partitions));
      }
      command.addAll(reader < 0 ? List.of() : replicaOptions);
      if (hasBudget && command.stream().noneMatch(word -> word.startsWith(INDEX_MEMORY))) {
        command.add("%s=%dMiB".formatted(INDEX_MEMORY, Math.max(1, indexBytes >> 20)));
      }
      long pid =
          site.startServer(
              i, Math.max(0, reader + 1), allJavaOptions(), http.security().addTo(command));
      nodes.add(new Server(Site.loopback(port), OptionalLong.of(pid)));
      if (i == 1 && partitions == 1) {
        // Only while there are two is the first node sure to be the primary or its standby.
        site.await("the first node to lead", () -> leads(http, nodes.getFirst()));
      }
    }
    site.await(
        "every node to serve",
        () -> nodes.stream().allMatch(node -> TesseraEngine.isReady(http, node)));
    return TesseraEngine.of(http, nodes, partitions);
  }

  /** How many nodes take searches, each on cores of its own. */
  public static int readers(int partitions, int replicas) {
    return partitions == 1 ? replicas : partitions * (replicas + 1);
  }

  /**
   * Left to itself, each node would take the machine to be its own.
   *
   * @param holders the nodes that hold listings
   */
  static long indexBytesOfEach(long sharedBytes, String javaOptions, int nodes, int holders) {
    MatchResult heap =
        Pattern.compile("-Xmx(\\d+)([kKmMgG]?)").matcher(javaOptions).results().toList().getLast();
    int shift =
        heap.group(2).isEmpty()
            ? 0
            : 10 * (1 + "kmg".indexOf(heap.group(2).toLowerCase(Locale.ROOT)));
    long heapBytes = Long.parseLong(heap.group(1)) << shift;
    // Many small nodes fill nothing like their heaps.
    long besideHeapsBytes = Math.max(sharedBytes / 2, sharedBytes - nodes * heapBytes);
    return ThreadLoop.indexShareOf(besideHeapsBytes / holders);
  }

  private String allJavaOptions() {
    return "-Xmx4g " + javaOptions;
  }

  /** The first releases have no such option. */
  private boolean takesIndexMemory() throws IOException {
    Process help =
        new ProcessBuilder(launcher(), "node", "--help").redirectErrorStream(true).start();
    try (BufferedReader lines = help.inputReader()) {
      return lines.readAllAsString().contains(INDEX_MEMORY);
    }
  }

  private String launcher() {
    return checkout.resolve("bin/tessera").toAbsolutePath().toString();
  }

  private String startCoordinators(Site site, Security security) throws IOException {
    List<String> members = new ArrayList<>();
    for (int i = 0; i < COORDINATORS; i++) {
      members.add(Site.loopback(site.ports(PORTS_PER_COORDINATOR)));
    }
    String ensemble = String.join(",", members);
    for (int id = 1; id <= COORDINATORS; id++) {
      String name = "coordinator-" + id;
      String data = "--data=" + site.data(name);
      site.startHelper(
          name,
          security.addTo(
              List.of(
                  launcher(),
                  "coordinator",
                  "--id=" + id,
                  "--ensemble=" + ensemble,
                  data,
                  "--new")));
    }
    Path file =
        Files.writeString(Path.of(site.data("schema.json")), TesseraEngine.schemaFile(schema));

    List<String> init =
        new ArrayList<>(
            List.of(
                launcher(),
                "init",
                "--coordinators=" + ensemble,
                "--schema=" + file,
                "--timeout=5m"));
    if (partitions > 1) {
      init.add("--partitions=" + partitions);
    }
    site.startHelper("init", security.addTo(init));
    return ensemble;
  }

  private static String nodeName(int index) {
    return "node-" + index;
  }

  private static boolean leads(Http http, Server first) {
    if (!TesseraEngine.isReady(http, first)) {
      return false;
    }
    JsonNode status = http.call(first.http(), Request.get("/v1/status")).json();
    if (status.path("role").asString().equals("primary")) {
      return true;
    }
    String successor = "{\"successor\":\"" + nodeName(0) + "\"}";
    http.send(first.http(), Request.post("/v1/cluster/handover", successor)).join();
    return false;
  }
}
