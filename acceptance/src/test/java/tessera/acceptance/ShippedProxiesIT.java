package tessera.acceptance;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.acceptance.Proxy.Kind;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.cluster.Security;
import tessera.client.NodeClient;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.Writer;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The files in {@code deploy/}, with only their names, ports and paths filled in. */
@Timeout(400)
class ShippedProxiesIT {
  private static final String NGINX_AROUND =
      """
      daemon off;
      master_process off;
      pid pid;
      events {}
      http {
        access_log off;
        client_body_temp_path temp;
        proxy_temp_path temp;
        fastcgi_temp_path temp;
        uwsgi_temp_path temp;
        scgi_temp_path temp;
        SHIPPED
      }
      """;
  private static final int SELLERS = 24;

  @TempDir static Path home;
  private static LocalCluster cluster;
  private static Secrets secrets;
  private static Tessera tessera;
  private static HttpClient http;

  @TempDir Path directory;

  @BeforeAll
  static void start() throws Exception {
    Path file = home.resolve("secrets");
    Launcher.tessera(0, "secrets", "create", file);
    secrets = SecretsFile.read(file);
    Certificates.Issued own = Certificates.issue(secrets.authority(), List.of("127.0.0.1"));
    String key = Base64.getMimeEncoder().encodeToString(own.key().getEncoded());
    Files.writeString(home.resolve("ca.pem"), SecretsFormat.pem(secrets.authority().certificate()));
    Files.writeString(
        home.resolve("proxy.pem"),
        SecretsFormat.pem(own.certificate())
            + "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted("PRIVATE KEY", key));
    Security security = Security.of(file);
    cluster = LocalCluster.create(home.resolve("c"), 2, Testbed.limits(15, 300, 0), security);
    tessera =
        Tessera.builder(cluster.addresses().getFirst().http())
            .credentials(security.credentials())
            .connect();
    http = security.credentials().configure(HttpClient.newBuilder()).build();
    try (Writer writer = tessera.writer()) {
      IntStream.range(0, 1000).forEach(n -> writer.put(Map.of("id", -n, "x", "x".repeat(50_000))));
    }
  }

  @AfterAll
  static void stop() {
    http.shutdownNow();
    tessera.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "HAPROXY"})
  void itPassesLargeBatchesLongUrlsAndOddIds(Kind kind) throws Exception {
    try (Proxy proxy = shipped(kind)) {
      String line = "{\"put\":{\"id\":\"big%d\",\"x\":\"" + "x".repeat(500_000) + "\"}}\n";
      succeed(
          proxy,
          "POST",
          "/v1/writes",
          IntStream.range(0, 8).mapToObj(line::formatted).collect(joining()));
      succeed(proxy, "GET", "/v1/search?fields=id&q=" + "%20".repeat(4000), "");
      for (String id : List.of("/1", "a/../1", "./1", "a//1", "../search", "a?b%2F")) {
        String path = "/v1/listings/%1$s?id=%1$s".formatted(URLEncoder.encode(id, UTF_8));
        succeed(proxy, "PUT", path, "{}");
        assertThat(tessera.getFresh(id)).isPresent();
        succeed(proxy, "DELETE", path, "");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "HAPROXY"})
  void oneClientsRefusalsTakeNoNodeOut(Kind kind) throws Exception {
    var _ = standby();
    try (Proxy proxy = shipped(kind)) {
      HttpRequest early = request(proxy, "GET", "/v1/search?at=1000000000&wait_ms=0", "");
      for (int i = 0; i < 6; i++) {
        assertThat(http.send(early, BodyHandlers.discarding()).statusCode()).isNotEqualTo(502);
      }
    }
  }

  @Test
  void haproxySendsEachTextToOneNode() throws Exception {
    var _ = standby();
    try (Proxy proxy = shipped(Kind.HAPROXY)) {
      // A health check may take a node out meanwhile, so some of one text's may go to another.
      assertThat(searchesByNode(proxy, _ -> "kettle")).anyMatch(count -> count > 25);
      assertThat(searchesByNode(proxy, i -> "kettle" + i))
          .filteredOn(count -> count > 0)
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void butNotItsRetries() throws Exception {
    var _ = standby();
    try (Proxy proxy = shipped(Kind.HAPROXY)) {
      HttpRequest retry =
          HttpRequest.newBuilder(request(proxy, "GET", "/v1/search?q=kettle", ""), (_, _) -> true)
              .header("Tessera-Retry", "true")
              .build();
      assertThat(countsOf("search", retry, 12)).allMatch(count -> count < 9);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "HAPROXY"})
  void aReadThatIsRefusedIsTriedAtAnotherNode(Kind kind) throws Exception {
    var _ = standby();
    try (Proxy proxy = shipped(kind)) {
      String early = "{\"at\":1000000000,\"wait_ms\":0,";
      for (String route : List.of("search", "suggest", "gets")) {
        String body = early + (route.equals("gets") ? "\"ids\":[1]}" : "\"q\":\"kettle\"}");
        assertThat(countsOf(route, request(proxy, "POST", "/v1/" + route, body), 1))
            .as(route)
            .filteredOn(count -> count > 0)
            .hasSizeGreaterThan(1);
      }
    }
  }

  /** How many requests each node gets, while the proxy gets so many. */
  private static List<Long> countsOf(String route, HttpRequest request, int times)
      throws Exception {
    List<Long> before = requestCounts(route);
    for (int i = 0; i < times; i++) {
      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isIn(200, 503);
    }
    return requestsSince(before, route);
  }

  /** Of 40 that it sends, by either method. */
  private static List<Long> searchesByNode(Proxy proxy, IntFunction<String> text) throws Exception {
    List<Long> before = requestCounts("search");
    for (int i = 0; i < 20; i++) {
      succeed(proxy, "GET", "/v1/search?q=" + text.apply(i), "");
      succeed(
          proxy, "POST", "/v1/search", "{\"limit\":%d,\"q\":\"%s\"}".formatted(i, text.apply(i)));
    }
    return requestsSince(before, "search");
  }

  private static List<Long> requestsSince(List<Long> before, String route) throws IOException {
    List<Long> after = requestCounts(route);
    return IntStream.range(0, after.size()).mapToObj(i -> after.get(i) - before.get(i)).toList();
  }

  private static List<Long> requestCounts(String route) throws IOException {
    List<Long> counts = new ArrayList<>();
    for (LocalProcess node : cluster.nodes()) {
      try (var client = new NodeClient(node.address().http(), cluster.security().credentials())) {
        counts.add(
            client
                .metrics()
                .text()
                .lines()
                .filter(line -> line.matches("tessera_requests_total.*route=\"" + route + "\".*"))
                .mapToLong(line -> (long) Double.parseDouble(line.replaceAll(".* ", "")))
                .sum());
      }
    }
    return counts;
  }

  /** The pause catches writes between their commit and their answer, and the death drops them. */
  @ParameterizedTest
  @EnumSource(names = {"NGINX", "HAPROXY"})
  void throughAPauseAndADeathEachSaleCountsOnce(Kind kind) throws Exception {
    Map<String, Boolean> acknowledged = new ConcurrentHashMap<>();
    var sales = new AtomicInteger();
    var stop = new AtomicBoolean();
    LocalProcess victim = cluster.node(standby());
    try (Proxy proxy = shipped(kind);
        var sellers = Executors.newCachedThreadPool()) {
      Runnable sell =
          () -> {
            while (!stop.get()) {
              String id = kind + "-" + sales.incrementAndGet();
              String sale = "{\"patch\":{\"id\":\"%s\"},\"add\":{\"stock\":1}}".formatted(id);
              String create =
                  "{\"put\":{\"id\":\"%s\"},\"if\":{\"id\":{\"exists\":false}}}\n".formatted(id);
              int status = statusOf(proxy, create + sale);
              acknowledged.merge(status == 412 ? "repeated" : id, status == 200, (a, _) -> a);
            }
          };
      try {
        IntStream.range(0, SELLERS).forEach(_ -> sellers.execute(sell));
        awaitMore(acknowledged);
        victim.pause();
        IntStream.range(0, SELLERS).forEach(_ -> sellers.execute(sell));
        awaitMore(acknowledged);
        victim.kill();
        awaitMore(acknowledged);
      } finally {
        stop.set(true);
        victim.kill();
      }
    } finally {
      victim.start();
    }
    assertThat(acknowledged).doesNotContainKey("repeated");
    List<String> ids =
        acknowledged.keySet().stream().filter(acknowledged::get).limit(1000).toList();
    assertThat(tessera.getAll(ids, Query.all().fresh()))
        .hasSameSizeAs(ids)
        .allMatch(listing -> listing.json().path("stock").asInt() == 1);
  }

  @Test
  void writesThatWereAbandonedWhileNginxStoodStillUndoNothing() throws Exception {
    var _ = standby();
    List<Socket> sellers = new ArrayList<>();
    try (Proxy proxy = shipped(Kind.NGINX)) {
      for (int n = 0; n < 200; n++) {
        sellers.add(http.sslContext().getSocketFactory().createSocket("127.0.0.1", proxy.port()));
      }
      for (Socket seller : sellers) {
        ((SSLSocket) seller).startHandshake();
      }
      // This leaves it as many open connections to the nodes as it will keep.
      sendPrice(sellers, 1);
      for (Socket seller : sellers) {
        assertThat(seller.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }
      proxy.signal("STOP");
      try {
        sendPrice(sellers, 2);
        for (Socket seller : sellers) {
          seller.shutdownOutput();
        }
        try (Writer writer = tessera.writer()) {
          IntStream.range(0, 200).forEach(n -> writer.put(Map.of("id", "left" + n, "price", 3)));
        }
      } finally {
        proxy.signal("CONT");
      }
      for (Socket seller : sellers) {
        awaitHangUp(seller);
      }
      succeed(proxy, "PUT", "/v1/listings?id=afterwards", "{}");
      // What nginx passed on before it hung up may still be on its way to the primary.
      Thread.sleep(1000);
    } finally {
      for (Socket seller : sellers) {
        seller.close();
      }
    }
    List<String> ids = IntStream.range(0, 200).mapToObj(n -> "left" + n).toList();
    assertThat(tessera.getAll(ids, Query.all().fresh()))
        .map(listing -> listing.json().path("price").asInt())
        .isEqualTo(nCopies(200, 3));
  }

  private static void awaitHangUp(Socket seller) throws IOException {
    seller.setSoTimeout((int) PATIENCE.toMillis());
    try {
      seller.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException reset) {
      // That is a hang-up too. A timeout is not.
    }
  }

  /** nginx chooses a location by the tidied path, and passes on the one that it was sent. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "..%2Fa", "..%2Fsearch", "..%2Fwrites"})
  void nginxTriesAPutAtOneNodeWhateverItsId(String id) throws Exception {
    var tries = new AtomicInteger();
    try (var dying = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        Proxy proxy = before(Kind.NGINX, nCopies(3, "127.0.0.1:" + dying.getLocalPort()))) {
      Thread.startVirtualThread(
          () -> {
            while (!dying.isClosed()) {
              try (Socket _ = dying.accept()) {
                tries.incrementAndGet();
              } catch (IOException closed) {
                return;
              }
            }
          });
      HttpRequest put = request(proxy, "PUT", "/v1/listings/" + id, "{}");
      assertThat(http.send(put, BodyHandlers.discarding()).statusCode()).isEqualTo(502);
    }
    assertThat(tries).hasValue(1);
  }

  private static void sendPrice(List<Socket> sellers, int price) throws IOException {
    for (int n = 0; n < sellers.size(); n++) {
      String put = "{\"put\":{\"id\":\"left%d\",\"price\":%d}}".formatted(n, price);
      String head =
          String.join(
              "\r\n",
              "POST /v1/writes HTTP/1.1",
              "Host: localhost",
              "Authorization: Bearer " + secrets.strongestKey().secret(),
              "Content-Length: " + put.length());
      sellers.get(n).getOutputStream().write((head + "\r\n\r\n" + put).getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "HAPROXY"})
  void anExportWhoseNodeIsKilledFails(Kind kind) throws Exception {
    LocalProcess victim = cluster.node(standby());
    try (Proxy proxy = shipped(kind, List.of(victim, victim, victim))) {
      assertThat(succeed(proxy, "POST", "/v1/export", "{\"fields\":[\"id\"]}"))
          .contains("\"done\"");
      HttpResponse<InputStream> export =
          http.send(request(proxy, "POST", "/v1/export", "{}"), BodyHandlers.ofInputStream());
      try (InputStream lines = export.body()) {
        assertThat(lines.readNBytes(1000)).hasSize(1000);
        victim.kill();
        assertThatThrownBy(() -> lines.transferTo(OutputStream.nullOutputStream()))
            .isInstanceOf(IOException.class);
      } finally {
        victim.kill();
        victim.start();
      }
    }
  }

  /** Once the cluster has healed from the last test. */
  private static String standby() throws Exception {
    List<String> found = new ArrayList<>();
    String address = cluster.addresses().getFirst().http();
    try (var node = new NodeClient(address, cluster.security().credentials())) {
      Await.until(
          "a cluster that can fail over",
          PATIENCE,
          () -> {
            JsonNode status = describe(node);
            status
                .path("nodes")
                .valueStream()
                .filter(each -> status.path("can_fail_over").asBoolean(false))
                .filter(each -> each.path("role").asString().equals("standby"))
                .forEach(each -> found.add(each.path("name").asString()));
            return !found.isEmpty();
          });
    }
    return found.getLast();
  }

  private static JsonNode describe(NodeClient node) {
    try {
      return node.cluster().json();
    } catch (IOException starting) {
      return MissingNode.getInstance();
    }
  }

  private Proxy shipped(Kind kind) throws Exception {
    return shipped(kind, cluster.nodes());
  }

  private Proxy shipped(Kind kind, List<LocalProcess> nodes) throws Exception {
    return before(kind, nodes.stream().map(node -> node.address().http()).toList());
  }

  /** The nodes' certificates name localhost, which stands in for their {@code --tls-name}. */
  private Proxy before(Kind kind, List<String> nodes) throws Exception {
    String config =
        Files.readString(Path.of("../deploy", kind == Kind.NGINX ? "nginx.conf" : "haproxy.cfg"))
            .replaceAll(":?7443", "127.0.0.1:PORT")
            .replace("/etc/tessera", home.toString())
            .replaceAll("(ssl_name|verifyhost) tessera", "$1 localhost");
    for (int i = 0; i < nodes.size(); i++) {
      config = config.replace("h" + (i + 1) + ":7400", nodes.get(i));
    }
    return new Proxy(
        kind, kind == Kind.NGINX ? NGINX_AROUND.replace("SHIPPED", config) : config, directory, "");
  }

  private static void awaitMore(Map<String, Boolean> outcomes) throws InterruptedException {
    long goal = outcomes.values().stream().filter(ok -> ok).count() + 5 * SELLERS;
    Await.until(
        "more sales", PATIENCE, () -> outcomes.values().stream().filter(ok -> ok).count() >= goal);
  }

  private static int statusOf(Proxy proxy, String batch) {
    try {
      return http.send(request(proxy, "POST", "/v1/writes", batch), BodyHandlers.discarding())
          .statusCode();
    } catch (IOException | InterruptedException unknown) {
      return 0;
    }
  }

  /** A node may be catching up after an earlier test, which is no fault of the proxy's. */
  private static String succeed(Proxy proxy, String method, String target, String body)
      throws InterruptedException {
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "an answer",
        PATIENCE,
        () -> {
          answers.add(
              http.sendAsync(request(proxy, method, target, body), BodyHandlers.ofString()).join());
          return answers.getLast().statusCode() < 500 && answers.getLast().statusCode() != 429;
        });
    assertThat(answers.getLast().statusCode()).as(answers.getLast()::body).isEqualTo(200);
    return answers.getLast().body();
  }

  private static HttpRequest request(Proxy proxy, String method, String target, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + proxy.port() + target))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + secrets.strongestKey().secret())
            .method(method, ofString(body));
    if (method.equals("PUT") || method.equals("DELETE")) {
      request.header("Idempotency-Key", UUID.randomUUID().toString());
    }
    return request.build();
  }
}
