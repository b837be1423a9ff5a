package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.chrome.ChromeDriver;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.client.Credentials;
import tessera.client.NodeClient;
import tessera.client.Reply;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.store.id.Token;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRankings;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The manual's key for browsers. */
@Timeout(600)
class BrowserKeysIT {
  private static final Path CLIENT =
      Release.THIS.home().resolve("clients/javascript/dist").toAbsolutePath().normalize();
  private static final int IDS = 300;
  private static final int CURSOR_HEAD_BYTES = 3;

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itSearchesFromItsOriginAndLearnsNothingElse(int partitions) throws Exception {
    Path file = directory.resolve("secrets");
    SecretsFile.create(file, Secrets.generate());
    HttpServer shop =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(200, Headers.of("Content-Type", "text/html"), "<title>Shop</title>"));
    boolean hasClient = Files.isDirectory(CLIENT);
    if (hasClient) {
      shop.createContext("/client/", SimpleFileServer.createFileHandler(CLIENT));
    }
    shop.start();
    String origin = "http://127.0.0.1:" + shop.getAddress().getPort();
    String key =
        Manual.run("security.md", "Keys for browsers", directory, Map.of("ORIGIN", origin))
            .lines()
            .toList()
            .getLast();
    Secrets secrets = SecretsFile.read(file);
    try (var cluster =
            LocalCluster.create(
                directory.resolve("cluster"),
                partitions,
                1,
                Testbed.limits(15, 300, 0),
                Security.of(file));
        NodeClient admin = cluster.addresses().getFirst().client(Testbed.PATIENCE);
        var web =
            new NodeClient(
                admin.address(), Credentials.of(key, secrets.authority().memberContext()))) {
      answersDependOnNothingHidden(admin, web);
      for (String target :
          List.of("/v1/listings/a1", "/v1/status", "/v1/cluster", "/v1/config", "/metrics")) {
        assertThat(web.send("GET", target, "").code()).as(target).isEqualTo("forbidden");
      }
      for (String target : List.of("/v1/gets", "/v1/export", "/v1/backup")) {
        assertThat(web.send("POST", target, "{}").code()).as(target).isEqualTo("forbidden");
      }
      aPageSearches(origin, "https://" + admin.address(), key);
      if (hasClient) {
        soDoesTheClient(origin, admin.address(), key);
      }
    } finally {
      shop.stop(0);
    }
  }

  private static void answersDependOnNothingHidden(NodeClient admin, NodeClient web)
      throws Exception {
    var batches = new RandomBatches(1, IDS);
    for (int i = 0; i < 20; i++) {
      save(admin, new String(batches.batch(100), UTF_8));
    }
    save(
        admin,
        """
        {"put": {"id": "shown", "title": "Zither", "stock": 1, "cost": 5}}
        {"put": {"id": "zip", "title": "Zipper", "stock": 0}}
        {"put": {"id": "sold", "title": "Zither", "stock": 0}}""");
    var requests = new RandomRequests(2, IDS);
    var rankings = new RandomRankings(new SplittableRandom(3), IDS);
    ObjectNode stored = rankings.stored();
    stored.withObjectProperty("presets").putObject("hidden").put("score", "stock");
    stored.withObjectProperty("presets").putObject("open").put("score", "price");
    stored.remove("rules");
    assertThat(admin.setRanking(stored.toString()).isOk()).isTrue();
    assertThat(web.search(Testbed.fresh().put("preset", "open").toString()).isOk()).isTrue();
    assertThat(web.search(Testbed.fresh().put("preset", "hidden").toString()).text())
        .contains("not one of the key's");
    assertThat(web.ranking().code()).isEqualTo("forbidden");
    List<ObjectNode> searches =
        Stream.concat(
                Stream.generate(requests::page).limit(400),
                Stream.generate(requests::page).map(rankings::vary).limit(150))
            .toList();
    assertThat(
            web.search(
                    Testbed.fresh().put("q", "zi").put("prefix", true).put("suggest", 5).toString())
                .text())
        .contains("\"suggestions\":[\"zither\"]");
    List<JsonNode> before = answers(web, searches);
    assertThat(before).filteredOn(answer -> !answer.path("hits").isEmpty()).hasSizeGreaterThan(30);
    assertThat(before)
        .anyMatch(answer -> answer.path("detail").asString("").endsWith("not one of the key's"));
    assertThat(
            web.send("POST", "/v1/searches", "{\"searches\": [{\"q\": \"zither\", \"scope\": {}}]}")
                .json()
                .at("/results/0/hits"))
        .isEqualTo(Json.parse("[{\"id\": \"shown\", \"title\": \"Zither\"}]"));

    save(
        admin,
        """
        {"delete_where": {"$not": {"stock": {"gt": 0}}}}
        {"patch_where": {"id": {"exists": true}}, "set": {"stock": 7, "seller": "other", "created": null, "note": 1}}""");
    assertThat(answers(web, searches)).containsExactlyElementsOf(before);
  }

  /** Without what names their snapshot. */
  private static List<JsonNode> answers(NodeClient web, List<ObjectNode> searches)
      throws Exception {
    List<JsonNode> answers = new ArrayList<>();
    for (ObjectNode search : searches) {
      Eventually.holds(
          () -> {
            Reply reply = web.search(Testbed.fresh().setAll(search).toString());
            assertThat(reply.isRetryable()).as(reply.text()).isFalse();
            ObjectNode answer = reply.json().asObject().without(List.of("snapshot", "token"));
            answer.optional("next").ifPresent(next -> answer.put("next", placeIn(next.asString())));
            answers.add(answer);
          });
    }
    return answers;
  }

  private static byte[] placeIn(String cursor) {
    byte[] bytes = Base64.getUrlDecoder().decode(cursor);
    return Arrays.copyOfRange(
        bytes, CURSOR_HEAD_BYTES + Token.FIELD_BYTES, bytes.length - Integer.BYTES);
  }

  private static void aPageSearches(String origin, String node, String key) throws IOException {
    String script =
        "const [node, key, done] = arguments; (async () => {%s; return hits.map(hit => hit.id).join()})().then(done, error => done(error.name))"
            .formatted(Manual.block("security.md", "Keys for browsers", "js"));
    ChromeDriver browser = Chromium.open();
    try {
      browser.get(origin);
      assertThat(browser.executeAsyncScript(script, node, key)).isEqualTo("shown");
      browser.get(origin.replace("127.0.0.1", "localhost"));
      assertThat(browser.executeAsyncScript(script, node, key)).isEqualTo("TypeError");
    } finally {
      browser.quit();
    }
  }

  /** Its first try fails, and its second search names the cluster. */
  private static void soDoesTheClient(String origin, String node, String key) {
    String script =
        """
        const [node, key, done] = arguments;
        let tries = 0;
        const flaky = (url, request) => (tries++ ? fetch(url, request) : Promise.reject(new Error()));
        import("/client/index.js").then(async ({connect}) => {
          const shop = await connect(node, {key, discover: false, fetch: flaky});
          await shop.suggest({q: "zi"});
          return (await shop.search({q: "zither"})).hits.map(hit => hit.id).join();
        }).then(done, error => done(String(error)));
        """;
    ChromeDriver browser = Chromium.open();
    try {
      browser.get(origin);
      assertThat(browser.executeAsyncScript(script, node, key)).isEqualTo("shown");
    } finally {
      browser.quit();
    }
  }

  private static void save(NodeClient admin, String lines) throws Exception {
    Eventually.holds(() -> assertThat(admin.write(lines).detail()).isEmpty());
  }
}
