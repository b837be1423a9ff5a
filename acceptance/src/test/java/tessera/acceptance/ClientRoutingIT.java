package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.client.FakeCluster.HANG_UP;
import static tessera.client.FakeCluster.hang;
import static tessera.client.FakeCluster.page;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.util.List;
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
import tessera.store.id.Epoch;
import tessera.store.id.Token;

/** Where every client sends its requests, while nodes, balancers and links fail. */
class ClientRoutingIT extends WithEachClient {
  private static final String SEARCH = "/v1/search";
  private static final String DEFAULT_TIMEOUTS = "'read_timeout_s':15,'write_timeout_s':60";

  @Test
  void aLaggingReplicaIsLeftAloneUntilItIsReady() {
    each(
        (cluster, client) -> {
          cluster.script = _ -> page(1);
          searchUntilSeenBy(cluster, client, 1);
          searchUntilSeenBy(cluster, client, 2);
          cluster.unready = 1;
          cluster.script = request -> request.node() == 1 ? problem(503, "lagging") : page(1);
          long before = cluster.seenBy(1);
          search(client, 200);
          assertThat(cluster.seenBy(1) - before).isLessThan(5);
          cluster.unready = -1;
          searchUntilSeenBy(cluster, client, 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSeedThatNeverAnswersIsLeftAlone(boolean discover) {
    eachUnconnected(
        (cluster, client) -> {
          String seeds =
              "'addresses':['%s','%s']".formatted(cluster.address(1), cluster.address(2));
          client.result("connect", seeds + ",'discover':" + discover);
          var tries = new AtomicInteger();
          cluster.intercept = request -> request.node() == 1 ? silence(request, tries) : null;
          search(client, 100);
          assertThat(tries).hasValueLessThan(5);
        });
  }

  @Test
  void soItIsAfterTheClientsOwnLinkWasDown() {
    eachUnconnected(
        (cluster, client) -> {
          client.connect(cluster.address(2), DEFAULT_TIMEOUTS);
          searchUntilSeenBy(cluster, client, 1);
          var failures = new AtomicInteger();
          var tries = new AtomicInteger();
          Script blip = _ -> failures.incrementAndGet() < 12 ? HANG_UP : null;
          cluster.intercept =
              request -> request.node() == 2 ? silence(request, tries) : blip.answer(request);
          while (failures.get() < 12) {
            client.answer("search", "");
          }
          search(client, 1);
          tries.set(0);
          search(client, 10);
          cluster.script = _ -> written(1);
          client.result("write", PUT);
          assertThat(tries).hasValueLessThan(3);
        });
  }

  @Test
  void theLossOfMostNodesAtOnceFailsNoRead() {
    eachUnconnected(
        (_, client) -> {
          try (var cluster = new FakeCluster(12)) {
            client.connect(cluster.address(1), DEFAULT_TIMEOUTS);
            cluster.intercept = request -> request.node() > 1 ? hang() : null;
            search(client, 20);
          }
        });
  }

  @Test
  void aSearchMayTakeOverHalfOfTheTimeout() {
    each(
        (cluster, client) -> {
          client.connect(cluster.address(0), "'read_timeout_s':15");
          cluster.script =
              _ -> {
                Thread.sleep(8100);
                return page(1);
              };
          search(client, 1);
        });
  }

  @Test
  void anAnswerThatIsArrivingIsNotGivenUp() {
    each(
        (cluster, client) -> {
          cluster.dripTenths = 40;
          search(client, 1);
          assertThat(cluster.seen).hasSizeLessThanOrEqualTo(FakeCluster.NODES);
        });
  }

  @Test
  void aFinalRefusalIsThrownAndOthersAreRepeatedUntilTheTimeout() {
    each(
        (cluster, client) -> {
          cluster.script = _ -> problem(400, "invalid_request");
          assertThat(client.failure("search", "")).isEqualTo("invalid_request");
          client.connect(cluster.address(0), "'read_timeout_s':3");
          cluster.script = _ -> problem(503, "too_stale");
          assertThat(client.failure("search", "")).isEqualTo("unavailable");
          assertThat(cluster.seen).hasSizeBetween(3, 100);
        });
  }

  @Test
  void connectingFailsAtOnceWhenNoNodeListens() {
    eachUnconnected(
        (cluster, client) -> {
          String seeds = "'read_timeout_s':86400,'addresses':['%s']";
          assertThat(
                  client.failure(
                      "connect", seeds.formatted("127.0.0.1:" + FreePorts.inARow(1).getFirst())))
              .isEqualTo("unavailable");
          assertThat(client.failure("connect", seeds.formatted("http://" + cluster.address(0))))
              .isEqualTo("misuse");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void connectingOutlastsTwoNodesThatFailBehindABalancer(boolean hangs) {
    eachUnconnected(
        (cluster, client) -> {
          var tries = new AtomicInteger();
          cluster.intercept =
              request ->
                  request.path().equals("/v1/cluster") && tries.getAndIncrement() < 2
                      ? hangs ? hang() : problem(503, "unavailable")
                      : null;
          client.connect(cluster.address(0));
        });
  }

  @Test
  void aBalancersBlipIsNotSpentOnTheNodesThatAFirewallHides() {
    eachUnconnected(
        (balancer, client) -> {
          try (FakeCluster firewall = behind(balancer)) {
            client.connect(balancer.address(0), DEFAULT_TIMEOUTS + ",'hedge_after_s':1");
            // The Java client learns only from its first requests that they are hidden.
            Eventually.holds(
                () -> {
                  firewall.seen.clear();
                  search(client, 5);
                  assertThat(firewall.seen).isEmpty();
                });
            for (Answer failure : List.of(HANG_UP, problem(503, "lagging"))) {
              balancer.script = inTurn(failure, failure, failure, failure, page(1));
              search(client, 1);
              balancer.script = inTurn(failure, failure, failure, failure, written(1));
              client.result("write", PUT);
            }
            assertThat(firewall.seen).isEmpty();
          }
        });
  }

  @Test
  void aBalancerIsAskedAgainWhileATryHangsBehindItAndIsToldSo() {
    eachUnconnected(
        (balancer, client) -> {
          try (FakeCluster _ = behind(balancer)) {
            client.connect(balancer.address(0), DEFAULT_TIMEOUTS);
            search(client, 1);
            // It sends each first try of a text to the same node, as deploy/haproxy.cfg does.
            balancer.script = request -> request.isRetry() ? page(1) : hang();
            search(client, 2);
          }
        });
  }

  @Test
  void anExportGoesOnThroughABalancer() {
    String opening = page(5).body() + "\n";
    eachUnconnected(
        (balancer, client) -> {
          try (FakeCluster _ = behind(balancer)) {
            Script legs =
                inTurn(
                    problem(429, "overloaded"),
                    new Answer(200, opening),
                    answer(200, opening + "{'listing':{'id':'a'}}\n{'done':true}\n"));
            balancer.script = each -> each.path().equals(SEARCH) ? page(5) : legs.answer(each);
            client.connect(balancer.address(0), DEFAULT_TIMEOUTS);
            client.result("export", "");
            assertThat(client.take(9)).containsExactly("a");
          }
        });
  }

  /** As through a tunnel. */
  @Test
  void listedAddressesThatLeadToAnotherClusterGetNoWriteAndGiveNoAnswer() {
    eachUnconnected(
        (own, client) -> {
          try (var other = new FakeCluster()) {
            other.id = "2";
            other.script = answersOf(2);
            assertKeepsToItsOwn(own, other, client);
            assertThat(other.seen).isEmpty();
          }
        });
  }

  static Stream<Answer> strangers() {
    return Stream.of(
        new Answer(200, "<html>"),
        new Answer(404, "<html>"),
        problem(404, "not_found"),
        problem(400, "invalid_request"),
        problem(401, "unauthenticated"));
  }

  /** As a web server does, or a node that wants TLS. */
  @ParameterizedTest
  @MethodSource("strangers")
  void aStrangersAnswerAtAListedAddressSettlesNothing(Answer stranger) {
    eachUnconnected(
        (own, client) -> {
          try (var other = new FakeCluster()) {
            other.intercept = _ -> stranger;
            assertKeepsToItsOwn(own, other, client);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"<html>", "{'code':'invalid_request','detail':'this node speaks only https://'}"})
  void norDoesItWhereTheStrangerHasTakenThePrimarysAddressUnnoticed(String body) {
    eachUnconnected(
        (cluster, client) -> {
          cluster.script = answersOf(1);
          client.connect(cluster.address(1));
          do {
            client.result("write", PUT);
          } while (cluster.last().node() != 0);
          cluster.intercept = request -> request.node() == 0 ? answer(400, body) : null;
          client.result("write", PUT);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whenItsAddressesHavePassedToAnotherClusterNoWriteGoesThere(boolean discover) {
    eachUnconnected(
        (cluster, client) -> {
          cluster.id = "-77";
          cluster.script = answersOf(-77);
          client.connect(cluster.address(0), "'write_timeout_s':1,'discover':" + discover);
          client.result("search", "");
          client.result("search", "");
          cluster.id = "2";
          cluster.script = answersOf(2);
          assertThat(client.failure("write", PUT)).isIn("unavailable", "unknown");
          assertThat(cluster.seen).map(Seen::path).doesNotContain(WRITES);
        });
  }

  @Test
  void anotherClustersAnswerIsNotBelievedIfAProxyDropsTheHeader() {
    each(
        (cluster, client) -> {
          client.connect(cluster.address(0), "'read_timeout_s':3");
          cluster.script = answersOf(2);
          assertThat(client.failure("search", "")).isEqualTo("unavailable");
        });
  }

  @Test
  void addressesOfTwoClustersAreRefused() {
    eachUnconnected(
        (own, client) -> {
          try (var other = new FakeCluster()) {
            other.id = "2";
            String seeds = "'addresses':['%s','%s']".formatted(own.address(0), other.address(0));
            assertThat(client.failure("connect", seeds)).isEqualTo("unavailable");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butADeposedRegionAmongThemIsPassedOver(boolean discover) {
    Answer deposed =
        answer(200, "{'cluster_id':'2','following':{'deposed_after_seq':0},'nodes':[]}");
    eachUnconnected(
        (own, client) -> {
          try (var old = new FakeCluster()) {
            old.id = "2";
            old.script = _ -> problem(503, "lagging");
            List<String> describing = List.of("/v1/status", "/v1/cluster");
            old.intercept =
                request ->
                    request.cluster() == null && describing.contains(request.path())
                        ? deposed
                        : null;
            own.script = answersOf(1);
            String seeds = "'addresses':['%s','%s']".formatted(old.address(0), own.address(0));
            for (int i = 0; i < 10; i++) {
              client.result("connect", seeds + ",'discover':" + discover);
              client.result("write", PUT);
            }
            assertThat(client.failure("connect", "'addresses':['" + old.address(0) + "']"))
                .isEqualTo("unavailable");
          }
        });
  }

  private static void assertKeepsToItsOwn(FakeCluster own, FakeCluster other, Puppet client) {
    own.listedAt = other::address;
    own.script = answersOf(1);
    client.connect(own.address(0));
    search(client, 5);
    client.connect(own.address(0));
    assertThat(client.result("export", "").asString()).isEqualTo(tokenOf(1));
    client.connect(own.address(0));
    Script refusesOnce = inTurn(problem(503, "unavailable"), null);
    own.intercept = request -> request.path().equals(WRITES) ? refusesOnce.answer(request) : null;
    for (int i = 0; i < 5; i++) {
      assertThat(client.result("write", PUT).path("seq").asInt()).isOne();
    }
  }

  /** The balancer's listed addresses, which take requests and answer not even a health check. */
  private static FakeCluster behind(FakeCluster balancer) throws IOException {
    var firewall = new FakeCluster();
    firewall.silent = true;
    firewall.script = _ -> hang();
    firewall.intercept = request -> request.path().equals("/v1/status") ? hang() : null;
    balancer.listedAt = firewall::address;
    return firewall;
  }

  /** Counts the tries of reads and writes. */
  private static Answer silence(Seen request, AtomicInteger tries) throws InterruptedException {
    if (request.path().equals(SEARCH) || request.path().equals(WRITES)) {
      tries.incrementAndGet();
    }
    return hang();
  }

  /** Each seq and snapshot is the cluster's id. */
  private static Script answersOf(long cluster) {
    String body =
        "{'seq':%1$d,'snapshot':%1$d,'token':'%2$s'}\n".formatted(cluster, tokenOf(cluster));
    return _ -> answer(200, body);
  }

  private static String tokenOf(long cluster) {
    return new Token(cluster, new Epoch(1), 1).encode();
  }

  private static void search(Puppet client, int times) {
    for (int i = 0; i < times; i++) {
      assertThat(client.result("search", "").asInt()).isOne();
    }
  }

  private static void searchUntilSeenBy(FakeCluster cluster, Puppet client, int node)
      throws Exception {
    long before = cluster.seenBy(node);
    Eventually.holds(
        () -> {
          search(client, 10);
          assertThat(cluster.seenBy(node)).isGreaterThan(before);
        });
  }
}
