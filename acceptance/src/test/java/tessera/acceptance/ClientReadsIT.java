package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.FakeCluster;
import tessera.client.FakeCluster.Answer;

/** Every client's sessions and exports. */
class ClientReadsIT extends WithEachClient {
  private static final String EXPORT = "/v1/export";
  private static final int PER_CURSOR = 3;
  private static final List<String> IDS = IntStream.range(0, 8).mapToObj(n -> "a" + n).toList();
  private static final String OPENING = page(5).body() + "\n";
  private static final String DONE = "{\"done\":true}\n";
  private static final Answer LOST = problem(410, "write_lost");

  @Test
  void theClientCarriesItsNewestWriteAndASessionItsNewestReadToo() {
    each(
        (cluster, client) -> {
          cluster.script = _ -> written(7);
          client.result("write", PUT);
          cluster.script = _ -> written(5);
          client.result("write", PUT + ",'key':'an old key'");
          cluster.script = _ -> page(9);
          assertThat(List.of(sent(cluster, client), sent(cluster, client))).containsOnly("t7");

          client.result("session", "");
          assertThat(List.of(sent(cluster, client), sent(cluster, client)))
              .containsExactly("", "t9");
          search(client, "'at':3");
          assertThat(cluster.seen).anyMatch(request -> request.body().equals("{\"at\":3}"));
          client.result("session", "'token':'t8'");
          assertThat(sent(cluster, client)).isEqualTo("t8");
        });
  }

  @Test
  void aSessionFollowsAReadThatChoseItsSnapshotButNeverBackwards() {
    each(
        (cluster, client) -> {
          cluster.script = request -> page(request.json().path("at").asLong(6));
          client.result("session", "");
          search(client, "'at':9");
          search(client, "'at':3");
          assertThat(token(client)).isEqualTo("t9");

          client.result("session", "'token':'t5'");
          search(client, "'at':9");
          assertThat(token(client)).isEqualTo("t9");
          client.result("session", "'token':'t5'");
          search(client, "'at':3");
          assertThat(token(client)).isEqualTo("t6");
        });
  }

  @Test
  void aReadWithATokenOfItsOwnKeepsTheSessionsToo() {
    each(
        (cluster, client) -> {
          cluster.script =
              request ->
                  page(Long.parseLong(request.json().path("token").asString("t6").substring(1)));
          client.result("session", "");
          search(client, "");
          assertThat(search(client, "'token':'t2'")).isEqualTo(6);
          assertThat(search(client, "'token':'t8'")).isEqualTo(8);
        });
  }

  @Test
  void aRepeatedOldWriteDoesNotTakeASessionBack() {
    each(
        (cluster, client) -> {
          cluster.script = request -> request.key() == null ? page(9) : written(5);
          client.result("session", "'token':'t8'");
          client.result("write", PUT + ",'key':'an old key'");
          assertThat(token(client)).isEqualTo("t9");
        });
  }

  @Test
  void aLostWriteIsReportedOnce() {
    each(
        (cluster, client) -> {
          cluster.script = request -> request.json().has("token") ? LOST : page(1);
          client.result("session", "'token':'t8'");
          assertThat(client.failure("search", "")).isEqualTo("write_lost");
          assertThat(search(client, "")).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"search", "changes"})
  void aRefusedCursorOrSinceCostsTheTokenOnlyIfThatIsRefusedToo(String action) {
    String old = "'since':'old','request':{'after':'old','newest':true}";
    Answer foreign = answer(400, "{'code':'invalid_request','detail':'token: of another cluster'}");
    each(
        (cluster, client) -> {
          for (Answer refusal : List.of(LOST, foreign)) {
            client.result("session", "'token':'t8'");
            cluster.script = request -> request.body().contains("old") ? refusal : page(8);
            assertThat(refusal.body()).contains(client.failure(action, old));
            assertThat(token(client)).isEqualTo("t8");

            cluster.script = _ -> refusal;
            assertThat(refusal.body()).contains(client.failure(action, old));
            assertThat(client.result("token", "").isNull()).isTrue();
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"'at':9", "'token':'t9'"})
  void aReadThatChoosesItsSnapshotDoesNotHideALostWrite(String terms) {
    each(
        (cluster, client) -> {
          client.result("session", "");
          cluster.script = _ -> written(5);
          client.result("write", PUT);
          cluster.script = request -> request.body().contains("t5") ? LOST : page(9);
          assertThat(client.failure("search", "'request':{" + terms + "}")).isEqualTo("write_lost");
        });
  }

  @Test
  void changesNeedAToken() {
    each(
        (cluster, client) -> {
          serve(cluster, whole -> whole);
          assertThat(client.failure("changes", "'since':null")).isEqualTo("misuse");
          assertThat(client.failure("changes", "'since':''")).isEqualTo("misuse");
        });
  }

  @Test
  void anExportIsExactWhereverTwoResponsesAreCut() {
    each(
        (cluster, client) -> {
          int length = lines(0).length();
          for (int cut = 0; cut < length; cut += 3) {
            int first = cut;
            int second = cut * 7 % length;
            var legs = new AtomicInteger();
            serve(
                cluster,
                whole ->
                    switch (legs.getAndIncrement()) {
                      case 0 -> whole.substring(0, Math.min(first, whole.length()));
                      case 1 -> whole.substring(0, Math.min(second, whole.length()));
                      default -> whole;
                    });
            assertThat(export(client)).as("cut at %d and %d", first, second).isEqualTo(IDS);
          }
        });
  }

  @Test
  void itGoesOnAfterARetryableErrorAndFailsWithAFinalOne() {
    each(
        (cluster, client) -> {
          var legs = new AtomicInteger();
          serve(cluster, all -> legs.getAndIncrement() == 0 ? endWith(all, 503, "lagging") : all);
          assertThat(export(client)).isEqualTo(IDS);
          assertThat(cluster.seen)
              .filteredOn(request -> request.json().has("after"))
              .isNotEmpty()
              .allMatch(
                  resumed ->
                      resumed.json().path("at").asString().matches("t?5")
                          && !resumed.json().has("fresh"));

          serve(cluster, whole -> endWith(whole, 410, "snapshot_expired"));
          client.result("export", "");
          assertThat(client.failure("take", "'count':100")).isEqualTo("snapshot_expired");
        });
  }

  @Test
  void aDeleteAmongChangesComesOnce() {
    String deletes = "{\"deleted\":\"x\"}\n{\"deleted\":\"y\"}\n";
    each(
        (cluster, client) -> {
          var legs = new AtomicInteger();
          serve(
              cluster,
              all -> all.replace(DONE, deletes + (legs.getAndIncrement() == 0 ? "" : DONE)));
          client.result("changes", "'since':'t1'");
          assertThat(client.take(100)).hasSize(IDS.size() + 2).endsWith("x", "y");
        });
  }

  @Test
  void aStartThatIsSlowOnEveryNodeIsGivenLonger() {
    each(
        (cluster, client) -> {
          cluster.script =
              _ -> {
                Thread.sleep(2200);
                return new Answer(200, lines(0));
              };
          assertThat(export(client)).isEqualTo(IDS);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"cursor\":\"0\"}\n"})
  void itGoesOnIfItsNodeDiesAfterTheTimeoutAndBeforeAnyListing(String lines) {
    each(
        (cluster, client) -> {
          var legs = new AtomicInteger();
          serve(cluster, whole -> legs.getAndIncrement() == 0 ? OPENING + lines : whole);
          client.connect(cluster.address(0), "'read_timeout_s':3");
          client.result("export", "");
          Thread.sleep(3000);
          assertThat(client.take(100)).isEqualTo(IDS);
        });
  }

  @Test
  void noListingIsHeldBackAndTheSnapshotIsKeptWhileTheReaderIsBusy() {
    each(
        (cluster, client) -> {
          var unended = new Answer(200, OPENING + listing(0) + listing(1), true);
          var legs = new AtomicInteger();
          cluster.script =
              request ->
                  request.path().equals(EXPORT)
                      ? legs.getAndIncrement() < 3 ? unended : problem(410, "snapshot_expired")
                      : page(5);
          client.result("export", "");
          assertThat(client.take(1)).containsExactly("a0");
          Eventually.holds(
              () ->
                  assertThat(cluster.seen)
                      .filteredOn(request -> request.path().equals("/v1/search"))
                      .hasSizeGreaterThan(1)
                      .allMatch(renewal -> renewal.json().has("at")));
        });
  }

  private static long search(Puppet client, String members) {
    return client.result("search", "'request':{" + members + "}").asLong();
  }

  private static String token(Puppet client) {
    return client.result("token", "").asString();
  }

  /** The token that a search carries. It has a text of its own, since a hedge may arrive late. */
  private static String sent(FakeCluster cluster, Puppet client) {
    String text = "word" + cluster.seen.size();
    search(client, "'q':'" + text + "'");
    return cluster.seen.stream()
        .filter(request -> request.body().contains(text))
        .map(request -> request.json().path("token").asString(""))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> export(Puppet client) {
    client.result("export", "'request':{'fresh':true}");
    return client.take(100);
  }

  private static void serve(FakeCluster cluster, UnaryOperator<String> damage) {
    cluster.script =
        request ->
            request.path().equals(EXPORT)
                ? new Answer(200, damage.apply(lines(request.json().path("after").asInt(0))))
                : page(5);
  }

  private static String endWith(String whole, int status, String code) {
    return whole.replace(DONE, "{\"error\":%s}\n".formatted(problem(status, code).body()));
  }

  private static String lines(int from) {
    var lines = new StringBuilder(OPENING);
    for (int n = from; n < IDS.size(); n++) {
      lines.append(listing(n));
      if ((n + 1) % PER_CURSOR == 0) {
        lines.append("{\"cursor\":\"%d\"}\n".formatted(n + 1));
      }
    }
    return lines.append(DONE).toString();
  }

  private static String listing(int n) {
    return "{\"listing\":{\"id\":\"a%d\"}}\n".formatted(n);
  }
}
