package tessera.acceptance;

import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.store.config.Formats;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A cluster on this machine, each of whose servers may be started from any release. */
final class MixedCluster implements AutoCloseable {
  static final List<String> SMALL_JVM =
      List.of("env", "TESSERA_JAVA_OPTS=-Xmx512m -XX:ActiveProcessorCount=4");

  final List<String> nodes;
  final List<String> coordinators;
  private final Path directory;
  private final Map<String, JsonNode> entries = new LinkedHashMap<>();
  private final Map<String, LocalProcess> processes = new LinkedHashMap<>();

  /** For each server, the release that wrote its log from each offset on. */
  private final Map<String, NavigableMap<Integer, Release>> runs = new HashMap<>();

  /** Has the release make a cluster with these options of {@code cluster up}, and stop it. */
  MixedCluster(Path directory, Release release, Object... options)
      throws IOException, InterruptedException {
    this.directory = directory;
    try {
      Stream<Object> up = Stream.of("cluster", "up", "--dir", directory);
      release.run(Stream.concat(up, Stream.of(options)).toArray());
    } finally {
      release.run("cluster", "down", "--dir", directory);
    }
    JsonNode layout = Json.parse(Files.readAllBytes(directory.resolve("cluster.json")));
    coordinators = enter(layout.required("coordinators"));
    nodes = enter(layout.required("nodes"));
  }

  private List<String> enter(JsonNode servers) {
    servers.forEach(server -> entries.put(server.required("name").stringValue(), server));
    return servers.valueStream().map(server -> server.required("name").stringValue()).toList();
  }

  Address address(String server) {
    return new Address(server, entry(server).path("http").asString(""));
  }

  LocalProcess process(String server) {
    return Objects.requireNonNull(processes.get(server), server);
  }

  /** Returns before the server serves. */
  void start(String server, Release release) throws IOException {
    List<String> arguments =
        entry(server)
            .required("command")
            .valueStream()
            .map(JsonNode::stringValue)
            .dropWhile(word -> !word.equals("tessera.cli.Main"))
            .skip(1)
            .toList();
    var process =
        new LocalProcess(
            address(server),
            directory.resolve(entry(server).required("data").stringValue()),
            release.command(arguments),
            directory.resolve("logs").resolve(server + ".log"));
    processes.put(server, process);
    runs.computeIfAbsent(server, _ -> new TreeMap<>()).put(log(server).length(), release);
    process.start(SMALL_JVM);
  }

  void startAll(Release release) throws IOException, InterruptedException {
    for (String server : entries.keySet()) {
      start(server, release);
    }
    awaitHealth();
  }

  void killAll() throws InterruptedException {
    for (LocalProcess process : List.copyOf(processes.values()).reversed()) {
      process.kill();
    }
  }

  void awaitHealth() throws InterruptedException {
    Await.until(
        "every node to serve, and a full group",
        PATIENCE,
        () ->
            nodes.stream()
                    .allMatch(node -> ask(node, "/v1/status").path("serving").asBoolean(false))
                && withRole("standby").size() == standbysWanted()
                && ask(nodes.getFirst(), "/v1/cluster").path("can_fail_over").asBoolean(false));
  }

  private int standbysWanted() {
    int groups = 1 + withRole("builder").size();
    int log = ask(nodes.getFirst(), "/v1/cluster").at("/formats/log").asInt(0);
    return groups * Math.min(log < Formats.FOURTH_LOG ? 2 : 3, nodes.size() / groups - 1);
  }

  List<String> withRole(String role) {
    return nodes.stream()
        .filter(node -> ask(node, "/v1/status").path("role").asString("").equals(role))
        .toList();
  }

  /** The answer to a {@code GET}, or a missing node if there is none. */
  JsonNode ask(String node, String path) {
    try (var client = new NodeClient(address(node).http())) {
      return client.send("GET", path, "").json();
    } catch (IOException down) {
      return MissingNode.getInstance();
    }
  }

  /** The epochs that a node has led since it was started from this release. */
  Set<Long> epochsLedBy(Release release) {
    Set<Long> epochs = new HashSet<>();
    runs.forEach(
        (server, releases) ->
            Pattern.compile("Primary of epoch (\\d+)")
                .matcher(log(server))
                .results()
                .filter(line -> line.start() >= releases.firstKey())
                .filter(line -> releases.floorEntry(line.start()).getValue().equals(release))
                .forEach(line -> epochs.add(Long.parseLong(line.group(1)))));
    return epochs;
  }

  String log(String server) {
    try {
      return Files.readString(process(server).log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode entry(String server) {
    return Objects.requireNonNull(entries.get(server), server);
  }

  @Override
  public void close() {
    try {
      killAll();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
