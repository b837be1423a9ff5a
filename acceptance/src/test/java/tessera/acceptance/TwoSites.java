package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One coordinator and nodes n1 to n6, each on one of two sites. The link between the sites can be
 * cut, and then refuses connections. The coordinator is on the near site, and clients reach both.
 */
final class TwoSites implements AutoCloseable {
  /** Each is a host's name, which the other site resolves to the {@link Relay}. */
  enum Site {
    NEAR,
    FAR
  }

  static final int COORDINATOR = 0;

  private static final int PORTS_EACH = 3;

  private interface Request {
    Reply send(NodeClient client) throws IOException;
  }

  private final Path directory;
  private final List<Integer> ports;
  private final Map<Integer, LocalProcess> servers = new HashMap<>();
  private Relay link;

  TwoSites(Path directory) throws IOException {
    this(directory, 6);
  }

  TwoSites(Path directory, int mostNodes) throws IOException {
    ports = FreePorts.inARow(PORTS_EACH * (1 + mostNodes));
    link = new Relay(ports);
    this.directory = directory;
    Files.writeString(hosts(Site.NEAR), "127.0.0.1 localhost NEAR\n" + Relay.HOST + " FAR\n");
    Files.writeString(hosts(Site.FAR), "127.0.0.1 localhost FAR\n" + Relay.HOST + " NEAR\n");
  }

  static String name(int node) {
    return "n" + node;
  }

  /** Starts an empty coordinator, and gives the id that this release's {@code init} prints. */
  String init(Release release, Object... options) throws IOException, InterruptedException {
    startCoordinator("--new");
    Stream<Object> init = Stream.of("init", "--coordinators", http(COORDINATOR), "--timeout=90s");
    return release
        .run(Stream.concat(init, Stream.of(options)).toArray())
        .replaceFirst("(?s).*Cluster (\\d+).*", "$1");
  }

  void startCoordinator(String... options) throws IOException {
    List<String> words =
        new ArrayList<>(List.of("coordinator", "--id=1", "--ensemble=" + http(COORDINATOR)));
    words.addAll(List.of(options));
    launch(COORDINATOR, Site.NEAR, Release.THIS, List.of(), words);
  }

  void start(Site site, int... nodes) throws IOException {
    for (int node : nodes) {
      start(site, node, Release.THIS, List.of());
    }
  }

  void start(Site site, int node, Release release, List<String> wrapper, String... options)
      throws IOException {
    Stream<String> words =
        Stream.of(
            "node",
            "--name=" + name(node),
            "--coordinators=" + Site.NEAR + ":" + ports.getFirst(),
            "--http=" + http(node),
            "--peer=127.0.0.1:" + peerPort(node),
            "--advertise-peer=" + site + ":" + peerPort(node),
            "--index-memory=256MiB",
            "--insecure");
    launch(node, site, release, wrapper, Stream.concat(words, Stream.of(options)).toList());
  }

  private void launch(
      int server, Site site, Release release, List<String> wrapper, List<String> words)
      throws IOException {
    Path data = directory.resolve(name(server));
    var process =
        new LocalProcess(
            new Address(name(server), http(server)),
            data,
            release.command(Stream.concat(words.stream(), Stream.of("--data=" + data)).toList()),
            directory.resolve(name(server) + ".log"));
    servers.put(server, process);
    String jvm = MixedCluster.SMALL_JVM.getLast() + " -Djdk.net.hosts.file=" + hosts(site);
    process.start(Stream.concat(wrapper.stream(), Stream.of("env", jvm)).toList());
  }

  private Path hosts(Site site) {
    return directory.resolve("hosts-" + site);
  }

  LocalProcess server(int server) {
    return Objects.requireNonNull(servers.get(server));
  }

  void kill(int... victims) throws InterruptedException {
    for (int victim : victims) {
      server(victim).kill();
    }
  }

  /** Kills these servers, and empties their disks. */
  void lose(int... victims) throws IOException, InterruptedException {
    kill(victims);
    for (int victim : victims) {
      IOUtils.rm(server(victim).data());
    }
  }

  void cut() throws IOException {
    link.close();
  }

  void heal() throws IOException {
    link = new Relay(ports);
  }

  String http(int server) {
    return "127.0.0.1:" + ports.get(server * PORTS_EACH);
  }

  int peerPort(int node) {
    return ports.get(node * PORTS_EACH + 1);
  }

  /** What a node says of the cluster. */
  JsonNode view(int node) {
    return ask(node, NodeClient::cluster);
  }

  int primary(int asked) throws InterruptedException {
    return Integer.parseInt(
        Eventually.first(
                "a primary", () -> view(asked).path("primary").stringValueOpt().stream().toList())
            .substring(1));
  }

  void handOver(int successor) throws InterruptedException {
    Await.until(
        "a handover",
        PATIENCE,
        () -> ask(successor, client -> client.handOver(name(successor))).has("primary"));
  }

  boolean serves(int node) {
    return ask(node, NodeClient::status).path("serving").asBoolean(false);
  }

  /** Waits until these nodes serve, and the group is as full as they can make it. */
  void awaitHealth(int... nodes) throws InterruptedException {
    Await.until(
        "the nodes to serve",
        PATIENCE,
        () ->
            IntStream.of(nodes).allMatch(this::serves)
                && (nodes.length < 3 || view(nodes[0]).path("can_fail_over").asBoolean(false)));
  }

  /** Waits until the first of these nodes has an answer from each. */
  void awaitMeeting(int... nodes) throws InterruptedException {
    List<String> names = IntStream.of(nodes).mapToObj(TwoSites::name).toList();
    Await.until(
        "the nodes to meet",
        PATIENCE,
        () ->
            view(nodes[0])
                .path("nodes")
                .valueStream()
                .filter(node -> !node.path("trouble").asString("").equals("does not answer"))
                .map(node -> node.path("name").asString())
                .toList()
                .containsAll(names));
  }

  /** Once they have met, none of these nodes serves for longer than any takeover takes. */
  void assertNobodyLeads(int... nodes) throws InterruptedException {
    awaitMeeting(nodes);
    Thread.sleep(Duration.ofSeconds(12));
    assertThat(IntStream.of(nodes).filter(this::serves)).as("nodes that serve").isEmpty();
    assertThat(view(nodes[0]).path("waiting_for")).isNotEmpty();
  }

  /** Whether one try to put a listing is acknowledged. */
  boolean saves(int node, String id) {
    return ask(node, client -> client.write("{\"put\":{\"id\":\"" + id + "\"}}")).has("token");
  }

  void save(int node, String id) throws InterruptedException {
    Await.until(id + " to be saved", PATIENCE, () -> saves(node, id));
  }

  /** The ids of a small catalogue that is not empty, once the node serves all of it. */
  List<String> ids(int node) {
    String search = Testbed.fresh().put("limit", 100).toString();
    return Eventually.first(
            name(node) + " to answer a search",
            () -> ask(node, client -> client.search(search)).optional("hits").stream().toList())
        .findValuesAsString("id");
  }

  /** Requires {@code tessera recover} to end with this status, and gives what it printed. */
  String recover(int status, int node, String... options) throws IOException, InterruptedException {
    Stream<String> words = Stream.of("recover", "--accept-data-loss", "--to", http(node));
    return Launcher.tessera(status, Stream.concat(words, Stream.of(options)).toArray());
  }

  /** Whether one try to recover a node's group by force succeeds. */
  boolean recovers(int node) {
    return ask(node, NodeClient::recover).has("primary");
  }

  private JsonNode ask(int node, Request request) {
    try (var client = new NodeClient(http(node))) {
      return request.send(client).json();
    } catch (IOException down) {
      return MissingNode.getInstance();
    }
  }

  @Override
  public void close() throws IOException {
    link.close();
    try {
      kill(servers.keySet().stream().mapToInt(Integer::intValue).toArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
