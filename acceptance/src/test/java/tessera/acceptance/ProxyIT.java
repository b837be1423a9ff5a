package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Testbed.LARGE_CATALOGUE;

import java.io.IOException;
import java.io.InputStream;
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
import org.junit.jupiter.params.provider.EnumSource;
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
        String key = "Idempotency-Key: " + UUID.randomUUID();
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
        JsonNode answer = curl("-X", method, proxy.url("/v1/listings/stall%2F%2F1"));
        assertThat(answer.path("detail").asString("")).as("%s", answer).contains("?id=");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NGINX", "VARNISH"})
  void whatItsDefaultsMakeUnsafeIsRefused(Kind kind) throws Exception {
    try (Proxy proxy = proxy(kind)) {
      assertThat(curl("-XDELETE", proxy.url("/v1/listings/a%2F..%2F1")).toString())
          .contains("?id=");
      assertThat(curl("-XDELETE", byParameter(proxy, "1")).toString()).contains("Idempotency-Key");
      assertThat(curl("-d", "{}", proxy.url("/v1/export")).toString()).contains("HTTP/1.1");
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
    return new Proxy(kind, directory, bed.cluster.node(replica).address().http());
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
