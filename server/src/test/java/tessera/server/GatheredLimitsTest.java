package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Ask;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.text.Synonyms;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.server.read.SearchMemory;
import tessera.store.id.Token;

/** Reads across partitions have the limits that those of one index have. */
class GatheredLimitsTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofSeconds(60);

  private final List<Ask> asked = new CopyOnWriteArrayList<>();
  private final List<Long> pooledAtEachAsk = new CopyOnWriteArrayList<>();

  @Test
  void aLargeAnswerIsNoLoanAndIsMergedOffTheLoop() throws IOException {
    stock(20, 900_000);
    // Its searches have 16 MiB, and any loan is called in.
    searchMemory = new SearchMemory(new HeapBudget(256 << 20), () -> 256 << 20);
    partition();
    Set<String> threads = ConcurrentHashMap.newKeySet();
    service.onRevocationCheck = () -> threads.add(Thread.currentThread().getName());
    assertThat(ok(client.search("{\"limit\":24}")).path("hits")).hasSize(24);
    assertThat(threads).anyMatch(name -> name.startsWith("long-searches"));
  }

  @Test
  void aRequestLetsGoOfTheRepliesToItsFinishedSearches() throws IOException {
    String put = "{\"put\":{\"id\":\"k%d\",\"seller\":\"%<01000d\"}}\n";
    service.commit(IntStream.range(0, 500).mapToObj(put::formatted).collect(joining()));
    long replyBytes = partition().count() * 500L * 1000;
    String searches = String.join(",", nCopies(25, "{\"limit\":0,\"facets\":[\"seller\"]}"));
    assertThat(ok(call("POST /v1/searches", "{\"searches\":[" + searches + "]}")).path("results"))
        .hasSize(25);
    assertThat(pooledAtEachAsk.getLast() - pooledAtEachAsk.getFirst()).isLessThan(12 * replyBytes);
  }

  @Test
  void manySynonymsMakeOnlyTheFirstSearchHeavy() throws IOException {
    stock(3, 0);
    partition();
    String rules = "[" + " ".repeat(20_000) + "{\"words\":[\"sofa\",\"couch\"]}]";
    Synonyms ofGatherer = Synonyms.of(rules, Schema.listings().analysis());
    service.synonyms =
        () -> Thread.currentThread().getName().startsWith("http") ? ofGatherer : Synonyms.NONE;
    ok(client.search("{\"q\":\"kettle\"}"));
    assertThat(asked.getFirst().kind()).isEqualTo(Ask.Kind.HEAVY_SEARCH);
    asked.clear();
    ok(client.search("{\"q\":\"kettle\"}"));
    assertThat(asked.getFirst().kind()).isEqualTo(Ask.Kind.SEARCH);
  }

  @Test
  void anExportDoesNotWaitForScansThatFindNothing() throws Exception {
    stock(10_000, 0);
    heavyCores = 64;
    MirroredPartitions partitions = partition();
    Ask quick = firstShareOf("{\"filter\":{\"id\":\"k1\"}}");
    Ask scan = firstShareOf("{\"filter\":{\"title\":{\"phrase\":\"kettle red\"}}}");
    Map<Thread, Integer> checks = new ConcurrentHashMap<>();
    var scansMayEnd = new CompletableFuture<Boolean>();
    service.onRevocationCheck =
        () -> {
          Thread thread = Thread.currentThread();
          if (thread.getName().startsWith("shares")
              && (checks.size() < 4 || checks.containsKey(thread))) {
            if (checks.merge(thread, 1, Integer::sum) == 1) {
              pause(Duration.ofMillis(400));
            } else {
              scansMayEnd.join();
            }
          }
        };
    Ask.Answerer node = partitions.own.join();
    var scans = Stream.generate(() -> node.answer(scan)).limit(4).toList();
    await("the scans to take every thread", () -> checks.size() == 4);
    try {
      assertThat(new String(node.answer(quick).get(20, SECONDS), UTF_8)).contains("k1");
      assertThat(scans).noneMatch(CompletableFuture::isDone);
    } finally {
      service.onRevocationCheck = () -> {};
      scansMayEnd.complete(true);
    }
  }

  /** A slow share ends early, so the last one may have no listing. */
  private Ask firstShareOf(String export) throws IOException {
    asked.clear();
    try (Wire wire = connect().send(Wire.request("POST /v1/export", export, "Connection: close"))) {
      assertThat(wire.rest()).contains("\"done\":true");
    }
    return asked.stream().filter(ask -> ask.kind() == Ask.Kind.EXPORT).findFirst().orElseThrow();
  }

  private MirroredPartitions partition() throws IOException {
    var partitions =
        new MirroredPartitions(service) {
          @Override
          public CompletableFuture<byte[][]> ask(
              Ask.Kind kind,
              Token snapshot,
              boolean isNamedByClient,
              int textHash,
              byte[][] bodies) {
            asked.add(new Ask(kind, 0, snapshot, bodies[bodies[0] == null ? 1 : 0]));
            pooledAtEachAsk.add(HeapPool.OF_THIS_JVM.takenBytes());
            return super.ask(kind, snapshot, isNamedByClient, textHash, bodies);
          }
        };
    service.partitions = partitions;
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 8, 8));
    return partitions;
  }
}
