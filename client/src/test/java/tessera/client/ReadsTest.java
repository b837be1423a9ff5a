package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;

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
