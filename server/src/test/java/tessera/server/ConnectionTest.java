package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.listing.OperationReader.MAX_BATCH_BYTES;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.IoTotals;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.write.WriteOutcome;

class ConnectionTest extends ServerFixture {
  private static final String PUT = "{\"put\":{\"id\":\"a\"}}\n";
  private static final String LIVE = Wire.request("GET /health/live", "");
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final Duration BRIEF = Duration.ofMillis(300);

  @Test
  void pipelinedRequestsAreAnsweredInOrderBehindAWait() throws IOException {
    stock(3000, 0);
    String wait = "?wait_ms=20000&token=" + FakeService.token(2).encode();
    var requests = new StringBuilder(Wire.request("GET /v1/listings/k0" + wait, ""));
    for (String id : ids(1, 500)) {
      requests.append(Wire.request("GET /v1/listings/" + id, ""));
    }
    try (Wire wire = connect()) {
      wire.send(
          requests + Wire.request("POST /v1/writes", PUT) + Wire.request("GET /v1/search", ""));
      await("the first to wait", () -> service.reads.size() == 1);
      service.commit(PUT);
      for (String id : ids(0, 500)) {
        assertThat(ok(wire.reply()).at("/listing/id").stringValue()).isEqualTo(id);
      }
      assertThat(ok(wire.reply()).get("seq").longValue()).isEqualTo(3);
      assertThat(ok(wire.reply()).get("snapshot").longValue()).isEqualTo(3);
    }
  }

  @Test
  void aClientThatPipelinesAndNeverReadsIsNotAnsweredIntoMemory() throws IOException {
    stock(1, 500_000);
    try (Wire wire = connect()) {
      wire.send(Wire.request("GET /v1/listings/k0", "").repeat(200));
      await("the first", () -> !service.reads.isEmpty());
      pause(BRIEF);
      assertThat(service.reads.size()).isLessThan(50);
      for (int i = 0; i < 200; i++) {
        assertThat(wire.reply().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aConnectionIsKeptUnlessTheClientSaysOtherwise() throws IOException {
    try (Wire wire = connect()) {
      assertInvalid(wire.send(Wire.request("POST /v1/search", "[]")).reply(), "");
      assertThat(wire.send(Wire.request("HEAD /health/live", "")).head().status()).isEqualTo(200);
      var old = wire.send("GET /health/live HTTP/1.0\r\nConnection: keep-alive\r\n\r\n").answer();
      assertThat(old.headers()).containsEntry("Connection", "keep-alive");
      ok(wire.send(Wire.request("GET /health/live", "", "Connection: close")).reply());
      assertThat(wire.isClosedByServer()).isTrue();
    }
  }

  @Test
  void unknownPathsAndMethodsAreProblems() throws IOException {
    assertProblem(call("POST /v1/write", PUT), 404, "not_found", "/v1/write");
    var answer = exchange("DELETE /v1/search", "");
    assertProblem(answer.reply(), 405, "invalid_request", "GET, OPTIONS, POST");
    assertThat(answer.headers()).containsEntry("Allow", "GET, OPTIONS, POST");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "If-Match: \"7\"",
        "If-Match: *",
        "If-None-Match: *",
        "If-Unmodified-Since: Sat, 29 Oct 1994 19:43:31 GMT",
        "Content-Range: bytes 0-1/9"
      })
  void aConditionThatIsNotTestedRefusesTheWrite(String header) throws IOException {
    String name = header.substring(0, header.indexOf(':'));
    for (String method : List.of("PUT", "PATCH", "DELETE")) {
      assertInvalid(call(method + " /v1/listings/a", "{}", header), name);
    }
    assertInvalid(call("POST /v1/writes", PUT, header), name);
    assertInvalid(call("PATCH /v1/config/limits", "{\"max_lag_ms\": 900}", header), name);
    assertThat(service.newestSeq()).isZero();
  }

  @Test
  void aCacheMayAskButMayNotKeep() throws IOException {
    for (String target : List.of("/v1/search", "/v1/listings/absent", "/health/ready")) {
      var answer = exchange("GET " + target, "", "If-None-Match: \"7\"");
      assertThat(answer.reply().status()).isIn(200, 404);
      assertThat(answer.headers()).containsEntry("Cache-Control", "no-store");
    }
  }

  @Test
  void aWholeUrlNamesTheHost() throws IOException {
    ok(call("GET HTTP://localhost:1/v1/search?limit=1", ""));
    assertProblem(call("GET http://shop.example/v1/search", ""), 403, "forbidden", "Host");
  }

  @Test
  void aClientThatAsksIsToldToContinue() throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Expect: 100-continue", length(PUT.length())));
      assertThat(wire.head().status()).isEqualTo(100);
      ok(wire.send(PUT).reply());
      ok(wire.send(LIVE).reply());
    }
  }

  @Test
  void aBodyMayComeInChunks() throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Transfer-Encoding: chunked"));
      wire.send(chunk(PUT.substring(0, 5))).send(chunk(PUT.substring(5))).send(chunk(""));
      ok(wire.reply());
    }
    ok(client.get("a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Accept: */*", "Expect: 100-continue"})
  void aDeclaredOversizeIsRefusedBeforeItIsSent(String header) throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", header, length(MAX_BATCH_BYTES + 1)));
      assertProblem(wire.reply(), 413, "too_large", "" + MAX_BATCH_BYTES);
      assertThat(wire.isClosedByServer()).isTrue();
    }
  }

  @Test
  void aClientThatSendsAllOfAnOversizeCanStillReadWhy() throws IOException {
    assertProblem(client.write(new byte[MAX_BATCH_BYTES + 1], null), 413, "too_large", "");
    assertProblem(call("POST /v1/search", " ".repeat(20 << 20)), 413, "too_large", "");
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/search", "", "Transfer-Encoding: chunked"));
      wire.send(chunk(" ".repeat(100_000)).repeat(50) + chunk(""));
      assertProblem(wire.reply(), 413, "too_large", "");
    }
  }

  @Test
  void aBatchOfTheGreatestSizeIsTaken() throws IOException {
    ok(client.write(PUT + " ".repeat(MAX_BATCH_BYTES - PUT.length())));
  }

  @Test
  void malformedHttpIsToldSo() throws IOException {
    assertProblem(call("GET /v1/search?q=" + "a".repeat(20_000), ""), 413, "too_large", "");
    assertProblem(call("GET /v1/search", "", "X: " + "a".repeat(40_000)), 413, "too_large", "");
    assertInvalid(call("POST /v1/search", "", "Content-Length: many"), "malformed");
    try (Wire wire = connect()) {
      assertInvalid(wire.send("hello\r\n\r\n").reply(), "malformed");
    }
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Transfer-Encoding: chunked"));
      assertInvalid(wire.send(chunk(PUT) + "zz\r\n").reply(), "malformed");
    }
    assertThat(service.newestSeq()).isZero();
  }

  @Test
  void halfABatchIsNeverApplied() throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", length(2 * PUT.length())) + PUT);
    }
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Transfer-Encoding: chunked") + chunk(PUT));
    }
    pause(BRIEF);
    assertThat(service.newestSeq()).isZero();
  }

  @Test
  void bodiesAreCountedUntilTheServiceHasFinishedWithThem() throws IOException {
    restart(new HttpLimits(10, 100_000, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    String large = PUT + " ".repeat(100_000 - PUT.length());
    var outcome = new CompletableFuture<WriteOutcome>();
    service.onWrite = (_, _) -> outcome;
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", large));
      await("the write", () -> outcome.getNumberOfDependents() > 0);
    }
    assertProblem(client.write(large), 429, "overloaded", "large requests");
    ok(client.search("{\"q\":\"kettle\"}"));

    outcome.complete(service.commit(PUT));
    pause(BRIEF);
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Expect: 100-continue", length(100_000)));
      assertThat(wire.head().status()).isEqualTo(100);
    }
    pause(BRIEF);
    ok(client.write(large.getBytes(UTF_8), null));
    ok(client.write(large.getBytes(UTF_8), null));
  }

  @Test
  void idleAndSlowClientsAreDropped() throws IOException {
    restart(new HttpLimits(10, 100_000, BRIEF, BRIEF, BRIEF), ReadLimits.DEFAULT);
    try (Wire idle = connect();
        Wire inHeaders = connect().send("GET /health/live HTTP/1.1\r\n");
        Wire trickle = connect().send(Wire.request("POST /v1/writes", "", length(5000)))) {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 200; i++) {
                  trickle.send(" ");
                  pause(Duration.ofMillis(50));
                }
              })
          .isInstanceOf(IOException.class);
      assertThat(idle.isClosedByServer()).isTrue();
      assertThat(inHeaders.isClosedByServer()).isTrue();
    }
  }

  @Test
  void aClientIsNotBlamedForTheServersWait() throws IOException {
    restart(new HttpLimits(10, 100_000, BRIEF.multipliedBy(3), BRIEF, BRIEF), ReadLimits.DEFAULT);
    assertProblem(call("GET /v1/search?at=1&wait_ms=2000", ""), 503, "too_stale", "");
  }

  @Test
  void connectionsAreBounded() throws IOException {
    restart(new HttpLimits(1, 100_000, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    try (Wire first = connect()) {
      ok(first.send(LIVE).reply());
      try (Wire second = connect()) {
        assertThat(second.isClosedByServer()).isTrue();
      }
    }
    pause(BRIEF);
    ok(client.ready());
  }

  @Test
  void aTakenPortIsNamed() {
    assertThatThrownBy(
            () ->
                HttpServer.start(
                    ListenerSettings.open(server.address()), service, () -> new IoTotals(0, 0)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + server.address().getPort());
  }

  private static String length(int bytes) {
    return "Content-Length: " + bytes;
  }

  private static String chunk(String ascii) {
    return Integer.toHexString(ascii.length()) + "\r\n" + ascii + "\r\n";
  }
}
