package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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
  void textIsCountedWhereverItStandsInTheRequest() throws IOException {
    limit(AMPLE, AMPLE);
    String text = "\u3316".repeat(200);
    for (String operator : List.of("words", "phrase")) {
      String entry = "{\"title\":{\"%s\":\"%s\"}}".formatted(operator, text);
      assertParsedOffTheLoop(1, "{\"filter\":{\"$or\":" + Collections.nCopies(16, entry) + "}}");
    }
    assertParsedOffTheLoop(31, "{\"q\":\"" + "a".repeat(900) + "\"}");
    assertParsedOffTheLoop(31, "{\"fields\":" + Collections.nCopies(900, "\"id\"") + "}");
  }

  /** The event loop would refuse the request itself, once it had parsed its last search. */
  private void assertParsedOffTheLoop(int copies, String search) throws IOException {
    readers.clear();
    service.onRevocationCheck = () -> readers.add(kindOfThread());
    String invalid = search.substring(0, search.length() - 1) + ",\"limit\":-1}";
    String request = "{\"searches\":[" + (search + ",").repeat(copies - 1) + invalid + "]}";
    assertInvalid(call("POST /v1/searches", request), "limit");
    assertThat(readers).contains("heavy");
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
  void aSearchThatOverranDoesNotWaitBehindFarLongerOnes() throws IOException {
    restart(HttpLimits.DEFAULT, new ReadLimits(Duration.ZERO, AMPLE, 1, 10, 1));
    JsonNode expected = ok(client.search(SHOPPER));
    // Each of these looks light, and takes 32 times 60 ms once it has left the loop.
    String slow = "{\"at\":1,\"searches\":[" + (SHOPPER + ",").repeat(31) + SHOPPER + "]}";
    var slowly = new AtomicBoolean(true);
    service.onIndexUse =
        () -> pause(Duration.ofMillis(slowly.get() && kindOfThread().equals("long") ? 60 : 0));
    try (Wire first = connect().send(Wire.request("POST /v1/searches", slow));
        Wire second = connect().send(Wire.request("POST /v1/searches", slow))) {
      pause(Duration.ofMillis(600));
      assertThat(ok(client.search(SHOPPER))).isEqualTo(expected);
      assertThat(service.pins).as("the slow ones are unanswered").hasSize(2);

      slowly.set(false);
      assertThat(ok(first.reply())).isEqualTo(ok(second.reply()));
    }
  }

  @Test
  void slowSearchesAreLoggedWithinBounds() throws IOException {
    service.onIndexUse = () -> pause(Duration.ofMillis(kindOfThread().equals("heavy") ? 60 : 0));
    var log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    long startNanos = System.nanoTime();
    try {
      for (int i = 0; i < 8; i++) {
        ok(client.search("{\"limit\":1000,\"fields\":[\"a\\nb\",\"" + "x".repeat(9000) + "\"]}"));
      }
      server.close();
    } finally {
      System.setErr(usual);
    }
    long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("Slow search, answered")))
        .hasSizeBetween(1, (int) seconds + 1)
        .allMatch(line -> line.contains("{\"limit\":1000") && line.endsWith("xx..."))
        .allMatch(line -> line.contains("profile {\"micros\":{") && line.contains("\"hits\":1000"))
        .allMatch(line -> line.length() < 2500);
  }

  @Test
  void aLongSearchHoldsUpNoOtherOfItsLoop() throws IOException {
    int loops = Runtime.getRuntime().availableProcessors();
    assumeTrue(loops > 1);
    limit(AMPLE, AMPLE);
    JsonNode expected = ok(client.search(SHOPPER));
    String several = "{\"searches\":[" + (SHOPPER + ",").repeat(31) + SHOPPER + "]}";
    JsonNode expectedOfSeveral = ok(call("POST /v1/searches", several));
    var slowThread = new AtomicReference<Thread>();
    var slowly = new AtomicBoolean(true);
    List<Wire> wires = new ArrayList<>();
    try {
      // Connections are dealt to the loops in turn.
      while (wires.size() <= 2 * loops) {
        wires.add(connect());
        ok(wires.getLast().send(Wire.request("GET /health/live", "")).reply());
      }
      service.onRevocationCheck =
          () -> {
            slowThread.compareAndSet(null, Thread.currentThread());
            boolean isSlow = slowly.get() && Thread.currentThread().equals(slowThread.get());
            pause(Duration.ofMillis(isSlow ? 100 : 0));
          };
      wires.getFirst().send(Wire.request("POST /v1/searches", several));
      await("the long one to run", () -> slowThread.get() != null);
      Wire status = wires.getLast().send(Wire.request("GET /v1/status", ""));
      Wire shopper = wires.get(loops).send(Wire.request("POST /v1/search", SHOPPER));
      assertThat(ok(shopper.reply())).isEqualTo(expected);
      assertThat(service.pins).as("the long one is unanswered").hasSize(1);

      slowly.set(false);
      assertThat(ok(wires.getFirst().reply())).isEqualTo(expectedOfSeveral);
      ok(status.reply());
    } finally {
      slowly.set(false);
      for (Wire wire : wires) {
        wire.close();
      }
    }
  }

  @Test
  void idleLoopsAnswerForOneThatIsBehind() throws IOException {
    int loops = Runtime.getRuntime().availableProcessors();
    assumeTrue(loops > 1);
    limit(AMPLE, AMPLE);
    Set<String> threads = ConcurrentHashMap.newKeySet();
    service.onIndexUse =
        () -> {
          threads.add(Thread.currentThread().getName());
          pause(Duration.ofMillis(2));
        };
    List<Wire> ofOneLoop = new ArrayList<>();
    try {
      // Connections are dealt to the loops in turn.
      for (int i = 0; i < 40 * loops; i++) {
        Wire wire = connect();
        if (i % loops == 0) {
          ofOneLoop.add(wire);
        } else {
          wire.close();
        }
      }
      for (Wire wire : ofOneLoop) {
        ok(wire.send(Wire.request("GET /v1/listings/k1", "")).reply());
      }
      assertThat(threads).hasSize(1);
      for (Wire wire : ofOneLoop) {
        wire.send(Wire.request("GET /v1/listings/k1", "").repeat(2));
      }
      for (Wire wire : ofOneLoop) {
        assertThat(ok(wire.reply())).isEqualTo(ok(wire.reply()));
      }
      assertThat(threads).hasSizeGreaterThan(1);
    } finally {
      for (Wire wire : ofOneLoop) {
        wire.close();
      }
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

  @Test
  void aQueuedSearchIsAnsweredAtItsDeadlineAndGivesUpItsPlace() throws IOException {
    limit(AMPLE, Duration.ofSeconds(2));
    holdHeavySearches();
    try (Wire running = connect().send(Wire.request("POST /v1/search", HEAVY))) {
      await("the first to run", () -> readers.contains("heavy"));
      for (int i = 0; i < 2; i++) {
        assertProblem(call("POST /v1/search", HEAVY), 429, "overloaded", "took over");
      }
      assertProblem(running.reply(), 429, "overloaded", "took over");
      assertThat(service.pins).as("the pin of the one that has a thread").hasSize(1);
    } finally {
      heavyMayGoOn.complete(null);
    }
  }

  @Test
  void aQueuedSearchGivesUpItsPlaceWhenItsClientHasGone() throws IOException {
    limit(AMPLE, AMPLE);
    holdHeavySearches();
    try (Wire running = connect().send(Wire.request("POST /v1/search", HEAVY))) {
      await("the first to run", () -> readers.contains("heavy"));
      try (Wire _ = connect().send(Wire.request("POST /v1/search", HEAVY))) {
        await("the second to be pinned", () -> service.pins.size() == 2);
      }
      await("the second to be dropped", () -> service.pins.size() == 1);
      heavyMayGoOn.complete(null);
      ok(running.reply());
    } finally {
      heavyMayGoOn.complete(null);
    }
  }

  @Test
  void searchesThatSwellAreNeitherParsedOnTheLoopNorKeptParsed() throws IOException {
    limit(AMPLE, AMPLE);
    holdHeavySearches();
    // This character folds into six, each of which is a word.
    String swelling = "{\"q\":\"" + "\u3316".repeat(10_000) + "\"}";
    String request = "{\"searches\":[" + (swelling + ",").repeat(5) + "{\"limit\":-1}]}";
    try (Wire running = connect().send(Wire.request("POST /v1/search", HEAVY))) {
      await("the first to run", () -> readers.contains("heavy"));
      try (Wire queued = connect().send(Wire.request("POST /v1/searches", request))) {
        await("the second to be queued", () -> server.held().get("long searches") == 2);
        heavyMayGoOn.complete(null);
        ok(running.reply());
        assertInvalid(queued.reply(), "searches[5]: limit");
      }
    } finally {
      heavyMayGoOn.complete(null);
    }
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
