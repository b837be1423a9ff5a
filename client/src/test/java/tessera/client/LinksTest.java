package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Answer;

/** Links that are slow, that deliver late, or that lead only to a balancer. */
class LinksTest {
  @AutoClose FakeCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
  }

  @Test
  void aChangeSaysWhenItsClientGivesUp() throws IOException {
    cluster.script = request -> written(1);
    long before = System.currentTimeMillis();
    try (Tessera tessera = cluster.client().connect();
        var node = new NodeClient(cluster.address(0), Duration.ofSeconds(60))) {
      tessera.delete("a");
      node.cancelFields();
    }
    assertThat(cluster.seen)
        .map(request -> Long.parseLong(request.deadline()))
        .allSatisfy(at -> assertThat(at).isBetween(before + 59_000, nowPlus(60_000)));
  }

  @Test
  void aClockThatIsBehindHasNothingRefused() throws IOException {
    cluster.script =
        request -> {
          long now = nowPlus(Duration.ofHours(3L + request.node()).toMillis());
          return Long.parseLong(request.deadline()) >= now
              ? written(1)
              : new Answer(503, "{\"code\":\"unavailable\",\"now_ms\":%d}".formatted(now));
        };
    try (Tessera tessera = cluster.client().connect();
        var node = new NodeClient(cluster.address(1))) {
      assertThat(tessera.delete("a").seq()).isEqualTo(1);
      assertThat(node.cancelFields().isOk()).isTrue();
    }
  }

  @Test
  void anAnswerThatIsArrivingIsNotAskedOfEveryNode() {
    cluster.dripTenths = 40;
    try (Tessera tessera = cluster.client().hedgeAfter(Duration.ofMillis(1500)).connect()) {
      tessera.search(Query.all());
    }
    assertThat(cluster.seen).hasSizeLessThan(FakeCluster.NODES);
  }

  @Test
  void aLargeBatchIsNotSentToEveryNodeWhileItsNodeIsAlive() {
    cluster.script =
        request -> {
          Thread.sleep(5000);
          return written(1);
        };
    try (Tessera tessera = cluster.client().connect()) {
      tessera.put(Map.of("id", "a", "note", "x".repeat(200_000)));
    }
    assertThat(cluster.seen.size()).isLessThan(FakeCluster.NODES);
  }

  @Test
  void aBalancerIsAskedAgainWhileATryHangsBehindIt() {
    cluster.listedAt = node -> "pod_" + node + ":7400";
    var first = new AtomicBoolean(true);
    cluster.script =
        request -> {
          new CountDownLatch(first.getAndSet(false) ? 1 : 0).await();
          return page(1);
        };
    try (Tessera tessera = cluster.client().connect()) {
      assertThat(tessera.search(Query.all()).snapshot()).isEqualTo(1);
    }
  }

  private static long nowPlus(long millis) {
    return System.currentTimeMillis() + millis;
  }
}
