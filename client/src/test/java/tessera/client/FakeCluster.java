package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Nodes, three by default, that answer as a test tells them to. Node 0 is the primary. */
public final class FakeCluster implements AutoCloseable {
  public static final int NODES = 3;

  /** Closes the connection without a word. */
  public static final Answer HANG_UP = new Answer(0, "");

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  /** {@code leftMillis} is how long it had until its deadline, by the clock that it met. */
  public record Seen(
      int node,
      String target,
      String key,
      String body,
      String cluster,
      long leftMillis,
      boolean isRetry) {
    public JsonNode json() {
      return Reply.JSON.readTree(body);
    }

    public String path() {
      return target.replaceFirst("\\?.*", "");
    }
  }

  /** One that {@code staysOpen} is never ended. */
  public record Answer(int status, String body, boolean staysOpen) {
    public Answer(int status, String body) {
      this(status, body, false);
    }
  }

  public interface Script {
    Answer answer(Seen request) throws InterruptedException;
  }

  /** Every read and write, in order of arrival. */
  public final List<Seen> seen = new CopyOnWriteArrayList<>();

  /** The target of every request, of whatever kind. */
  public final List<String> asked = new CopyOnWriteArrayList<>();

  public volatile Script script = request -> page(1);

  /** Comes first for a request of whatever kind, unless it gives null. */
  public volatile Script intercept = request -> null;

  public volatile int unready = -1;

  /** Whether health checks and the like get no answer. */
  public volatile boolean silent;

  /** The node that is listed under a name which the JDK refuses before any look-up. */
  public volatile int misnamed = -1;

  public volatile String id = "1";

  /** For how many tenths of a second the script's answers trickle in. */
  public volatile int dripTenths;

  /** How fast a request's body is read. */
  public volatile int bytesPerTenth = Integer.MAX_VALUE;

  /** Where the nodes are said to be. */
  public volatile IntFunction<String> listedAt = this::address;

  /** Which clock a request to a node meets. Each is a day behind the one before. */
  public volatile IntUnaryOperator clockAt = node -> node;

  /** Requests that were refused for their deadlines, and that the script did not see. */
  public final AtomicInteger overdue = new AtomicInteger();

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  public FakeCluster() throws IOException {
    this(NODES);
  }

  public FakeCluster(int nodes) throws IOException {
    for (int i = 0; i < nodes; i++) {
      int node = i;
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", exchange -> serve(node, exchange));
      server.setExecutor(threads);
      server.start();
      servers.add(server);
    }
  }

  public static Answer page(long snapshot) {
    return new Answer(200, "{\"snapshot\":%d,\"token\":\"t%d\"}".formatted(snapshot, snapshot));
  }

  public static Answer written(long seq) {
    return new Answer(200, "{\"seq\":%d,\"token\":\"t%d\",\"missing\":[]}".formatted(seq, seq));
  }

  public static Answer problem(int status, String code) {
    boolean retryable = status == 421 || status == 429 || status > 500;
    return new Answer(
        status,
        "{\"status\":%d,\"code\":\"%s\",\"detail\":\"line 1: no\",\"retryable\":%b}"
            .formatted(status, code, retryable));
  }

  /** Never answers. */
  public static Answer hang() throws InterruptedException {
    Thread.sleep(Long.MAX_VALUE);
    return HANG_UP;
  }

  public String address(int node) {
    return "127.0.0.1:" + servers.get(node).getAddress().getPort();
  }

  Tessera.Builder client() {
    return Tessera.builder(address(0));
  }

  public long seenBy(int node) {
    return seen.stream().filter(request -> request.node == node).count();
  }

  public Seen last() {
    return seen.get(seen.size() - 1);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }

  private void serve(int node, HttpExchange exchange) throws IOException {
    int clock = clockAt.applyAsInt(node);
    long nowMillis = NANOSECONDS.toMillis(System.nanoTime()) + DAYS.toMillis(100L - clock);
    String prefix = "c" + clock + "=";
    exchange.getResponseHeaders().set("Tessera-Clock", prefix + nowMillis);
    String deadlines = exchange.getRequestHeaders().getFirst("Tessera-Clock-Deadline");
    long leftMillis =
        deadlines == null
            ? Long.MAX_VALUE
            : Stream.of(deadlines.split(",", -1))
                .filter(each -> each.startsWith(prefix))
                .mapToLong(each -> Long.parseLong(each.substring(prefix.length())) - nowMillis)
                .min()
                .orElse(-1);
    var request =
        new Seen(
            node,
            exchange.getRequestURI().toString(),
            exchange.getRequestHeaders().getFirst("Idempotency-Key"),
            bodyOf(exchange),
            exchange.getRequestHeaders().getFirst("Tessera-Cluster"),
            leftMillis,
            exchange.getRequestHeaders().containsKey("Tessera-Retry"));
    try (exchange) {
      Answer answer = answer(request);
      if (!answer.equals(HANG_UP)) {
        if (answer.status != 200 && answer.body.startsWith("{")) {
          exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
        }
        exchange.sendResponseHeaders(answer.status, 0);
        for (int i = 0; i < dripTenths && seen.contains(request); i++) {
          exchange.getResponseBody().write(' ');
          exchange.getResponseBody().flush();
          Thread.sleep(100);
        }
        exchange.getResponseBody().write(answer.body.getBytes(UTF_8));
        if (answer.staysOpen) {
          exchange.getResponseBody().flush();
          hang();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String bodyOf(HttpExchange exchange) throws IOException {
    var body = new ByteArrayOutputStream();
    for (int most = bytesPerTenth; ; LockSupport.parkNanos(100_000_000)) {
      byte[] piece = exchange.getRequestBody().readNBytes(most);
      body.write(piece);
      if (piece.length < most) {
        return body.toString(UTF_8);
      }
    }
  }

  private Answer answer(Seen request) throws InterruptedException {
    asked.add(request.target);
    Answer intercepted = intercept.answer(request);
    if (intercepted != null) {
      return intercepted;
    }
    if (silent && (request.target.startsWith("/health") || request.target.equals("/v1/cluster"))) {
      hang();
    }
    if (request.cluster != null && !request.cluster.equals(id)) {
      return problem(421, "wrong_cluster");
    }
    if (request.leftMillis < 0) {
      overdue.incrementAndGet();
      return new Answer(503, "{\"code\":\"unavailable\",\"now_ms\":0}");
    }
    if (request.target.equals("/health/live")) {
      return new Answer(200, "{}");
    }
    if (request.target.equals("/health/ready")) {
      return request.node == unready ? problem(503, "lagging") : new Answer(200, "{}");
    }
    if (request.target.equals("/v1/status")) {
      return new Answer(200, "{\"cluster_id\":\"" + id + "\"}");
    }
    if (request.target.equals("/v1/cluster")) {
      String nodes =
          IntStream.range(0, servers.size())
              .mapToObj(
                  n ->
                      "{\"name\":\"n%d\",\"http\":\"%s\",\"serving\":true}"
                          .formatted(n, n == misnamed ? "shop_node:7400" : listedAt.apply(n)))
              .collect(joining(","));
      String named = "\"cluster_id\":\"" + id + "\",";
      return new Answer(200, "{" + named + "\"primary\":\"n0\",\"nodes\":[" + nodes + "]}");
    }
    seen.add(request);
    return script.answer(request);
  }
}
