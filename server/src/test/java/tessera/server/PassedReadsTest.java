package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Credentials;
import tessera.client.Export;
import tessera.client.NodeClient;
import tessera.cluster.api.Heir;
import tessera.cluster.api.StandIns;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.KeyLimits;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;

/** A second server, with other listings at the same seqs, stands for the previous release. */
class PassedReadsTest extends ServerFixture {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerFixture old = new ServerFixture() {};
  private volatile StandIns nodes = StandIns.NONE;

  @BeforeEach
  void startTheOther() throws IOException {
    old.start();
    old.stock(2_000, 4_000);
    service.commit("{\"put\":{\"id\":\"own\"}}");
    service.partitions =
        new MirroredPartitions(service) {
          @Override
          public StandIns previousNodes() {
            return nodes;
          }
        };
    passTo(List.of(addressOf(old)), List.of());
  }

  @AfterEach
  void stopTheOther() {
    old.stop();
  }

  @Test
  void everyKindOfReadGetsTheOthersAnswer() throws IOException {
    for (String path :
        List.of(
            "/v1/search?limit=2&pinned=k7,k8",
            "/v1/listings/k1?fields=title,brand",
            "/v1/listings/own",
            "/v1/listings?id=a%2B%2F+b",
            "/v1/config",
            "/v1/search?limit=x",
            "/v1/search?at=9&wait_ms=0")) {
      assertThat(call("GET " + path, "").json()).isEqualTo(old.call("GET " + path, "").json());
    }
    String next = "{\"after\":" + ok(client.search("{}")).required("next") + "}";
    for (var read :
        Map.of(
                "search",
                next,
                "searches",
                "{\"searches\":[" + next + "]}",
                "gets",
                "{\"ids\":[\"k1\"]}")
            .entrySet()) {
      String line = "POST /v1/" + read.getKey();
      assertThat(ok(call(line, read.getValue()))).isEqualTo(ok(old.call(line, read.getValue())));
    }
    try (Export export = client.export("{}")) {
      assertThat(lastLineOf(export)).isEqualTo("{\"done\":true,\"count\":2000}");
    }
  }

  @Test
  void noAnswerIsOlderThanThisNodesSnapshot() throws IOException {
    service.commit("{\"delete\":{\"id\":\"own\"}}");
    assertProblem(client.search("{}"), 503, "lagging", "not yet at 2");

    old.stock(1, 0);
    assertThat(ok(client.search("{}")).required("snapshot").asLong()).isEqualTo(2);
  }

  @Test
  void norNewerThanItsNextOwnAnswer() throws IOException {
    old.stock(1, 0);

    assertProblem(client.search("{}"), 503, "lagging", "trails");
    assertProblem(client.export("{}").refusal().orElseThrow(), 503, "lagging", "trails");
  }

  @Test
  void anAnswerForWhichThereIsNoRoomIsRefusedUnread() throws Exception {
    Duration ample = Duration.ofMinutes(1);
    restart(new HttpLimits(10, 1 << 20, ample, ample, ample), ReadLimits.DEFAULT);
    byte[] head = "HTTP/1.1 200 OK\r\nContent-Length: 40000000\r\n\r\n{".getBytes(ISO_8859_1);
    try (var other = new ServerSocket(0, 2, LOOPBACK);
        Wire first = connect();
        Wire second = connect()) {
      passTo(List.of("127.0.0.1:" + other.getLocalPort()), List.of());
      first.send(Wire.request("GET /v1/search", ""));
      try (Socket begun = other.accept()) {
        begun.getOutputStream().write(head);
        await("its room to be taken", () -> server.held().get("answer bytes") >= 40_000_000);
        second.send(Wire.request("GET /v1/search", ""));
        try (Socket next = other.accept()) {
          next.getOutputStream().write(head);
          assertProblem(second.reply(), 429, "overloaded", "large answers");
        }
      }
    }
  }

  @Test
  void aNodeThatFallsSilentIsLeftForAnother() throws Exception {
    try (var silent = new ServerSocket(0, 1, LOOPBACK)) {
      passTo(List.of("127.0.0.1:" + silent.getLocalPort()), List.of(addressOf(old)));
      var answer = new FutureTask<>(() -> client.get("k1"));
      Thread.startVirtualThread(answer);
      try (Socket _ = silent.accept()) {
        passTo(List.of(), List.of(addressOf(old)));
        ok(answer.get());
      }
    }
  }

  @Test
  void anExportWhoseNodeFallsSilentIsCut() throws Exception {
    try (var silent = new ServerSocket(0, 1, LOOPBACK)) {
      passTo(List.of("127.0.0.1:" + silent.getLocalPort()), List.of());
      String opening =
          "{\"snapshot\":1,\"token\":\"%s\"}\n".formatted(FakeService.token(1).encode());
      String head =
          "HTTP/1.1 200 OK\r\ncontent-type: application/x-ndjson\r\ntransfer-encoding: chunked\r\n\r\n";
      String chunk = "%x\r\n%s\r\n".formatted(opening.length(), opening);
      var begun =
          new FutureTask<>(
              () -> {
                Socket asked = silent.accept();
                asked.getOutputStream().write((head + chunk).getBytes(UTF_8));
                return asked;
              });
      Thread.startVirtualThread(begun);
      try (Export export = client.export("{}");
          Socket _ = begun.get()) {
        assertThat(export.nextLine()).isEqualTo(opening.strip());
        passTo(List.of(), List.of());
        assertThatThrownBy(() -> lastLineOf(export)).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void anExportWhoseClientLeavesEndsOnTheOtherNodeToo() throws IOException {
    old.stock(6_000, 4_000);
    stock(1, 0);
    try (Export export = client.export("{}")) {
      assertThat(export.nextLine()).contains("\"snapshot\":2");
    }
    old.awaitNoPins();
  }

  @Test
  void itGoesOverTlsUnderTheClientsOwnKey(@TempDir Path directory) throws Exception {
    var limits = new KeyLimits(json("{\"id\":\"k5\"}").asObject(), null, null, null);
    ApiKey scoped = ApiKey.generate("scoped", Access.SEARCH).limitedTo(limits);
    Secrets secrets = Secrets.generate().with(scoped);
    Path file = directory.resolve("secrets");
    SecretsFile.create(file, secrets);
    var certificate = new ServerCertificate.Own(secrets.authority(), Set.of("127.0.0.1"));
    try (var reloader = new SecretsReloader(file, certificate)) {
      restart(reloader.listenerSettings(new InetSocketAddress(LOOPBACK, 0)));
      old.restart(reloader.listenerSettings(new InetSocketAddress(LOOPBACK, 0)));
      passTo(List.of(addressOf(old)), List.of());
      var credentials =
          Credentials.trusting(scoped.secret(), List.of(secrets.authority().certificate()));

      try (var shopper = new NodeClient(addressOf(this), credentials)) {
        assertThat(ok(shopper.search("{}")).findValuesAsString("id")).containsExactly("k5");
      }
    }
  }

  @Test
  void anHeirsAnswersNeverGoBackThoughThisNodeHasNoneOfTheirSnapshots() throws IOException {
    var behind = new ServerFixture() {};
    behind.start();
    try {
      behind.stock(2_000, 4_000);
      old.service.commit("{\"put\":{\"id\":\"later\"}}");
      Token own = Token.parse(ok(behind.client.search("{}")).required("token").asString());
      String withToken = "{\"token\":\"%s\"}".formatted(own.encode());
      handOverTo(own, List.of(addressOf(old)), List.of());
      JsonNode shown = ok(client.search("{}")).required("snapshot");
      assertThat(shown.asLong()).isGreaterThan(own.seq());

      handOverTo(own, List.of(addressOf(behind)), List.of(addressOf(old)));
      for (String request : List.of("{}", withToken)) {
        assertThat(ok(client.search(request)).required("snapshot")).isEqualTo(shown);
      }
      handOverTo(own, List.of(addressOf(behind)), List.of());
      assertProblem(client.search(withToken), 503, "lagging", "behind");
    } finally {
      behind.stop();
    }
  }

  @Test
  void anHeirsExportMayHaveATokenThatNamesItsSelection() throws IOException {
    handOverTo(
        Token.parse(ok(old.client.search("{}")).required("token").asString()),
        List.of(addressOf(old)),
        List.of());

    try (Export export = client.export("{\"fields\":[\"title\"]}")) {
      assertThat(lastLineOf(export)).isEqualTo("{\"done\":true,\"count\":2000}");
    }
  }

  @Test
  void aSnapshotFromBeforeTheMoveIsServedHereForAsLongAsItIsKept() throws IOException {
    service.partitions = null;
    stock(5, 0);
    JsonNode page = ok(client.search("{\"limit\":2}"));
    String next = "{\"limit\":2,\"after\":" + page.required("next") + "}";
    JsonNode second = ok(client.search(next));
    service.commit("{\"delete\":{\"id\":\"own\"}}");
    old.stock(1, 0);
    old.stock(1, 0);
    old.service.reclaimBefore(3);
    handOverTo(FakeService.token(3), List.of(addressOf(old)), List.of());

    assertThat(ok(client.search(next))).isEqualTo(second);
    assertThat(
            ok(call("POST /v1/searches", "{\"searches\":[" + next + "]}"))
                .required("snapshot")
                .asLong())
        .isEqualTo(2);
    ok(call("GET /v1/listings/own?at=2", ""));

    service.reclaimBefore(3);
    old.service.reclaimBefore(0);
    assertThat(call("GET /v1/listings/own?at=2", "").code())
        .as("the heir's answer")
        .isEqualTo("not_found");
  }

  @Test
  void anHeirIsReachedWhateverCertificateItShowsItsClients(@TempDir Path directory)
      throws Exception {
    Secrets secrets = Secrets.generate();
    Path file = directory.resolve("secrets");
    SecretsFile.create(file, secrets);
    Set<String> hosts = Set.of("127.0.0.1", "localhost");
    try (var own =
            new SecretsReloader(file, new ServerCertificate.Own(secrets.authority(), hosts));
        var company =
            new SecretsReloader(
                file, new ServerCertificate.Own(Certificates.newAuthority(), hosts))) {
      restart(own.listenerSettings(new InetSocketAddress(LOOPBACK, 0)));
      old.restart(company.listenerSettings(new InetSocketAddress(LOOPBACK, 0)));
      var credentials =
          Credentials.of(secrets.strongestKey().secret(), secrets.authority().memberContext());
      try (var shopper = new NodeClient(addressOf(this), credentials)) {
        for (String host : hosts) {
          handOverTo(
              FakeService.token(1),
              List.of(host + ":" + old.server.address().getPort()),
              List.of());
          ok(shopper.get("k1"));
        }
      }
    }
  }

  @Test
  void aNodeThatCannotPassItsReadsOnLeavesTheRotationUntilItCan() throws IOException {
    try (var closed = new ServerSocket(0, 1, LOOPBACK)) {
      handOverTo(FakeService.token(1), List.of("127.0.0.1:" + closed.getLocalPort()), List.of());
    }
    await("the node is not ready", () -> !isReady());
    assertProblem(call("GET /health/ready", ""), 503, "lagging", "must pass its reads on");

    handOverTo(FakeService.token(1), List.of(addressOf(old)), List.of());

    await("the node is ready", this::isReady);
  }

  private boolean isReady() {
    try {
      return call("GET /health/ready", "").isOk();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void handOverTo(Token last, List<String> fit, List<String> others) {
    service.heir = new Heir(new StandIns(fit, others, true), last, true);
  }

  private void passTo(List<String> fit, List<String> others) {
    nodes = new StandIns(fit, others, true);
  }

  private static String addressOf(ServerFixture node) {
    return "127.0.0.1:" + node.server.address().getPort();
  }

  private static String lastLineOf(Export export) throws IOException {
    String last = "";
    for (String line; (line = export.nextLine()) != null; ) {
      last = line;
    }
    return last;
  }
}
