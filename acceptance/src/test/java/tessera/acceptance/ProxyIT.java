package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Testbed.LARGE_CATALOGUE;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.acceptance.Proxy.Kind;
import tessera.client.NodeClient;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** What curl is told by a node that stands behind nginx, HAProxy or Varnish. */
@Timeout(300)
class ProxyIT {
  private static final String FRESH = "fresh=true&wait_ms=10000";

  private static final String VOUCHED = "Tessera-Proxy-Safe: exports";
  private static final String BODILESS = "Tessera-Proxy-Safe: bodies";

  @TempDir static Path data;
  private static Testbed bed;
  private static String replica;

  @TempDir Path directory;

  @BeforeAll
  static void start() throws Exception {
    bed = new Testbed(data, 2, Testbed.limits(15, 300, 0));
    bed.rewrite(LARGE_CATALOGUE);
    replica = bed.replicas().getFirst();
  }

  @AfterAll
  static void stop() {
    bed.close();
  }

  @ParameterizedTest
  @EnumSource
  void noAnswerIsKeptForLater(Kind kind) throws Exception {
    try (Proxy proxy = proxy(kind)) {
      String get = proxy.url("/v1/listings?id=" + kind + "&" + FRESH);
      String search = proxy.url("/v1/search?filter=%7B%22id%22:%22" + kind + "%22%7D&" + FRESH);
      assertThat(curl("-H", forVarnish(kind, BODILESS), get).path("code").asString())
          .isEqualTo("not_found");
      for (int stock = 1; stock <= 2; stock++) {
        bed.commit("{\"put\": {\"id\": \"%s\", \"stock\": %d}}".formatted(kind, stock));
        assertThat(curl("-H", forVarnish(kind, BODILESS), get).at("/listing/stock").asInt(0))
            .isEqualTo(stock);
        assertThat(curl("-H", forVarnish(kind, BODILESS), search).at("/hits/0/stock").asInt(0))
            .isEqualTo(stock);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyIdHasAnAddressThatNoProxyRewrites(Kind kind) throws Exception {
    List<String> ids = List.of("shop/1", "shop//1", "/shop/1", "shop/../1", "1", "..", "a+b %é?");
    try (Proxy proxy = proxy(kind)) {
      for (String id : ids) {
        String body = Json.object().put("title", id).toString();
        String key = newKey();
        assertThat(
                curl(
                        "-XPUT",
                        "-H",
                        key,
                        "-H",
                        forVarnish(kind, deadline()),
                        "-d",
                        body,
                        byParameter(proxy, id))
                    .has("seq"))
            .isTrue();
      }
      for (String id : ids) {
        JsonNode answer =
            curl("-H", forVarnish(kind, BODILESS), byParameter(proxy, id) + "&" + FRESH);
        assertThat(answer.at("/listing/title").asString("")).isEqualTo(id);
      }
    }
  }

  @Test
  void anIdWhoseSlashesNginxMergedIsNotTakenForAnother() throws Exception {
    bed.commit("{\"put\": {\"id\": \"stall/1\"}}\n{\"put\": {\"id\": \"stall//1\"}}");
    try (Proxy proxy = proxy(Kind.NGINX)) {
      for (String method : List.of("GET", "DELETE")) {
        assertNamesTheQuery(curl("-X", method, proxy.url("/v1/listings/stall%2F%2F1")));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "VARNISH"})
  void whatItsDefaultsMakeUnsafeIsRefused(Kind kind) throws Exception {
    try (Proxy proxy = proxy(kind)) {
      assertThat(
              curl("-XDELETE", "-H", deadline(), proxy.url("/v1/listings/a%2F..%2F1")).toString())
          .contains("?id=");
      assertThat(curl("-XDELETE", "-H", deadline(), byParameter(proxy, "1")).toString())
          .contains("Idempotency-Key");
      assertThat(curl("-d", "{}", proxy.url("/v1/export")).toString()).contains("HTTP/1.1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/1", "a/../1", "./1"})
  void noWriteIsTurnedToAnotherListingByAnNginxThatLeavesNoMark(String id) throws Exception {
    String listing = Json.object().put("id", id).put("title", "Meant").toString();
    bed.commit("{\"put\": {\"id\": \"1\", \"title\": \"Bystander\"}}\n{\"put\": " + listing + "}");
    try (Proxy proxy = unmarkedNginx(httpOf(replica))) {
      String encoded = URLEncoder.encode(id, UTF_8);
      String path = proxy.url("/v1/listings/" + encoded);
      for (String method : List.of("PUT", "PATCH", "DELETE")) {
        assertNamesTheQuery(curl("-X", method, "-H", newKey(), "-d", "{}", path));
        assertNamesTheQuery(curl("-X", method, "-H", newKey(), "-d", listing, path));
        assertNamesTheQuery(
            curl("-X", method, "-H", newKey(), "-d", "{}", path + "?id=" + encoded));
      }
      assertNamesTheQuery(curl(path + "?id=" + encoded));
      assertNamesTheQuery(curl("http://" + httpOf(replica) + "/v1/listings/" + encoded));
      assertThat(curl(byParameter(proxy, id) + "&" + FRESH).at("/listing/title").asString())
          .isEqualTo("Meant");
      assertThat(curl(proxy.url("/v1/listings/1?" + FRESH)).at("/listing/title").asString())
          .isEqualTo("Bystander");
    }
  }

  /** Its first upstream passes the PUT to a node, sees the listing deleted, and never answers. */
  @ParameterizedTest
  @CsvSource({
    "keyed, 'Idempotency-Key: once', ''",
    "versioned, 'Accept: */*', &version=1",
    "bare, 'Accept: */*', ''"
  })
  void aPutThatNginxRepeatsRevivesNothing(String id, String header, String query) throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var hanging = new ServerSocket(0, 1, loopback);
        Proxy proxy =
            unmarkedNginx("127.0.0.1:" + hanging.getLocalPort(), httpOf(replica) + " backup")) {
      Process put = startCurl("-XPUT", "-H", header, "-d", "{}", byParameter(proxy, id) + query);
      try (Socket fromNginx = hanging.accept();
          var toNode = new Socket(loopback, URI.create("//" + httpOf(replica)).getPort())) {
        for (int next = 0; next != '}'; toNode.getOutputStream().write(next)) {
          next = fromNginx.getInputStream().readNBytes(1)[0];
        }
        assertThat(toNode.getInputStream().readNBytes(12))
            .asString()
            .endsWith(id.equals("bare") ? "400" : "200");
        bed.commit("{\"delete\": {\"id\": \"%s\"}}".formatted(id));
      }
      assertThat(put.getInputStream())
          .asString(UTF_8)
          .contains(id.equals("bare") ? "Idempotency-Key" : "\"seq\"");
      assertThat(curl(byParameter(proxy, id) + "&" + FRESH).path("code").asString())
          .isEqualTo("not_found");
    }
  }

  @ParameterizedTest
  @EnumSource
  void theSafeFormsPassWithItsDefaults(Kind kind) throws Exception {
    try (Proxy proxy = proxy(kind)) {
      String path = proxy.url("/v1/listings/plain");
      String deadline = forVarnish(kind, deadline());
      assertSaved(curl("-XPUT", "-H", newKey(), "-H", deadline, "-d", "{\"id\":\"plain\"}", path));
      assertThat(curl("-H", forVarnish(kind, BODILESS), path + "?" + FRESH).has("listing"))
          .isTrue();
      assertSaved(curl("-XDELETE", "-H", newKey(), "-H", deadline, path + "?id=plain"));
      assertSaved(curl("-XDELETE", "-H", newKey(), "-H", deadline, proxy.url("/v1/config/adding")));
    }
  }

  @Test
  void whereDeparturesAreHiddenOnlyAChangeWithADeadlinePasses() throws Exception {
    String batch = "{\"put\": {\"id\": \"late\"}}";
    try (Proxy proxy = proxy(Kind.VARNISH);
        var java = new NodeClient("127.0.0.1:" + proxy.port())) {
      assertThat(curl("-d", batch, proxy.url("/v1/writes")).toString())
          .contains("Tessera-Deadline");
      assertThat(curl("-H", deadline(), "-d", batch, proxy.url("/v1/writes")).has("seq")).isTrue();
      assertThat(java.write(batch).status()).isEqualTo(200);
      assertThat(java.get("late", Map.of("fresh", true, "wait_ms", 10_000)).status())
          .isEqualTo(200);
      assertThat(java.config().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anExportWhoseNodeIsKilledFails(Kind kind) throws Exception {
    try (Proxy proxy = proxy(kind)) {
      Process whole = startCurl("-H", VOUCHED, "-d", "{}", proxy.url("/v1/export"));
      assertThat(new String(whole.getInputStream().readAllBytes(), UTF_8)).contains("{\"done\":");
      assertThat(whole.waitFor()).isZero();

      Process cut = startCurl("-H", VOUCHED, "-d", "{}", proxy.url("/v1/export"));
      InputStream lines = cut.getInputStream();
      assertThat(lines.readNBytes(1000)).hasSize(1000);
      bed.kill(replica);
      try {
        assertThat(new String(lines.readAllBytes(), UTF_8).contains("{\"done\":")).isFalse();
        assertThat(cut.waitFor()).as("curl's exit status").isNotZero();
      } finally {
        bed.cluster.node(replica).start();
        bed.newestSnapshot(replica);
      }
    }
  }

  @Test
  void haproxysDefaultCheckKeepsAReadyNodeInUse() throws Exception {
    try (Proxy proxy = proxy(Kind.HAPROXY)) {
      Thread.sleep(Duration.ofSeconds(1));
      assertThat(curl(proxy.url("/v1/status")).path("name").asString()).isEqualTo(replica);
    }
  }

  @Test
  void aTargetMayBeAWholeUrl() throws Exception {
    try (Proxy proxy = proxy(Kind.HAPROXY)) {
      JsonNode status = curl("--request-target", proxy.url("/v1/status"), proxy.url("/"));
      assertThat(status.path("name").asString()).isEqualTo(replica);
    }
  }

  private Proxy proxy(Kind kind) throws IOException, InterruptedException {
    return new Proxy(kind, directory, httpOf(replica));
  }

  /** Its requests are byte for byte those of a direct client. */
  private Proxy unmarkedNginx(String... servers) throws IOException, InterruptedException {
    String upstream = "upstream nodes { server " + String.join("; server ", servers) + "; }\n";
    String unmarked =
        "proxy_http_version 1.1; proxy_set_header Connection ''; proxy_set_header Host $http_host;\n";
    String config = Kind.NGINX.config().replace("server {", upstream + unmarked + "server {");
    return new Proxy(Kind.NGINX, config, directory, "nodes");
  }

  private static String httpOf(String node) {
    return bed.cluster.node(node).address().http();
  }

  private static String newKey() {
    return "Idempotency-Key: " + UUID.randomUUID();
  }

  private static void assertNamesTheQuery(JsonNode answer) {
    assertThat(answer.path("detail").asString("")).as("%s", answer).contains("?id=");
  }

  private static void assertSaved(JsonNode answer) {
    assertThat(answer.has("seq")).as("%s", answer).isTrue();
  }

  /** Through the others, a header that curl sends anyway. */
  private static String forVarnish(Kind kind, String header) {
    return kind == Kind.VARNISH ? header : "Accept: */*";
  }

  private static String deadline() {
    return "Tessera-Deadline: " + (System.currentTimeMillis() + 120_000);
  }

  private static String byParameter(Proxy proxy, String id) {
    return proxy.url("/v1/listings?id=" + URLEncoder.encode(id, UTF_8));
  }

  private static JsonNode curl(String... arguments) throws IOException, InterruptedException {
    Process curl = startCurl(arguments);
    byte[] answer = curl.getInputStream().readAllBytes();
    assertThat(curl.waitFor()).isZero();
    assertThat(new String(answer, UTF_8)).startsWith("{");
    return Json.parse(answer);
  }

  private static Process startCurl(String... arguments) throws IOException {
    Stream<String> curl = Stream.of("curl", "--silent", "--noproxy", "*", "--max-time", "120");
    return new ProcessBuilder(Stream.concat(curl, Stream.of(arguments)).toList()).start();
  }
}
