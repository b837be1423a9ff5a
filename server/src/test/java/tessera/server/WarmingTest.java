package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.Role;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.server.read.Warmup;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

class WarmingTest extends ServerFixture {
  private static final int LARGE = 100;

  private final AtomicInteger looks = new AtomicInteger();
  private final AtomicInteger searches = new AtomicInteger();

  @BeforeEach
  void countRehearsals() {
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().equals("rehearsal")) {
            looks.incrementAndGet();
          } else if (isInASearch()) {
            searches.incrementAndGet();
          }
        };
  }

  @Test
  void aLargeCatalogueIsReadyOnceLoadedAndRehearsedAndIsServedMeanwhile() throws IOException {
    stock(LARGE, 0);
    service.loading = true;
    server.warm(new Warmup.Limits(LARGE, Duration.ofSeconds(1)));
    assertProblem(client.ready(), 503, "lagging", "warming");
    ok(client.search("{}"));
    assertThat(looks).hasValue(0);
    searches.set(0);

    service.loading = false;
    await("readiness", this::isReady);
    assertThat(searches).hasValueGreaterThan(2);

    service.loading = true;
    assertProblem(client.ready(), 503, "lagging", "warming");
    service.loading = false;
    ok(client.ready());
  }

  @Test
  void aSmallCatalogueIsReadyAtOnce() throws IOException {
    stock(LARGE - 1, 0);
    service.loading = true;
    server.warm(new Warmup.Limits(LARGE, Duration.ofHours(1)));
    ok(client.ready());
  }

  @Test
  void aCatalogueThatGrowsLargeIsRehearsedAndStaysReady() throws Exception {
    stock(LARGE - 1, 0);
    server.warm(new Warmup.Limits(LARGE, Duration.ofSeconds(1)));
    await("a first look", () -> looks.get() > 0);
    stock(2 * LARGE, 0);
    await(
        "a rehearsal",
        () -> {
          assertThat(isReady()).isTrue();
          return searches.get() > 100;
        });
  }

  @Test
  void aPrimaryWhoseCatalogueGrowsLargeDoesNotRehearse() throws Exception {
    service.role = Role.PRIMARY;
    stock(LARGE - 1, 0);
    server.warm(new Warmup.Limits(LARGE, Duration.ofSeconds(1)));
    await("a first look", () -> looks.get() > 0);
    stock(2 * LARGE, 0);
    int before = looks.get();
    // The first look finds it growing, and the second would begin a rehearsal.
    for (int more = 1; more <= 3; more++) {
      int wanted = before + more;
      await("another look", () -> looks.get() >= wanted);
    }
    Thread.sleep(500);
    assertThat(searches).hasValue(0);
  }

  @Test
  void aBuilderRehearsesAfterALoadAndAsksLittleOfOtherPartitions() throws IOException {
    var others = new BusyPartitions();
    service.partitions = others;
    service.role = Role.PRIMARY;
    stock(LARGE - 1, 0);
    server.warm(new Warmup.Limits(LARGE, Duration.ofMinutes(1)));
    await("a first look", () -> looks.get() > 0);
    stock(2 * LARGE, 0);
    await("a rehearsal", () -> searches.get() > 0);

    long startNanos = System.nanoTime();
    int before = others.waves.get();
    await("searches of its own partition", () -> searches.get() > 100);
    assertThat(others.waves.get() - before)
        .isLessThanOrEqualTo(5 + (int) ((System.nanoTime() - startNanos) / 100_000_000));
  }

  @Test
  void anotherPartitionsRefusalDoesNotCountAgainstThisNodesReadiness() throws IOException {
    stock(1, 0);
    service.partitions = new BusyPartitions();
    assertProblem(client.search("{}"), 429, "overloaded", "they are busy");
    assertThat(service.serverHealth.reads().shed()).isZero();
  }

  @Test
  void rehearsedSearchesCountInNoMetric() throws IOException {
    stock(LARGE, 0);
    server.warm(new Warmup.Limits(LARGE, Duration.ofSeconds(1)));
    await("a rehearsal", () -> searches.get() > 100);
    assertThat(call("GET /metrics", "").text()).doesNotContain("route=\"search\"");
    ok(client.search("{}"));
    assertThat(call("GET /metrics", "").text()).contains("route=\"search\"");
  }

  @Test
  void theRehearsalsListenerAdmitsNobodyElse() throws IOException {
    stock(1, 0);
    try (var own = new LoopbackClient(server.routes);
        var stranger = new Wire(own.address())) {
      assertThat(own.address().getAddress().isLoopbackAddress()).isTrue();
      assertThat(own.search(Json.MAPPER.createObjectNode())).isPresent();
      assertThat(stranger.send(Wire.request("GET /v1/search", "")).answer().reply().status())
          .isEqualTo(401);
    }
  }

  private final class BusyPartitions implements Partitions {
    final AtomicInteger waves = new AtomicInteger();

    @Override
    public int count() {
      return 100;
    }

    @Override
    public CompletableFuture<byte[][]> ask(
        Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies) {
      waves.incrementAndGet();
      return CompletableFuture.failedFuture(Refusal.Code.OVERLOADED.because("they are busy"));
    }

    @Override
    public void answerWith(Ask.Answerer answerer) {}

    @Override
    public CompletableFuture<Snapshot> pin(Ask ask) {
      return CompletableFuture.completedFuture(service.pin(ask.snapshot().seq()));
    }

    @Override
    public long secondAsks() {
      return 0;
    }
  }

  private static boolean isInASearch() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("SearchScheduler")));
  }

  private boolean isReady() {
    try {
      return client.ready().isOk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
