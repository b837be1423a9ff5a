package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Seen;

/** Links that are slow, that deliver late, or that lead only to a balancer. */
class LinksTest {
  @AutoClose FakeCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
  }

  @Test
  void aChangeSaysByItsNodesClockWhenItsClientGivesUp() throws IOException {
    cluster.script = request -> written(1);
    long startNanos = System.nanoTime();
    try (Tessera tessera = cluster.client().connect();
        var node = new NodeClient(cluster.address(1), Duration.ofSeconds(60))) {
      tessera.delete("a");
      node.cancelFields();
    }
    long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    assertThat(cluster.seen)
        .hasSizeGreaterThanOrEqualTo(2)
        .map(Seen::leftMillis)
        .allSatisfy(left -> assertThat(left).isBetween(59_990 - 2 * tookMillis, 60_000L));
    assertThat(cluster.overdue).hasValue(0);
  }

  @Test
  void behindABalancerEachNodeGetsADeadlineByItsOwnClock() throws IOException {
    var turns = new AtomicInteger();
    cluster.clockAt = node -> turns.getAndIncrement() % 5;
    cluster.script = request -> written(1);
    try (var balancer = new NodeClient(cluster.address(0), Duration.ofSeconds(60))) {
      for (int i = 0; i < 10; i++) {
        assertThat(balancer.cancelFields().isOk()).isTrue();
      }
    }
    assertThat(cluster.seen).hasSize(10).allMatch(request -> request.leftMillis() <= 60_000);
    assertThat(cluster.overdue).hasValue(4);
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
}
