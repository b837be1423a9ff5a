package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.Reply;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;

class SearchSchedulingTest extends ServerFixture {
  private static final String SHOPPER = "{\"q\":\"kettle\"}";
  private static final String HEAVY = "{\"q\":\"kettle\",\"limit\":1000,\"count_up_to\":\"all\"}";
  private static final Duration AMPLE = Duration.ofSeconds(60);

  /** The kinds of thread that have read the index. */
  private final Set<String> readers = ConcurrentHashMap.newKeySet();

  private final CompletableFuture<Void> heavyMayGoOn = new CompletableFuture<>();

  @BeforeEach
  void watchThreads() {
    stock(2000, 0);
    service.onIndexUse = () -> readers.add(kindOfThread());
  }

  @Test
  void shoppersStayOnTheEventLoopAndHeavySearchesLeaveIt() throws IOException {
    limit(AMPLE, AMPLE);
    ok(client.search(SHOPPER));
    ok(client.get("k1"));
    assertThat(readers).containsExactly("http");
    ok(client.search(HEAVY));
    assertThat(readers).containsExactlyInAnyOrder("http", "heavy");
  }

  @Test
  void aSearchThatOutlastsItsSliceGivesTheSameAnswerFromAPool() throws IOException {
    limit(AMPLE, AMPLE);
    JsonNode expected = ok(client.search(SHOPPER));
    limit(Duration.ZERO, AMPLE);
    assertThat(ok(client.search(SHOPPER))).isEqualTo(expected);
    assertThat(readers).containsExactlyInAnyOrder("http", "long");
  }

  @Test
  void aSearchPastItsDeadlineIsShed() throws IOException {
    limit(Duration.ZERO, Duration.ZERO);
    assertProblem(client.search(SHOPPER), 429, "overloaded", "took over");
    assertProblem(client.search(HEAVY), 429, "overloaded", "took over");
  }

  @Test
  void aFullPoolShedsHeavySearchesAndNoShoppers() throws IOException {
    limit(Duration.ZERO, AMPLE);
    holdHeavySearches();
    try (Wire running = connect();
        Wire queued = connect()) {
      running.send(Wire.request("POST /v1/search", HEAVY));
      await("the first to run", () -> readers.contains("heavy"));
      queued.send(Wire.request("POST /v1/search", HEAVY));
      await("the second to be pinned", () -> service.pins.size() == 2);
      pause(Duration.ofMillis(200));

      assertProblem(client.search(HEAVY), 429, "overloaded", "heavy searches");
      ok(client.search(SHOPPER));

      heavyMayGoOn.complete(null);
      ok(running.reply());
      ok(queued.reply());
    } finally {
      heavyMayGoOn.complete(null);
    }
  }

  @Test
  void aSearchStopsWhenItsClientHasGone() throws IOException {
    holdHeavySearches();
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/search", HEAVY));
      await("it to run", () -> readers.contains("heavy"));
    }
    pause(Duration.ofMillis(500));
    heavyMayGoOn.complete(null);
    awaitNoPins();
    pause(Duration.ofMillis(200));
    assertThat(client.metrics().text()).contains("{code=\"client_gone\",route=\"search\"} 1.0");
  }

  @Test
  void aLoopThatIsAlwaysBehindShedsReadsAndRecovers() throws Exception {
    limit(AMPLE, AMPLE);
    service.onIndexUse = () -> pause(Duration.ofNanos(300_000));
    var shed = new CompletableFuture<Reply>();
    Callable<Void> shopper =
        () -> {
          try (Wire wire = connect()) {
            while (!shed.isDone()) {
              Reply reply = wire.send(Wire.request("POST /v1/search", SHOPPER)).reply();
              if (!reply.isOk()) {
                shed.complete(reply);
              }
            }
          }
          return null;
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(
          Collections.nCopies(80 * Runtime.getRuntime().availableProcessors(), shopper));
    }
    assertProblem(shed.resultNow(), 429, "overloaded", "more reads than it can answer");
    ok(client.search(SHOPPER));
  }

  private void holdHeavySearches() {
    service.onIndexUse =
        () -> {
          readers.add(kindOfThread());
          if (kindOfThread().equals("heavy")) {
            heavyMayGoOn.join();
          }
        };
  }

  private void limit(Duration loopSlice, Duration deadline) throws IOException {
    restart(HttpLimits.DEFAULT, new ReadLimits(loopSlice, deadline, 1, 1, 1));
  }

  private static String kindOfThread() {
    return Thread.currentThread().getName().split("-", 2)[0];
  }
}
