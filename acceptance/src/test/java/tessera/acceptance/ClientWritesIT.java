package tessera.acceptance;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.HANG_UP;
import static tessera.client.FakeCluster.hang;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.FakeCluster;
import tessera.client.FakeCluster.Answer;
import tessera.client.FakeCluster.Script;
import tessera.client.FakeCluster.Seen;
import tools.jackson.databind.JsonNode;

/** What every client says of a write, and what it sends. */
class ClientWritesIT extends WithEachClient {
  private static final String SETTLE = "/v1/writes/settle";
  private static final String BY_FILTER = "'operations':[{'delete_where':{'seller':'s1'}}]";
  private static final long KEY_LIFE_MILLIS = 600_000;
  private static final Answer TURNED_AWAY = problem(401, "unauthorized");
  private static final Answer NO_PRIMARY = problem(503, "unavailable");
  private static final Answer SETTLED = answer(409, "{'code':'settled','remembered':true}");

  static Stream<Answer> openOutcomes() {
    return Stream.of(
        HANG_UP,
        problem(504, "outcome_unknown"),
        problem(500, "internal_error"),
        new Answer(503, "<html>from a proxy</html>"));
  }

  @Test
  void everyTryHasTheSameKeyAndBody() {
    each(
        (cluster, client) -> {
          cluster.script =
              inTurn(
                  HANG_UP, problem(429, "overloaded"), problem(504, "outcome_unknown"), written(4));
          assertThat(seqOf(client, PUT)).isEqualTo(4);
          assertThat(cluster.seen).map(Seen::key).containsOnly(cluster.last().key());
          assertThat(cluster.seen)
              .map(request -> request.body().strip())
              .containsOnly("{\"put\":{\"id\":\"a\"}}");
        });
  }

  @Test
  void aShedWriteIsNotPressedOnThePrimaryThroughOtherNodes() {
    each(
        (cluster, client) -> {
          cluster.script =
              inTurn(problem(429, "overloaded"), problem(429, "overloaded"), written(4));
          client.result("write", PUT);
          assertThat(cluster.seen).map(Seen::node).containsExactly(0, 0, 0);
        });
  }

  @Test
  void aWriteThatEveryTryRefusedIsNotApplied() {
    each(
        (cluster, client) -> {
          cluster.script = inTurn(NO_PRIMARY, problem(429, "overloaded"), TURNED_AWAY);
          assertThat(client.failure("write", PUT)).isEqualTo("unauthorized");
          cluster.script = inTurn(NO_PRIMARY, problem(413, "too_large"));
          assertThat(client.failure("write", under("order-1"))).isEqualTo("too_large");
        });
  }

  @ParameterizedTest
  @MethodSource("openOutcomes")
  void noRefusalOverrulesAnOpenOutcome(Answer first) {
    each(
        (cluster, client) -> {
          cluster.script = inTurn(first, TURNED_AWAY);
          String key = client.answer("write", PUT).required("key").asString();
          assertThat(client.failure("write", under(key))).isEqualTo("unknown");
          cluster.script = _ -> problem(400, "invalid_request");
          assertThat(client.failure("write", under(key))).isEqualTo("unknown");
          cluster.script = _ -> written(4);
          assertThat(seqOf(client, under(key))).isEqualTo(4);
          assertThat(cluster.seen).map(Seen::key).containsOnly(key);
          assertThat(client.result("token", "").asString()).isEqualTo("t4");
        });
  }

  @Test
  void aRefusalThatIsRememberedSettlesAnOpenOutcome() {
    Answer refusal =
        answer(412, "{'code':'precondition_failed','remembered':true,'never_applied':true}");
    each(
        (cluster, client) -> {
          cluster.script = inTurn(HANG_UP, refusal);
          assertThat(client.failure("write", PUT)).isEqualTo("precondition_failed");
          String key = doubt(cluster, client, PUT);
          cluster.script = _ -> refusal;
          assertThat(client.failure("write", under(key))).isEqualTo("precondition_failed");
        });
  }

  @Test
  void aRefusalIsNotFinalIfTheSettleThenFindsTheWrite() {
    each(
        (cluster, client) -> {
          cluster.script = settling(_ -> written(7), inTurn(HANG_UP, SETTLED));
          assertThat(seqOf(client, PUT)).isEqualTo(7);
        });
  }

  @Test
  void aRepeatFromAnotherProcessIsNotCalledUnapplied() {
    each(
        (cluster, client) -> {
          client.connect(cluster.address(0), "'read_timeout_s':10,'write_timeout_s':1");
          for (String key : List.of(keyAged(0), "order-1")) {
            for (Answer failure : List.of(NO_PRIMARY, TURNED_AWAY)) {
              cluster.script = _ -> failure;
              assertThat(client.failure("write", under(key))).isEqualTo("unknown");
              assertThat(client.failure("settle", "'key':'" + key + "'")).isEqualTo("unknown");
            }
          }
          client.result("session", "'token':'t8'");
          assertThat(client.failure("write", under("order-2"))).isEqualTo("unknown");
          assertThat(client.failure("settle", "'key':'order-2'")).isEqualTo("unknown");
        });
  }

  @Test
  void norIsOneThatWaitsForAnotherDoubt() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, PUT);
          assertThat(client.failure("write", under(keyAged(0)))).isEqualTo("unknown");
          assertThat(client.failure("write", under("order-1"))).isEqualTo("unknown");
        });
  }

  @Test
  void aKeyThatTheClusterMayHaveForgottenIsNotSentAgain() {
    each(
        (cluster, client) -> {
          cluster.script = _ -> written(4);
          assertThat(client.failure("write", under(keyAged(KEY_LIFE_MILLIS)))).isEqualTo("unknown");
          assertThat(cluster.seen).isEmpty();
          client.result("write", under(keyAged(KEY_LIFE_MILLIS - 80_000)));
          assertThat(cluster.last().leftMillis()).isLessThan(80_000);
        });
  }

  @Test
  void aDoubtIsSettledOnceBeforeTheNextWriteOfAnySession() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, under("old"));
          cluster.script = settling(keysKeptFor(KEY_LIFE_MILLIS));
          client.result("session", "");
          client.result("write", under("new"));
          client.result("write", under("newer"));
          assertSent(cluster, SETTLE + " old", WRITES + " new", WRITES + " newer");
        });
  }

  @Test
  void noWriteIsSentWhileItCannotBeSettledAndItsSessionReadsItIfItWasApplied() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, PUT);
          assertThat(client.failure("write", PUT)).isEqualTo("unavailable");
          assertThat(cluster.seen).map(Seen::path).containsOnly(SETTLE);
          cluster.script = settling(_ -> written(7), _ -> problem(400, "invalid_request"));
          assertThat(client.failure("write", PUT)).isEqualTo("invalid_request");
          assertThat(client.result("token", "").asString()).isEqualTo("t7");
        });
  }

  @Test
  void aRepeatIsNotTheNextWriteAndASettleByTheCallerEndsTheDoubt() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, under("old"));
          cluster.script = settling(keysKeptFor(KEY_LIFE_MILLIS));
          client.result("write", under("old"));
          client.result("write", under("new"));
          assertSent(cluster, WRITES + " old", WRITES + " new");

          String key = doubt(cluster, client, PUT);
          cluster.script = settling(keysKeptFor(KEY_LIFE_MILLIS));
          assertThat(client.result("settle", "'key':'" + key + "'").isNull()).isTrue();
          client.result("write", under("newer"));
          assertSent(cluster, SETTLE + " " + key, WRITES + " newer");
        });
  }

  @Test
  void onlyAKeyThatIsKnownToBeKeptIsCalledUnused() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, under("mine"));
          cluster.script = keysKeptFor(300_000);
          long now = System.currentTimeMillis();
          for (String young :
              List.of("'key':'" + keyAged(0) + "'", "'key':'theirs','first_try_ms':" + now)) {
            assertThat(client.result("settle", young).isNull()).isTrue();
          }
          // Another process may have sent a caller's key long before this one did.
          for (String unsure :
              List.of(
                  "'key':'mine'",
                  "'key':'" + keyAged(300_001) + "'",
                  "'key':'theirs','first_try_ms':" + (now - 300_001))) {
            assertThat(client.failure("settle", unsure)).as(unsure).isEqualTo("unknown");
          }
          cluster.script = _ -> written(7);
          assertThat(client.result("settle", "'key':'theirs'").path("seq").asInt()).isEqualTo(7);
        });
  }

  @Test
  void aKeyPastItsLifeIsNotCalledUnusedEvenIfTheClusterNamesNoLimit() {
    each(
        (cluster, client) -> {
          cluster.script = request -> settled(request, KEY_LIFE_MILLIS, "");
          assertThat(client.result("settle", "'key':'" + keyAged(0) + "'").isNull()).isTrue();
          long tooLong = KEY_LIFE_MILLIS + 1;
          for (String old :
              List.of(
                  "'key':'" + keyAged(tooLong) + "'",
                  "'key':'theirs','first_try_ms':" + (System.currentTimeMillis() - tooLong))) {
            assertThat(client.failure("settle", old)).as(old).isEqualTo("unknown");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {0, KEY_LIFE_MILLIS})
  void aRepeatIsRefusedOnlyIfNoRecoveryHasGivenUpKeysSinceItsFirstTry(long keptMillis) {
    each(
        (cluster, client) -> {
          for (String write : List.of(PUT, under("order-1"))) {
            String key = doubt(cluster, client, write);
            cluster.script =
                settling(
                    keysKeptFor(keptMillis),
                    request -> request.key().equals(key) ? SETTLED : written(9));
            client.result("write", PUT);
            assertThat(client.failure("write", under(key)))
                .isEqualTo(keptMillis == 0 ? "unknown" : "settled");
          }
        });
  }

  @Test
  void aWriteThatARecoveryGaveUpHoldsNoLaterOneAndIsNotCalledUnapplied() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, under("old"));
          cluster.script =
              request -> request.key().equals("old") ? problem(410, "write_lost") : written(9);
          client.result("write", under("new"));
          assertSent(cluster, SETTLE + " old", WRITES + " new");
          assertThat(client.failure("settle", "'key':'old'")).isEqualTo("unknown");
          assertThat(client.failure("write", under("old"))).isEqualTo("unknown");
        });
  }

  @Test
  void aFullDiskHoldsWritesOnlyUntilNoTryCanStartAndTheDoubtStays() {
    Answer full =
        new Answer(504, "{\"code\":\"outcome_unknown\",\"detail\":\"the primary's disk is full\"}");
    each(
        (cluster, client) -> {
          client.connect(cluster.address(0), "'write_timeout_s':5");
          String key = doubt(cluster, client, PUT);
          cluster.script = settling(_ -> full);
          assertThat(client.failure("write", PUT)).isEqualTo("unavailable");
          Eventually.holds(() -> client.result("write", PUT));
          cluster.script = _ -> TURNED_AWAY;
          assertThat(client.failure("write", under(key))).isEqualTo("unknown");
        });
  }

  @Test
  void otherWritesLetAWriteByFilterBeRepeatedAndThenPassIt() {
    each(
        (cluster, client) -> {
          String key = doubt(cluster, client, BY_FILTER);
          var passed = new CountDownLatch(1);
          cluster.script =
              request -> {
                if (request.key().equals(key) && request.path().equals(WRITES)) {
                  passed.await();
                }
                passed.countDown();
                return written(9);
              };
          CompletableFuture<JsonNode> other = client.begin("write", PUT);
          client.result("write", BY_FILTER + ",'key':'" + key + "'");
          assertThat(other.join().has("result")).isTrue();
          assertThat(cluster.seen).map(Seen::path).containsOnly(WRITES);
        });
  }

  @Test
  void aWriteByFilterThatIsNotRepeatedIsSettled() {
    each(
        (cluster, client) -> {
          doubt(cluster, client, BY_FILTER + ",'key':'old'");
          cluster.script = settling(keysKeptFor(KEY_LIFE_MILLIS));
          client.result("write", under("new"));
          assertSent(cluster, SETTLE + " old", WRITES + " new");
        });
  }

  @Test
  void eachNodeBehindABalancerGetsADeadlineByItsOwnClock() {
    each(
        (cluster, client) -> {
          var turns = new AtomicInteger();
          cluster.clockAt = _ -> turns.getAndIncrement() % 5;
          cluster.script = _ -> written(1);
          for (int i = 0; i < 10; i++) {
            client.result("write", PUT);
          }
          assertThat(cluster.seen).allMatch(request -> request.leftMillis() <= 90_000);
        });
  }

  @Test
  void aSlowUploadIsSentOnceAndFinishes() {
    String batch = String.join(",", nCopies(24, large(500_000)));
    each(
        (cluster, client) -> {
          cluster.bytesPerTenth = 200_000;
          cluster.script = _ -> written(1);
          client.result("write", "'operations':[" + batch + "]");
          assertThat(cluster.overdue).hasValue(0);
          assertThat(cluster.seen).hasSize(1);
        });
  }

  @Test
  void aLargeBatchLeavesANodeThatHasFallenSilent() {
    String batch = String.join(",", nCopies(24, large(500_000)));
    each(
        (cluster, client) -> {
          cluster.script = _ -> written(1);
          client.result("write", PUT);
          cluster.intercept = request -> request.node() == 0 ? hang() : null;
          client.result("write", "'operations':[" + batch + "]");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.234567890123456789",
        "-90071992547409.93",
        "0.1",
        "9007199254740993",
        "123456789012345678901234567890",
        "9007199254740993.0",
        "1e400",
        "1.5E-400"
      })
  void aNumberThatIsReadAndWrittenBackKeepsItsValue(String number) {
    each(
        (cluster, client) ->
            assertThat(
                    new BigDecimal(
                        putBack(cluster, client, "[" + number + "]")
                            .replaceAll(".*\\[|].*", "")
                            .strip()))
                .isEqualByComparingTo(number));
  }

  @Test
  void soDoesOneWithAVastExponent() {
    each(
        (cluster, client) ->
            assertThat(putBack(cluster, client, "1.5e56789012345"))
                .containsPattern(":1.5[eE]\\+?56789012345}"));
  }

  @Test
  void textIsSentAsUtf8AndHalfAPairAsItsEscape() {
    each(
        (cluster, client) ->
            assertThat(putBack(cluster, client, "'привет 12345678901234567 \\ud83d'"))
                .containsIgnoringCase("\"привет 12345678901234567 \\ud83d\""));
  }

  @Test
  void whatJsonWouldDropIsRefusedInJavaScript() throws Exception {
    installed.run("values.mjs");
  }

  /** The Java client's clocks are set in its own tests. */
  @ParameterizedTest
  @ValueSource(strings = {"sleeps.py", "sleeps.mjs"})
  void aMachineThatSleptPastItsKeysLifeSendsNoFurtherTry(String program) throws Exception {
    try (var cluster = new FakeCluster()) {
      cluster.script = inTurn(problem(504, "outcome_unknown"), written(4));
      installed.run(program, cluster.address(0));
    }
  }

  /** Gives the line that was written. */
  private static String putBack(FakeCluster cluster, Puppet client, String value) {
    Answer found =
        answer(200, "{'snapshot':1,'token':'t1','listings':[{'id':'a','x':" + value + "}]}");
    cluster.script = request -> request.path().equals(WRITES) ? written(2) : found;
    client.result("put_back", "'id':'a'");
    return cluster.last().body();
  }

  /** Leaves a write in doubt, and gives its key. All requests are turned away afterwards. */
  private static String doubt(FakeCluster cluster, Puppet client, String write) {
    cluster.script = inTurn(problem(504, "outcome_unknown"), TURNED_AWAY);
    JsonNode answer = client.answer("write", write);
    assertThat(answer.path("failure").asString("")).isEqualTo("unknown");
    cluster.seen.clear();
    return answer.required("key").asString();
  }

  /** Settles as a primary does that has no write under the key. */
  private static Script keysKeptFor(long millis) {
    return request -> settled(request, millis, "'keys_kept_ms':" + millis + ",");
  }

  private static Answer settled(FakeCluster.Seen request, long keptMillis, String members) {
    String[] age = request.target().split("age_ms=", -1);
    boolean isKept = age.length > 1 && Long.parseLong(age[1]) <= keptMillis;
    return answer(
        409, "{'code':'settled','remembered':true," + members + "'never_applied':" + isKept + "}");
  }

  private static Script settling(Script settles) {
    return settling(settles, _ -> written(9));
  }

  private static Script settling(Script settles, Script writes) {
    return request -> (request.path().equals(SETTLE) ? settles : writes).answer(request);
  }

  private static String under(String key) {
    return PUT + ",'key':'" + key + "'";
  }

  private static String keyAged(long millis) {
    return "tessera-" + (System.currentTimeMillis() - millis) + "-" + UUID.randomUUID();
  }

  private static String large(int bytes) {
    return "{'put':{'id':'a','note':'" + "x".repeat(bytes) + "'}}";
  }

  private static int seqOf(Puppet client, String write) {
    return client.result("write", write).required("seq").asInt();
  }

  /** A try that was slow may have been sent twice. */
  private static void assertSent(FakeCluster cluster, String... pathsAndKeys) {
    assertThat(cluster.seen.stream().filter(seen -> !seen.isRetry()))
        .map(seen -> seen.path() + " " + seen.key())
        .containsExactly(pathsAndKeys);
  }
}
