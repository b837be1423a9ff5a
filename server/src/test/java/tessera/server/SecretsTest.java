package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.client.Credentials;
import tessera.client.NodeClient;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.Authority;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.KeyLimits;
import tessera.cluster.secrets.ReservedName;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;
import tools.jackson.databind.node.ObjectNode;

/** A server with TLS and API keys. */
class SecretsTest extends ServerFixture {
  private static final Set<String> HOSTS = Set.of("127.0.0.1");
  private static final String STRANGER = ApiKey.generate("stranger", Access.ADMIN).secret();

  private final Secrets secrets = Secrets.generate();
  @TempDir Path directory;
  private Path file;
  private SecretsReloader reloader;

  @BeforeEach
  void secure() throws IOException {
    file = directory.resolve("secrets");
    SecretsFile.create(file, secrets);
    serveWith(new ServerCertificate.Own(secrets.authority(), HOSTS));
  }

  private void serveWith(ServerCertificate certificate) throws IOException {
    reloader = new SecretsReloader(file, certificate);
    restart(reloader.listenerSettings(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
  }

  @AfterEach
  void stopRotation() {
    reloader.close();
  }

  @ParameterizedTest
  @CsvSource({
    "PUBLIC, GET /health/live",
    "PUBLIC, GET /health/ready",
    "SEARCH, GET /v1/search",
    "SEARCH, POST /v1/search",
    "SEARCH, GET /v1/listings/a",
    "SEARCH, HEAD /v1/listings/a",
    "SEARCH, GET /v1/status",
    "SEARCH, GET /v1/cluster",
    "SEARCH, GET /metrics",
    "SEARCH, GET /v1/no-such-path",
    "EXPORT, POST /v1/export",
    "WRITE, POST /v1/writes",
    "WRITE, POST /v1/writes/settle",
    "WRITE, POST /v1/offsets",
    "WRITE, PUT /v1/listings/a",
    "WRITE, PATCH /v1/listings/a",
    "WRITE, DELETE /v1/listings/a",
    "ADMIN, POST /v1/cluster/handover",
    "ADMIN, POST /v1/cluster/remove",
    "ADMIN, POST /v1/cluster/recover"
  })
  void eachRouteNeedsItsRole(Access needed, String line) {
    assertThat(status(line, STRANGER, secrets.authority()))
        .isEqualTo(needed == Access.PUBLIC ? 200 : 401);
    for (ApiKey key : secrets.keys()) {
      int status = status(line, key.secret(), secrets.authority());
      if (key.role().compareTo(needed) < 0) {
        assertThat(status).as(key.name()).isEqualTo(403);
      } else {
        assertThat(status).as(key.name()).isNotIn(401, 403, 500);
      }
    }
  }

  @Test
  void aKeyOverItsRateIsRefusedAndNoOtherIs() throws IOException {
    ApiKey slow =
        ApiKey.generate("slow", Access.WRITE).limitedTo(new KeyLimits(null, null, 1, null));
    SecretsFile.change(file, before -> before.with(slow));
    try (NodeClient limited = clientWith(slow.secret());
        NodeClient other = clientWith(secrets.key("search").secret())) {
      await("the new key", () -> statusOfSearch(limited) == 200);
      await("its limit", () -> statusOfSearch(limited) == 429);
      assertThat(statusOfSearch(other)).isEqualTo(200);
      await("its next turn", () -> statusOfSearch(limited) == 200);
    }
  }

  @Test
  void keysWithOtherScopesOrFieldsShareNoAnswerAndGetNoProfile() throws Exception {
    stock(5, 0);
    List<KeyLimits> limits =
        List.of(
            new KeyLimits((ObjectNode) json("{\"brand\":\"Acme\"}"), null, null, null),
            new KeyLimits((ObjectNode) json("{\"brand\":\"Bolt\"}"), null, null, null),
            new KeyLimits(null, List.of("popularity"), null, null),
            KeyLimits.NONE);
    List<NodeClient> clients = new ArrayList<>();
    var mayGoOn = new CompletableFuture<Void>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (KeyLimits own : limits) {
        ApiKey key = ApiKey.generate("key" + clients.size(), Access.SEARCH).limitedTo(own);
        SecretsFile.change(file, before -> before.with(key));
        clients.add(clientWith(key.secret()));
        await("the new key", () -> statusOfSearch(clients.getLast()) == 200);
        assertThat(ok(clients.getLast().search("{\"profile\":true}")).has("profile"))
            .isEqualTo(own.equals(KeyLimits.NONE));
      }
      service.onIndexUse =
          () -> {
            if (Thread.currentThread().getName().startsWith("heavy")) {
              mayGoOn.join();
            }
          };
      awaitNoPins();
      var hits =
          clients.stream()
              .map(each -> threads.submit(() -> ok(each.search("{\"limit\":999}"))))
              .toList();
      try {
        await("all to be pinned", () -> service.pins.size() == limits.size());
      } finally {
        mayGoOn.complete(null);
      }
      List<Integer> memberCounts = new ArrayList<>();
      for (var answer : hits) {
        memberCounts.add(answer.get().at("/hits/0").size());
      }
      assertThat(memberCounts).containsExactly(5, 0, 2, 5);
    } finally {
      clients.forEach(NodeClient::close);
    }
  }

  @Test
  void plainHttpIsToldItsMistakeAndChangesNothing() throws IOException {
    String authorization = "Authorization: Bearer " + secrets.key("admin").secret();
    assertInvalid(call("PUT /v1/listings?id=a&version=1", "{}", authorization), "https://");
    assertThat(service.newestSeq()).isZero();
  }

  @Test
  void anExportWithoutChunksIsNotEndedByItsClientsCloseNotify() throws IOException {
    stock(2_000, 2_000);
    var factory = secrets.authority().memberContext().getSocketFactory();
    try (var plain = new Socket(server.address().getAddress(), server.address().getPort());
        var tls = factory.createSocket(plain, "127.0.0.1", plain.getPort(), false)) {
      String request =
          "POST /v1/export HTTP/1.0\r\nTessera-Proxy-Safe: exports\r\nAuthorization: Bearer "
              + secrets.key("export").secret()
              + "\r\n\r\n";
      tls.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(tls.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
      tls.shutdownOutput();
      String rest = new String(tls.getInputStream().readAllBytes(), UTF_8);
      assertThat(rest.lines().toList().getLast()).contains("\"done\":true");
    }
  }

  @Test
  void keysRotateOnAConnectionThatStaysOpen() throws IOException {
    ApiKey next = ApiKey.generate("next", Access.SEARCH);
    try (NodeClient old = clientWith(secrets.key("search").secret());
        NodeClient fresh = clientWith(next.secret())) {
      assertProblem(fresh.search("{}"), 401, "unauthorized", "unknown");
      SecretsFile.change(file, before -> before.with(next));
      await("the new key", () -> statusOfSearch(old) == 200 && statusOfSearch(fresh) == 200);
      SecretsFile.change(file, before -> before.without("search"));
      await("the revocation", () -> statusOfSearch(old) == 401);

      Files.writeString(file, "half a cop");
      pause(Duration.ofMillis(1500));
      ok(fresh.search("{}"));
      assertProblem(old.search("{}"), 401, "unauthorized", "revoked");
    }
  }

  @Test
  void theOperatorsCertificateIsRenewedOnlyOnceItsKeyMatches() throws IOException {
    var given = new ServerCertificate.Given(directory.resolve("cert"), directory.resolve("key"));
    Authority first = Certificates.newAuthority();
    Certificates.Issued issued = Certificates.issue(first, HOSTS);
    Files.writeString(given.chain(), SecretsFormat.pem(issued.certificate()));
    writeKey(given.key(), issued);
    reloader.close();
    serveWith(given);
    assertThat(trusts(first)).isTrue();
    assertThat(trusts(secrets.authority())).isFalse();
    var asANode = ReservedName.askedBy(secrets.authority().memberContext());
    try (var follower =
        new NodeClient(
            client.address(), Credentials.of(secrets.strongestKey().secret(), asANode))) {
      ok(follower.status());
    }

    Authority second = Certificates.newAuthority();
    Certificates.Issued renewed = Certificates.issue(second, HOSTS);
    Files.writeString(given.chain(), SecretsFormat.pem(renewed.certificate()));
    assertThatThrownBy(given::load)
        .hasMessageContainingAll("and its unencrypted key", "RSA, P-256 or P-384");
    pause(Duration.ofMillis(1500));
    assertThat(trusts(first)).isTrue();
    writeKey(given.key(), renewed);
    await("the renewal", () -> trusts(second));
    assertThat(reloader.listenerSettings(new InetSocketAddress(0)).certificateExpiry().get())
        .contains(renewed.certificate().getNotAfter().toInstant());
  }

  private static void writeKey(Path file, Certificates.Issued issued) throws IOException {
    String base64 = Base64.getMimeEncoder().encodeToString(issued.key().getEncoded());
    Files.write(file, List.of("-----BEGIN PRIVATE KEY-----", base64, "-----END PRIVATE KEY-----"));
  }

  private boolean trusts(Authority authority) {
    try {
      return status("GET /health/live", STRANGER, authority) == 200;
    } catch (UncheckedIOException e) {
      assertThat(e).hasCauseInstanceOf(SSLException.class);
      return false;
    }
  }

  private NodeClient clientWith(String key) throws IOException {
    return new NodeClient(
        client.address(), Credentials.of(key, secrets.authority().memberContext()));
  }

  private static int statusOfSearch(NodeClient client) {
    try {
      return client.search("{}").status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int status(String line, String key, Authority trusted) {
    String[] words = line.split(" ", 2);
    try {
      Credentials credentials = Credentials.of(key, trusted.memberContext());
      var request =
          credentials.request(client.address(), words[1]).method(words[0], BodyPublishers.noBody());
      try (var http =
          credentials
              .configure(HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY))
              .build()) {
        return http.send(request.build(), BodyHandlers.discarding()).statusCode();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
