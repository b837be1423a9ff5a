package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadsTest {
  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
    tessera = cluster.client().connect();
  }

  @Test
  void readsAreSpreadOverReplicasThatWereNotNamed() {
    search(300);
    assertThat(List.of(cluster.seenBy(1), cluster.seenBy(2))).allMatch(count -> count > 0);
    assertThat(tessera.replicas()).containsExactly(cluster.address(1), cluster.address(2));
  }

  @Test
  void aNodeWhoseNameCannotBeUsedFailsNoRead() {
    tessera.close();
    cluster.misnamed = 1;
    tessera = cluster.client().connect();

    search(100);

    assertThat(tessera.replicas()).containsExactly(cluster.address(2));
  }

  @Test
  void aLaggingReplicaIsLeftAloneUntilItIsReady() {
    cluster.unready = 1;
    cluster.script = request -> request.node() == 1 ? problem(503, "lagging") : page(1);
    searchUntilSeenBy(1, 1);
    search(100);
    assertThat(cluster.seenBy(1)).isEqualTo(1);

    cluster.unready = -1;
    searchUntilSeenBy(1, 2);
  }

  @Test
  void aReplicaThatNeverAnswersFailsNoRead() {
    cluster.unready = 1;
    cluster.script =
        request -> {
          new CountDownLatch(request.node() == 1 ? 1 : 0).await();
          return page(1);
        };
    searchUntilSeenBy(1, 1);
    search(100);
    assertThat(cluster.seenBy(1)).isLessThan(5);
  }

  @Test
  void aReadThatIsSlowOnANodeWhichAnswersOthersIsAnsweredByASecondNode() {
    tessera.close();
    tessera = cluster.client().hedgeAfter(Duration.ofDays(1)).connect();
    search(64);
    var first = new AtomicBoolean(true);
    cluster.script =
        request -> {
          new CountDownLatch(first.getAndSet(false) ? 1 : 0).await();
          return page(1);
        };
    search(1);
  }

  @Test
  void whenEveryNodeIsSlowFewReadsAreSentTwice() {
    tessera.close();
    tessera = cluster.client().hedgeAfter(Duration.ofDays(1)).connect();
    var reads = new AtomicInteger();
    cluster.script =
        request -> {
          Thread.sleep(reads.get() % 3 == 0 ? 60 : 0);
          return page(1);
        };
    while (reads.incrementAndGet() <= 200) {
      search(1);
    }
    assertThat(cluster.seen).hasSizeBetween(201, 210);
  }

  @Test
  void aNodeThatShedsAndSaysThatItIsNotReadyIsLeftAlone() {
    cluster.unready = 1;
    cluster.script = request -> request.node() == 1 ? problem(429, "overloaded") : page(1);
    Instant deadline = Instant.now().plusSeconds(20);
    while (tessera.replicas().contains(cluster.address(1))) {
      assertThat(Instant.now()).isBefore(deadline);
      search(1);
    }
  }

  @Test
  void aFinalRefusalIsThrownAndOthersAreRepeatedUntilTheTimeout() {
    cluster.script = request -> problem(400, "invalid_request");
    assertThatThrownBy(() -> search(1))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.code()).isEqualTo("invalid_request"));

    cluster.script = request -> problem(503, "too_stale");
    try (Tessera hasty = cluster.client().readTimeout(Duration.ofSeconds(2)).connect()) {
      assertThatThrownBy(() -> hasty.search(Query.all()))
          .isInstanceOf(UnavailableException.class)
          .cause()
          .hasMessageContaining("too_stale");
    }
    assertThat(cluster.seen).hasSizeBetween(3, 100);
  }

  @Test
  void theClientCarriesItsNewestWriteAndASessionItsNewestReadToo() {
    Session session = tessera.session();
    cluster.script = request -> written(7);
    tessera.delete("a");
    cluster.script = request -> written(5);
    tessera.write("an old key", List.of(Operation.delete("a")));
    cluster.script = request -> page(9);

    assertThat(List.of(tokenSentBy(tessera), tokenSentBy(tessera))).containsExactly("t7", "t7");
    assertThat(List.of(tokenSentBy(session), tokenSentBy(session))).containsExactly("", "t9");
    assertThat(tokenSentBy(tessera.session("t8"))).isEqualTo("t8");
    session.search(Query.all().at(3));
    assertThat(cluster.last().json().has("token")).isFalse();
  }

  @Test
  void aSessionFollowsAReadThatChoseItsSnapshotButNeverBackwards() {
    cluster.script = request -> page(request.json().path("at").asLong(6));
    Session session = tessera.session();
    session.search(Query.all().at(9));
    session.search(Query.all().at(3));
    assertThat(tokenSentBy(session)).isEqualTo("t9");

    Session later = tessera.session("t5");
    later.search(Query.all().at(9));
    assertThat(later.token()).contains("t9");
    Session earlier = tessera.session("t5");
    earlier.search(Query.all().at(3));
    assertThat(earlier.token()).contains("t6");
  }

  @Test
  void aReadWithATokenOfItsOwnKeepsTheSessionsToo() {
    cluster.script =
        request -> page(Long.parseLong(request.json().path("token").asString("t6").substring(1)));
    Session session = tessera.session();
    session.search(Query.all());
    assertThat(session.search(Query.all().with("token", "t2")).snapshot()).isEqualTo(6);
    assertThat(session.search(Query.all().with("token", "t8")).snapshot()).isEqualTo(8);
  }

  @Test
  void aRepeatedOldWriteDoesNotTakeASessionBack() {
    cluster.script = request -> request.key() == null ? page(9) : written(5);
    Session session = tessera.session("t8");
    session.write("an old key", List.of(Operation.delete("a")));
    assertThat(session.token()).contains("t9");
  }

  @Test
  void aLostWriteIsReportedOnce() {
    cluster.script = request -> request.json().has("token") ? problem(410, "write_lost") : page(1);
    Session session = tessera.session("t8");
    assertThatThrownBy(() -> session.search(Query.all())).hasMessageContaining("write_lost");
    assertThat(session.search(Query.all()).snapshot()).isEqualTo(1);
  }

  @Test
  void aRefusedCursorCostsTheTokenOnlyIfThatIsRefusedToo() {
    Query paged = Query.all().after("old").newest();
    var foreign =
        new FakeCluster.Answer(
            400, "{\"code\":\"invalid_request\",\"detail\":\"token: another cluster's\"}");
    for (FakeCluster.Answer refusal : List.of(problem(410, "write_lost"), foreign)) {
      Session session = tessera.session("t8");
      cluster.script = request -> request.body().contains("old") ? refusal : page(8);
      assertThatThrownBy(() -> session.search(paged)).isInstanceOf(RefusedException.class);
      assertThat(session.token()).contains("t8");
      assertThatThrownBy(() -> session.search(List.of(Query.all(), paged)))
          .isInstanceOf(RefusedException.class);
      assertThat(session.token()).contains("t8");

      cluster.script = request -> refusal;
      assertThatThrownBy(() -> session.search(paged)).isInstanceOf(RefusedException.class);
      assertThat(session.token()).isEmpty();
    }
  }

  @Test
  void aReadThatChoosesItsSnapshotDoesNotHideALostWrite() {
    for (Query query : List.of(Query.all().at(9), Query.all().with("token", "t9"))) {
      Session session = tessera.session();
      cluster.script = request -> written(5);
      session.delete("a");
      cluster.script =
          request -> request.body().contains("t5") ? problem(410, "write_lost") : page(9);
      assertThatThrownBy(() -> session.search(query)).hasMessageContaining("write_lost");
    }
  }

  @Test
  void aQueryIsTheApisJson() {
    Query query =
        Query.of("red kettle")
            .where("price", Range.atLeast(new BigDecimal("9.50")).andBelow(19.99f))
            .where("created", Range.above(Instant.EPOCH))
            .exclude("condition", List.of("used", "broken"))
            .descending("stock")
            .fields("title")
            .after(null);
    assertThat(query.toString().replace('"', '\''))
        .isEqualTo(
            "{'q':'red kettle','filter':{'price':[{'gte':9.50,'lt':19.99}],"
                + "'created':[{'gt':'1970-01-01T00:00:00Z'}]},"
                + "'exclude':{'condition':['used','broken']},'sort':'stock:desc','fields':['title']}");
    assertThatThrownBy(() -> query.where("price", 3)).hasMessageContaining("already names price");
  }

  @Test
  void connectingFailsAtOnceWhenNoNodeListens() {
    cluster.close();
    assertThatThrownBy(() -> cluster.client().readTimeout(Duration.ofDays(1)).connect())
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> Tessera.builder("http://127.0.0.1:1"))
        .hasMessageContaining("HOST:PORT");
  }

  private String tokenSentBy(Session session) {
    session.search(Query.all());
    return cluster.last().json().path("token").asString("");
  }

  private void search(int times) {
    for (int i = 0; i < times; i++) {
      assertThat(tessera.search(Query.all()).snapshot()).isEqualTo(1);
    }
  }

  private void searchUntilSeenBy(int node, int times) {
    Instant deadline = Instant.now().plusSeconds(60);
    while (cluster.seenBy(node) < times) {
      assertThat(Instant.now()).isBefore(deadline);
      search(1);
    }
  }
}
