package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.hang;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.FakeCluster.Answer;
import tools.jackson.databind.node.ObjectNode;

/** Only a balancer can be reached, and one node behind it fails. */
class BalancerTest {
  private static final String OPENING = page(5).body() + "\n";
  private static final String WHOLE = OPENING + "{\"listing\":{\"id\":\"a\"}}\n{\"done\":true}\n";

  @AutoClose FakeCluster balancer;

  /** The listed addresses. It takes requests, and answers not even a health check. */
  @AutoClose FakeCluster firewall;

  @BeforeEach
  void start() throws IOException {
    firewall = new FakeCluster();
    firewall.silent = true;
    firewall.script = request -> hang();
    balancer = new FakeCluster();
    balancer.listedAt = firewall::address;
  }

  @Test
  void anExportGoesOnThroughIt() {
    var legs = new AtomicInteger();
    balancer.script =
        request ->
            request.target().equals("/v1/export")
                ? switch (legs.getAndIncrement()) {
                  case 0 -> problem(429, "overloaded");
                  case 1 -> new Answer(200, OPENING);
                  default -> new Answer(200, WHOLE);
                }
                : page(5);
    try (Tessera tessera = connect();
        ExportStream export = tessera.export(Query.all())) {
      assertThat(export.stream().map(Listing::id)).containsExactly("a");
    }
    assertThat(firewall.seen).noneMatch(request -> request.target().equals("/v1/export"));
  }

  @Test
  void aNewClientsFirstExportDoesNotWaitForEveryListedAddress() {
    balancer.script =
        request -> request.target().equals("/v1/export") ? new Answer(200, WHOLE) : page(5);
    try (Tessera tessera = balancer.client().connect();
        ExportStream export = tessera.export(Query.all())) {
      assertThat(export.stream().map(Listing::id)).containsExactly("a");
    }
    assertThat(firewall.seen.stream().filter(request -> request.target().equals("/v1/export")))
        .hasSize(1);
  }

  @Test
  void oneListedAddressThatNeverAnswersHasTheOthersChecked() throws InterruptedException {
    try (Tessera tessera = balancer.client().connect()) {
      ObjectNode many = Reply.JSON.createObjectNode();
      for (int i = 2; i < 202; i++) {
        String unbound = firewall.address(0).replace("127.0.0.1", "127.0.0." + i);
        many.withArrayProperty("nodes").addObject().put("http", unbound).put("serving", true);
      }
      tessera.cluster.nodes.update(many);
      List<NodeState> listed =
          tessera.cluster.nodes.all().stream().filter(node -> node.listed).toList();
      tessera.cluster.suspect(listed.get(0));
      for (int i = 0; i < 300 && !listed.stream().allMatch(node -> node.suspect); i++) {
        Thread.sleep(100);
      }
      assertThat(listed).hasSize(200).allMatch(node -> node.suspect);
    }
  }

  @Test
  void oneLaggingNodeSendsNothingToTheListedAddresses() {
    var first = new AtomicBoolean(true);
    balancer.script = request -> first.getAndSet(false) ? problem(503, "lagging") : written(1);
    try (Tessera tessera = connect()) {
      tessera.delete("a");
      tessera.delete("b");
    }
    assertThat(firewall.asked).doesNotContain("/health/live", "/v1/writes");
  }

  @Test
  void aSmallWriteIsSentAgainThoughOtherRequestsAreAnswered() {
    var first = new AtomicBoolean(true);
    try (Tessera tessera = connect()) {
      balancer.script =
          request -> {
            if (!request.target().equals("/v1/writes")) {
              return page(1);
            }
            if (first.getAndSet(false)) {
              tessera.snapshot();
              return hang();
            }
            return written(1);
          };
      assertThat(tessera.delete("a").seq()).isEqualTo(1);
    }
  }

  @Test
  void aSlowReadIsHedgedThroughIt() {
    var first = new AtomicBoolean(true);
    balancer.script = request -> first.getAndSet(false) ? hang() : page(1);
    try (Tessera tessera = connect(balancer.client().hedgeAfter(Duration.ofMinutes(1)))) {
      for (int i = 0; i < 100; i++) {
        tessera.cluster.hedges.readTook(0);
      }
      assertThat(tessera.snapshot()).isEqualTo(1);
    }
  }

  @Test
  void aSuspectThatHasAnsweredIsRepeatedOnlyAheadOfOneThatNeverHas() {
    var nodes = new NodeSelector(List.of("a:1", "b:1"));
    nodes.all().forEach(node -> node.suspect = true);
    Set<NodeState> tried = Set.of(nodes.all().get(0));
    nodes.all().get(0).reached = true;
    assertThat(nodes.isRoundOver(tried, Set.of())).isTrue();
    nodes.all().get(1).reached = true;
    assertThat(nodes.isRoundOver(tried, Set.of())).isFalse();
  }

  private Tessera connect() {
    return connect(balancer.client().writeTimeout(Duration.ofSeconds(19)));
  }

  /** A client that has found out that no listed address answers. */
  private static Tessera connect(Tessera.Builder builder) {
    Tessera tessera = builder.connect();
    tessera.cluster.nodes.all().stream()
        .filter(node -> node.listed)
        .forEach(tessera.cluster::suspect);
    return tessera;
  }
}
