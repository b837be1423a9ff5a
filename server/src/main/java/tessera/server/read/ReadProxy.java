package tessera.server.read;

import static tessera.index.Refusal.Code.LAGGING;
import static tessera.index.Refusal.Code.OVERLOADED;

import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Heir;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.api.StandIns;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.ReservedName;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.server.http.Arguments;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.node.ObjectNode;

/**
 * Passes reads to other nodes, over HTTP and with the client's own key. They go to the previous
 * release's while some partition has no node of this release, so that one release answers the whole
 * of each. After a change of layout they go to the {@link Heir}.
 *
 * <p>This node's snapshots must not go back, whoever answers. So a read of the newest is sent with
 * the token of this node's, and its answer waits until this node has that snapshot. For an heir,
 * {@link HeirsSnapshots} sees to that.
 */
public final class ReadProxy implements AutoCloseable {
  private static final int MAX_OPEN_READS = 1024;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than any read may wait for its snapshot and then take. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(2);

  /** For this node to reach the snapshot of an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A request's text may hold half of a surrogate pair, which UTF-8 cannot. */
  private static final ObjectWriter ASCII =
      Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  static final String TOKEN = "token";
  static final String WAIT = "wait_ms";

  private record Target(String pathAndQuery, String method, HttpRequest.BodyPublisher body) {}

  private final Service service;
  private final Optional<SSLContext> tls;
  private final HeirsSnapshots ofHeir = new HeirsSnapshots();
  private final StandInProbe probe = new StandInProbe(this);
  private final Semaphore openReads = new Semaphore(MAX_OPEN_READS);
  private @Nullable HttpClient http;

  /** {@code tls} trusts the other nodes' certificates. Without it they speak plain HTTP. */
  public ReadProxy(Service service, Optional<SSLContext> tls) {
    this.service = service;
    this.tls = tls;
  }

  /**
   * A handler that posts a read's members to this path if it must, and else leaves it to its own.
   */
  public Consumer<Exchange> orPost(String path, Consumer<Exchange> own) {
    return or(
        own,
        (_, members) ->
            new Target(path, "POST", BodyPublishers.ofByteArray(ASCII.writeValueAsBytes(members))));
  }

  /**
   * The same for a path that takes only parameters.
   *
   * @param fromPath gives those that the request's own path stands for
   */
  public Consumer<Exchange> orGet(
      String path, Function<Exchange, Map<String, String>> fromPath, Consumer<Exchange> own) {
    return or(
        own,
        (exchange, members) -> {
          Map<String, String> parameters = new HashMap<>(exchange.target().parameters());
          parameters.putAll(fromPath.apply(exchange));
          Stream.of(TOKEN, WAIT)
              .filter(members::hasNonNull)
              .forEach(name -> parameters.put(name, members.get(name).asString()));
          var target = new QueryStringEncoder(path);
          parameters.forEach(target::addParam);
          return new Target(target.toString(), "GET", BodyPublishers.noBody());
        });
  }

  /** The same for a path that any node with the cluster's writes answers by itself. */
  public Consumer<Exchange> orGetFromHeir(String path, Consumer<Exchange> own) {
    return onlyToHeir(orGet(path, _ -> Map.of(), own), own);
  }

  /** The same for a read that the previous release does not have. */
  public Consumer<Exchange> orPostToHeir(String path, Consumer<Exchange> own) {
    return onlyToHeir(orPost(path, own), own);
  }

  private Consumer<Exchange> onlyToHeir(Consumer<Exchange> passed, Consumer<Exchange> own) {
    return exchange -> (service.heir().isPresent() ? passed : own).accept(exchange);
  }

  private Consumer<Exchange> or(
      Consumer<Exchange> own, BiFunction<Exchange, ObjectNode, Target> form) {
    return exchange -> {
      if (nodes().takeReads() && !exchange.isRehearsal() && !isOfOwnSnapshot(exchange)) {
        pass(exchange, members -> form.apply(exchange, members));
      } else {
        own.accept(exchange);
      }
    };
  }

  /** The heir has not pinned the snapshots from before the move, which this cluster still keeps. */
  private boolean isOfOwnSnapshot(Exchange exchange) {
    Token last = service.heir().map(Heir::last).orElse(null);
    if (last == null) {
      return false;
    }
    ReadConsistency terms;
    try {
      terms = ConsistencyParser.ofAnyRead(Arguments.of(exchange));
    } catch (Refusal malformed) {
      return false;
    }
    if (terms.at().orElse(Long.MAX_VALUE) > last.seq()
        || terms.tokens().stream().anyMatch(token -> token.epoch().isAfter(last.epoch()))) {
      return false;
    }
    CompletableFuture<Snapshot> pinned = service.read(terms);
    var _ = pinned.thenAccept(Snapshot::close);
    return !pinned.isCompletedExceptionally() || Problem.of(pinned.exceptionNow()).retryable();
  }

  /** Why the reads that it passes on would all fail, if it passes them on and they would. */
  public Optional<String> failure() {
    if (!nodes().takeReads()) {
      return Optional.empty();
    }
    // In an upgrade it also turns to nodes that are not ready.
    return probe.lastFailure(service.heir().isPresent() ? "/health/ready" : "/health/live");
  }

  HttpRequest.Builder newRequest() {
    return HttpRequest.newBuilder().header("Tessera-Cluster", Long.toString(service.clusterId()));
  }

  /**
   * An heir is asked for its {@link ReservedName}, which the previous release lacks. It may block.
   */
  URI uriOf(String node, String pathAndQuery) {
    if (tls.isEmpty()) {
      return URI.create("http://" + node + pathAndQuery);
    }
    String host = service.heir().isPresent() ? byIp(node) : node;
    return URI.create("https://" + host + pathAndQuery);
  }

  private static String byIp(String node) {
    try {
      return Address.parse(node).byIp().toString();
    } catch (UnknownHostException unknown) {
      // The request then fails as any to a node that is out of reach does.
      return node;
    }
  }

  StandIns nodes() {
    return service
        .heir()
        .map(Heir::nodes)
        .or(() -> service.partitions().map(Partitions::previousNodes))
        .orElse(StandIns.NONE);
  }

  /** Nearly every node ends without having needed it. */
  synchronized HttpClient http() {
    if (http == null) {
      HttpClient.Builder client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(CONNECT_TIMEOUT);
      tls.ifPresent(client::sslContext);
      http = client.build();
    }
    return http;
  }

  @Override
  public synchronized void close() {
    if (http != null) {
      http.shutdownNow();
    }
  }

  private void pass(Exchange exchange, Function<ObjectNode, Target> form) {
    Arguments arguments = Arguments.of(exchange);
    ObjectNode members = Json.MAPPER.createObjectNode().setAll(arguments.rest());
    boolean isNamed = namesItsSnapshot(members);
    Heir heir = service.heir().orElse(null);
    if (heir != null || isNamed) {
      ReadOrder order = heir == null ? this::await : ofHeir.orderOf(members, isNamed, heir.last());
      send(exchange, () -> form.apply(members), isNamed, order);
      return;
    }
    ReadConsistency terms = ConsistencyParser.take(arguments, null, /* newest= */ false);
    long waitMillis = Math.max(terms.patience().toMillis(), ConsistencyParser.DEFAULT_WAIT_MILLIS);
    PinnedRead.start(
        service,
        exchange,
        terms,
        read -> {
          members.put(TOKEN, read.token().encode()).put(WAIT, waitMillis);
          read.release();
          send(exchange, () -> form.apply(members), /* namesItsSnapshot= */ false, this::await);
        });
  }

  /** Throws a refusal unless this node reaches the snapshot. */
  private boolean await(Token snapshot) {
    try {
      service
          .read(new ReadConsistency(List.of(snapshot), OptionalLong.empty(), false, PATIENCE))
          .join()
          .close();
      return true;
    } catch (CompletionException | Refusal behind) {
      throw LAGGING.because("this node trails the one that answers for it during the upgrade");
    }
  }

  private static boolean namesItsSnapshot(JsonNode members) {
    return members.hasNonNull("at")
        || (members.hasNonNull("after") && !members.path("newest").booleanValue(false))
        || members.path("searches").valueStream().anyMatch(ReadProxy::namesItsSnapshot);
  }

  private void send(
      Exchange exchange, Supplier<Target> form, boolean namesItsSnapshot, ReadOrder order) {

    HttpRequest.Builder request = newRequest().timeout(ANSWER_TIMEOUT);
    if (exchange.key() != null) {
      request.header("Authorization", "Bearer " + exchange.key().secret());
    }
    var read =
        new PassedRead(
            order,
            this,
            exchange,
            namesItsSnapshot,
            node -> {
              Target target = form.get();
              return request
                  .method(target.method, target.body)
                  .uri(uriOf(node, target.pathAndQuery))
                  .build();
            });
    if (!openReads.tryAcquire()) {
      throw OVERLOADED.because("this node is passing too many reads on");
    }
    Thread.startVirtualThread(
        () -> {
          try {
            read.run();
          } finally {
            openReads.release();
          }
        });
  }
}
