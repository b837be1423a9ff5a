package tessera.server;

import static java.util.stream.Collectors.toMap;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.LAGGING;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ClusterStatus.GroupSummary;
import tessera.cluster.api.ClusterStatus.Missing;
import tessera.cluster.api.Heir;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Response;
import tessera.server.read.ReadProxy;
import tessera.store.StoreStats;
import tessera.store.id.GroupId;
import tessera.store.read.StorageReport;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Answers operators, load balancers and monitors. */
final class AdminHandler {
  /** For how long an operator's request waits for the news that its client has left. */
  static final Duration SETTLING = Duration.ofMillis(100);

  private final Service service;
  private final ReadProxy proxy;
  private final Metrics metrics;
  private final ClusterMetrics clusterMetrics;
  private volatile boolean draining;

  AdminHandler(Service service, ReadProxy proxy, Metrics metrics) {
    this.proxy = proxy;

    this.service = service;
    this.metrics = metrics;
    this.clusterMetrics = new ClusterMetrics(service);
  }

  void live(Exchange exchange) {
    exchange.tellTime();
    exchange.respond(Response.json(Json.MAPPER.createObjectNode().put("live", true)));
  }

  /** From now on the node is not ready, though it answers all that it is sent. */
  void drain() {
    draining = true;
  }

  void ready(Exchange exchange) {
    if (draining) {
      throw LAGGING.because("this node is stopping");
    }
    Optional<Heir> heir = service.heir();
    if (!heir.map(Heir::isAnswering).orElseGet(service::isServing)) {
      throw LAGGING.because("this node is not serving reads");
    }
    Optional<String> unready = heir.isPresent() ? Optional.empty() : service.unready();
    if (unready.isPresent()) {
      throw LAGGING.because("this node " + unready.get());
    }
    Optional<String> failure = proxy.failure();
    if (failure.isPresent()) {
      throw LAGGING.because("this node must pass its reads on, and cannot: " + failure.get());
    }
    exchange.respond(Response.json(Json.MAPPER.createObjectNode().put("ready", true)));
  }

  void metrics(Exchange exchange) {
    exchange.respondWhen(
        service.status(),
        node ->
            metrics.scrape(
                node,
                service.partitions().map(Partitions::secondAsks).orElse(0L),
                clusterMetrics.collect(node)));
  }

  void status(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    exchange.respondWhen(service.status(), this::describeNode);
  }

  void storage(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    exchange.respondWhen(service.status(), node -> describeStorage(node.inventory()));
  }

  void cluster(Exchange exchange) {
    Arguments.of(exchange).refuseRest();
    exchange.respondWhen(
        service.cluster().thenCombine(service.status(), this::describeCluster), answer -> answer);
  }

  void handOver(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    String successor = arguments.takeText("successor");
    arguments.refuseRest();
    exchange.change(
        SETTLING,
        caller ->
            exchange.respondWhen(
                service.handOver(successor, caller).thenCompose(this::nameLeader),
                answer -> answer));
  }

  void remove(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    String name = arguments.takeText("name");
    OptionalLong clusterId = FollowerHandler.takeClusterId(arguments, "cluster");
    arguments.refuseRest();
    if ((name == null) == clusterId.isEmpty()) {
      throw INVALID_REQUEST.because("name: which node to remove is required, or else a cluster");
    }
    ifStillWanted(
        exchange,
        () ->
            name != null
                ? service.remove(name)
                : service.removeCluster(clusterId.getAsLong()).thenApply(String::valueOf),
        removed -> Response.json(Json.MAPPER.createObjectNode().put("removed", removed)));
  }

  void recover(Exchange exchange) {
    Arguments arguments = Arguments.of(exchange);
    boolean accepted = arguments.takeFlag("accept_data_loss");
    Set<String> mayGiveUp = takeNames(arguments, "give_up");
    boolean newCluster = arguments.takeFlag("new_cluster");
    Set<String> nodes = takeNames(arguments, "nodes");
    arguments.refuseRest();
    if (!accepted) {
      throw INVALID_REQUEST.because(
          "accept_data_loss: must be true, since writes that only absent nodes hold are given up");
    }
    if (!newCluster && !nodes.isEmpty()) {
      throw INVALID_REQUEST.because("nodes: goes only with new_cluster");
    }
    exchange.change(
        SETTLING,
        caller ->
            exchange.respondWhen(
                newCluster
                    ? service
                        .foundCluster(nodes, mayGiveUp, caller)
                        .thenApply(
                            primary ->
                                Response.json(
                                    naming(service.ownClusterId()).put("primary", primary)))
                    : service.forceRecovery(mayGiveUp, caller).thenCompose(this::nameLeader),
                response -> response));
  }

  private static Set<String> takeNames(Arguments arguments, String member) {
    List<String> names = arguments.takeTexts(member);
    return names == null ? Set.of() : Set.copyOf(names);
  }

  /** For an action that tests for itself, when it acts, that the cluster still calls for it. */
  static <T> void ifStillWanted(
      Exchange exchange, Supplier<CompletableFuture<T>> action, Function<T, Response> answer) {
    exchange.change(
        SETTLING,
        caller -> {
          var confirmed = new CompletableFuture<Boolean>();
          caller.confirm(() -> confirmed.complete(true), confirmed::completeExceptionally);
          exchange.respondWhen(confirmed.thenCompose(_ -> action.get()), answer);
        });
  }

  private static @Nullable Integer partitionOf(GroupId group) {
    return group.holdsListings() ? group.partition() : null;
  }

  /** Names the primary, and the new builder if that is what changed. */
  private CompletableFuture<Response> nameLeader(String name) {
    return service.status().thenCompose(asked -> nameLeader(name, asked));
  }

  private CompletableFuture<Response> nameLeader(String name, NodeStatus asked) {
    if (!asked.group().isPartitioned()) {
      return CompletableFuture.completedFuture(namePrimary(name));
    }
    return service
        .cluster()
        .thenApply(
            cluster ->
                cluster.groups().getFirst().nodes().contains(name)
                    ? namePrimary(name)
                    : Response.json(
                        Json.MAPPER
                            .createObjectNode()
                            .put("primary", cluster.primary())
                            .put("builder", name)));
  }

  private static Response namePrimary(String name) {
    return Response.json(Json.MAPPER.createObjectNode().put("primary", name));
  }

  private ObjectNode namingCluster() {
    return naming(service.clusterId());
  }

  /** The id is text, since JavaScript would round it. */
  private static ObjectNode naming(long id) {
    return Json.MAPPER.createObjectNode().put("cluster_id", id == 0 ? null : Long.toString(id));
  }

  private Response describeNode(NodeStatus node) {
    StoreStats store = node.store();
    ObjectNode json =
        namingCluster()
            .put("name", node.name())
            .put("role", node.role().nameIn(node.group()))
            .put("partition", partitionOf(node.group()))
            .put("partitions", node.group().partitions())
            .put("epoch", node.epoch().value())
            .put("serving", node.serving())
            .put("snapshot", store.snapshot())
            .put("oldest_snapshot", store.oldestSnapshot())
            .putNull("lag_ms")
            .put("listings", store.listings())
            .put("segments", store.segments())
            .put("merges", store.merges())
            .put("disk_bytes", store.diskBytes())
            .put("pinned_bytes", store.pinnedBytes())
            .put("free_disk_bytes", store.freeBytes())
            .put("short_of_disk", store.shortOfDisk())
            .put("version_bytes", store.versionBytes())
            .put("version_floor", store.versionFloor());
    node.lagMillis().ifPresent(lag -> json.put("lag_ms", lag));
    FollowerHandler.describe(node, json);
    return Response.json(json);
  }

  private static Response describeStorage(StorageReport storage) {
    ObjectNode json =
        Json.MAPPER.createObjectNode().put("index_memory_bytes", storage.indexMemoryBytes());
    json.put("index_memory_limit_bytes", storage.memory().limit());
    json.putPOJO("index_memory_use_bytes", storage.memory().byName());
    json.putPOJO("segments", storage.segments());
    ArrayNode pins = json.putArray("pins");
    for (StorageReport.Pin pin : storage.pins()) {
      pins.addObject()
          .put("snapshot", pin.snapshot())
          .put("age_ms", pin.age().toMillis())
          .put("bytes", pin.bytes())
          .put("readers", pin.readers());
    }
    return Response.json(json);
  }

  private Response describeCluster(ClusterStatus cluster, NodeStatus asked) {
    ObjectNode json =
        namingCluster()
            .put("epoch", cluster.epoch().value())
            .put("primary", cluster.primary())
            .put("can_fail_over", cluster.canFailOver())
            .put("can_lose_nodes", cluster.tolerance().nodes())
            .put("can_lose_zone", cluster.tolerance().zone())
            .put("cannot_fail_over_because", cluster.cannotFailOverBecause());
    cluster.waitingFor().forEach(json.putArray("waiting_for")::add);
    json.set("formats", Json.MAPPER.valueToTree(cluster.formats()));
    json.putPOJO("coordinators", cluster.coordinators());
    json.put("listings", cluster.listings());
    FollowerHandler.describe(asked, json);
    json.put("partitions", cluster.groups().getFirst().id().partitions());
    ArrayNode summaries = json.putArray("groups");
    Map<String, GroupId> groups = new HashMap<>();
    for (GroupSummary group : cluster.groups()) {
      group.nodes().forEach(name -> groups.put(name, group.id()));
      summaries
          .addObject()
          .put("partition", partitionOf(group.id()))
          .put("leader", group.leader())
          .put("epoch", group.epoch().value())
          .put("listings", group.listings());
    }
    Map<String, Missing> missing =
        cluster.missing().stream().collect(toMap(Missing::name, node -> node));
    ArrayNode nodes = json.putArray("nodes");
    for (ClusterStatus.Entry node : cluster.nodes()) {
      GroupId group = groups.getOrDefault(node.name(), GroupId.SOLE);
      Missing absence = missing.get(node.name());
      Duration lastHeard = absence == null ? Duration.ZERO : absence.lastHeard();
      nodes
          .addObject()
          .put("name", node.name())
          .put("role", node.role().nameIn(group))
          .put("partition", partitionOf(group))
          .put("http", node.http())
          .put("serving", node.serving())
          .put("ready", node.ready())
          .put("lag_ms", node.lagNanos() == Long.MAX_VALUE ? null : node.lagNanos() / 1_000_000)
          .put("parent", node.parent())
          .put("trouble", node.trouble())
          .put("missing", absence != null)
          .put("last_heard_ms", lastHeard == null ? null : lastHeard.toMillis())
          .set("reads", Json.MAPPER.valueToTree(node.reads()));
    }
    return Response.json(json);
  }
}
