package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal;
import tessera.store.write.WriteOutcome;

class WritesTest extends ServerFixture {
  private static final String KEY = "Idempotency-Key: k";
  private static final String PUT = "{\"put\":{\"id\":\"a\"}}\n";

  @Test
  void aBatchIsAnsweredWithItsSeqTokenAndMissingIds() throws IOException {
    String answer = "{\"seq\":%d,\"token\":\"%s\",\"missing\":%s}";
    assertThat(ok(client.write(PUT)))
        .isEqualTo(json(answer.formatted(1, FakeService.token(1).encode(), "[]")));
    assertThat(ok(client.write("{\"delete\":{\"id\":\"z\\\"\"}}\n{\"patch\":{\"id\":\"é\"}}")))
        .isEqualTo(json(answer.formatted(2, FakeService.token(2).encode(), "[\"z\\\"\",\"é\"]")));
  }

  @Test
  void oneListingIsPutPatchedAndDeleted() throws IOException {
    ok(call("PUT /v1/listings/a", "{\n\"id\": \"a\",\n\"title\": \"Kettle\",\n\"stock\": 3}", KEY));
    ok(call("PATCH /v1/listings?id=a", "{\"price\": 17.50, \"title\": null}"));
    assertThat(ok(client.get("a")).get("listing"))
        .isEqualTo(json("{\"id\":\"a\",\"price\":17.50,\"stock\":3}"));
    assertThat(ok(call("DELETE /v1/listings/a?id=a", "", KEY)).get("missing")).isEmpty();
    assertThat(ok(call("DELETE /v1/listings?id=a", "", KEY)).get("missing"))
        .isEqualTo(json("[\"a\"]"));
    assertInvalid(call("PUT /v1/listings/a", "{\"id\":\"b\"}", KEY), "id");
    assertInvalid(call("PUT /v1/listings/", "{}", KEY), "id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b", "a+b", "a b", "100%", "%2F", "a?b#c", "..", "à やかん 🫖", "\"\\"})
  void anyIdSurvivesThePath(String id) throws IOException {
    String encoded = URLEncoder.encode(id, UTF_8).replace("+", "%20");
    ok(call("PUT /v1/listings/" + encoded + "?id=" + encoded, "{}", KEY));
    assertThat(ok(client.get(id)).at("/listing/id").stringValue()).isEqualTo(id);
  }

  @Test
  void anUnencodedPathMeansWhatItSays() throws IOException {
    ok(call("PUT /v1/listings/a+b/à…", "{\"id\":\"a+b/\\u00e0\\u2026\"}", KEY));
    ok(client.get("a+b/à…"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%ff", "%c3", "%", "%2", "%zz", "%ed%a0%80"})
  void aPathThatIsNotUtf8IsRefused(String id) throws IOException {
    assertInvalid(call("PUT /v1/listings/" + id, "{\"id\":\"a\"}", KEY), "UTF-8");
  }

  @ParameterizedTest
  @CsvSource({"'', false", "?age_ms=600001, false", "?age_ms=600000, true", "?age_ms=0, true"})
  void onlyAKeyThatCannotHaveBeenForgottenIsCalledUnapplied(String query, boolean neverApplied)
      throws IOException {
    assertThat(call("POST /v1/writes/settle" + query, "{}", KEY).json().get("never_applied"))
        .isEqualTo(json(Boolean.toString(neverApplied)));
  }

  @ParameterizedTest
  @CsvSource({"500001, 0, false", "499990, 11, false", "400000, 0, true"})
  void norOneFromBeforeARecoveryThatGaveUpKeys(
      long ageMillis, long heldMillis, boolean neverApplied) throws IOException {
    service.onSettle =
        _ ->
            new CompletableFuture<WriteOutcome>()
                .completeOnTimeout(
                    new WriteOutcome.Refused(Refusal.Code.SETTLED, "settled", true, 500_000L),
                    heldMillis,
                    TimeUnit.MILLISECONDS);
    var answer = call("POST /v1/writes/settle?age_ms=" + ageMillis, "{}", KEY).json();
    assertThat(answer.get("never_applied").booleanValue()).isEqualTo(neverApplied);
    assertThat(answer.get("keys_kept_ms").longValue()).isEqualTo(500_000);
  }

  @Test
  void aTryIsDoubtedOnlyByAsLongAsItsSettleTook() throws IOException {
    service.onSettle =
        _ ->
            completedFuture(new WriteOutcome.Refused(Refusal.Code.SETTLED, "settled", true, 5000L));
    long sentNanos = System.nanoTime();
    var answer = call("POST /v1/writes/settle?age_ms=4000", "{}", KEY).json();
    long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos);
    assertThat(answer.get("never_applied").booleanValue() || tookMillis > 1000).isTrue();
  }

  @Test
  void anOffsetNeedsItsThreeNumbers() throws IOException {
    String sound = "{\"offsets\":[{\"log\":1,\"offset\":2,\"leader_epoch\":3}]}";
    assertThat(call("POST /v1/offsets", sound).json()).isEqualTo(json(sound));
    assertInvalid(call("POST /v1/offsets", sound.replace("2", "-2")), "offset");
    assertInvalid(call("POST /v1/offsets", sound.replace("\"log\":1,", "")), "each needs log");
  }

  @Test
  void aKeyIsSettledWithItsBatchsAnswerOrARefusal() throws IOException {
    String settle = "POST /v1/writes/settle";
    assertProblem(client.settle("k"), 409, "settled", "");
    assertThat(call(settle, "{}", KEY).json().get("remembered").booleanValue()).isTrue();
    service.onSettle =
        key -> completedFuture(new WriteOutcome.Saved(FakeService.token(3), List.of(key)));
    assertThat(ok(client.settle("k")).get("missing")).isEqualTo(json("[\"k\"]"));
    assertInvalid(call(settle, "{\"key\":\"k\"}"), "Idempotency-Key");
    assertInvalid(call(settle, PUT, KEY), "unknown member");
  }

  @Test
  void fewSettlesAreUnderWayAtOnceAndTheOthersWaitBriefly() throws IOException {
    var answer = new CompletableFuture<WriteOutcome>();
    var asked = new AtomicInteger();
    service.onSettle =
        _ -> {
          asked.incrementAndGet();
          return answer;
        };
    String settle = Wire.request("POST /v1/writes/settle", "", KEY);
    List<Wire> wires = new ArrayList<>();
    try {
      while (wires.size() < 8) {
        wires.add(connect().send(settle));
      }
      await("the first settles", () -> asked.get() == 8);
      assertProblem(client.settle("k"), 429, "overloaded", "ask again");
      while (wires.size() < 30) {
        wires.add(connect().send(settle));
      }
      answer.complete(new WriteOutcome.Saved(FakeService.token(3), List.of()));
      for (Wire wire : wires) {
        ok(wire.reply());
      }
      assertThat(asked).hasValue(30);
    } finally {
      for (Wire wire : wires) {
        wire.close();
      }
    }
  }

  @Test
  void theKeyIsPassedOnWithinItsLimit() throws IOException {
    List<String> keys = new ArrayList<>();
    service.onWrite =
        (ndjson, key) -> {
          keys.add(key);
          return completedFuture(service.commit(ndjson));
        };
    ok(client.write(PUT));
    ok(client.write(PUT.getBytes(UTF_8), "k".repeat(256)));
    assertProblem(client.write(PUT.getBytes(UTF_8), "k".repeat(257)), 413, "too_large", "256");
    assertInvalid(call("POST /v1/writes", PUT, "Idempotency-Key: "), "Idempotency-Key");
    assertInvalid(call("POST /v1/writes", PUT, "Idempotency-Key: a", "Idempotency-Key: b"), "once");
    assertThat(keys).containsExactly(null, "k".repeat(256));
  }

  @ParameterizedTest
  @CsvSource({
    "INVALID_REQUEST, 400, false",
    "NOT_FOUND, 404, false",
    "SNAPSHOT_EXPIRED, 410, false",
    "WRITE_LOST, 410, false",
    "TOO_LARGE, 413, false",
    "KEY_REUSED, 422, false",
    "SETTLED, 409, false",
    "OVERLOADED, 429, true",
    "TOO_STALE, 503, true",
    "LAGGING, 503, true",
    "UNAVAILABLE, 503, true",
    "OUTCOME_UNKNOWN, 504, true"
  })
  void everyRefusalHasItsStatus(Refusal.Code code, int status, boolean retryable)
      throws IOException {
    service.onWrite = (_, _) -> completedFuture(new WriteOutcome.Refused(code, "why"));
    service.onRead = _ -> failedFuture(code.because("why"));
    for (var answer : List.of(exchange("POST /v1/writes", PUT), exchange("POST /v1/export", ""))) {
      assertProblem(answer.reply(), status, code.wireName(), "why");
      assertThat(answer.reply().isRetryable()).isEqualTo(retryable);
      assertThat(answer.headers()).containsEntry("Content-Type", "application/problem+json");
      assertThat(answer.headers().containsKey("Retry-After")).isEqualTo(retryable);
    }
  }

  @Test
  void aBugIsAnsweredWithoutItsDetails() throws IOException {
    service.onWrite = (_, _) -> failedFuture(new IllegalStateException("a planted bug"));
    assertProblem(client.write(PUT), 500, "internal_error", "log");
  }

  @Test
  void whatAWriteDoesNotUnderstandIsRefused() throws IOException {
    assertInvalid(call("POST /v1/writes?refresh=true", PUT), "refresh");
    assertInvalid(call("POST /v1/writes", PUT, "Content-Encoding: gzip"), "Content-Encoding");
    assertThat(service.newestSeq()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://shop.example", "null", "http://127.0.0.1:81"})
  void aWebPageChangesNothing(String origin) throws IOException {
    for (String line :
        List.of(
            "POST /v1/writes",
            "PUT /v1/listings/a",
            "PATCH /v1/listings/a",
            "DELETE /v1/listings/a",
            "POST /v1/cluster/handover",
            "POST /v1/cluster/recover")) {
      assertProblem(call(line, PUT, "Origin: " + origin), 403, "forbidden", "Origin");
    }
    assertThat(service.newestSeq()).isZero();
  }

  @Test
  void aSiteThatPointsItsNameAtLoopbackReadsNothing() throws IOException {
    String request = Wire.request("GET /v1/search", "");
    for (String host :
        List.of("localhost", "LOCALHOST:1", "[::1]:80", "[::1]", "shop.example:80")) {
      try (Wire wire = connect()) {
        int status = wire.send(request.replace("127.0.0.1:80", host)).reply().status();
        assertThat(status).as(host).isEqualTo(host.startsWith("shop") ? 403 : 200);
      }
    }
  }

  @Test
  void onlyAnAddressCanShowThatAPageIsTheNodesOwn() throws IOException {
    ok(call("POST /v1/writes", PUT, "Origin: http://127.0.0.1:80"));
    try (Wire wire = connect()) {
      String request = Wire.request("POST /v1/writes", PUT, "Origin: http://127.0.0.1:80");
      wire.send(request.replace("127.0.0.1", "shop.example"));
      assertProblem(wire.reply(), 403, "forbidden", "Origin");
    }
  }
}
