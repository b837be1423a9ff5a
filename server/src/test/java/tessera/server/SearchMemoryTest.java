package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.index.memory.HeapBudget;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.server.read.SearchMemory;

/** Reads that outgrow their budget, on a heap whose collector the test plays. */
class SearchMemoryTest extends ServerFixture {
  private static final long HEAP_BYTES = 16 << 20;
  private static final String LARGE =
      IntStream.range(0, 10_000)
          .mapToObj(n -> "\"brand " + n + "\"")
          .collect(Collectors.joining(",", "{\"exclude\":{\"brand\":[", "]}}"));

  private final AtomicLong liveBytes = new AtomicLong();
  private volatile long growthBytes;

  @BeforeEach
  void playCollector() throws IOException {
    searchMemory =
        new SearchMemory(new HeapBudget(HEAP_BYTES), () -> liveBytes.getAndAdd(growthBytes));
    restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
    stock(2_000, 0);
  }

  @Test
  void garbageIsNoReasonToRefuse() throws IOException {
    liveBytes.set(HEAP_BYTES / 4 * 3);
    ok(client.search(LARGE));
    assertThat(export(LARGE)).contains("\"done\":true");
  }

  @Test
  void anExportIsNotChargedForTheTextThatItHasRead() throws IOException {
    String line = "{\"put\":{\"id\":\"n%d\",\"title\":\"table lamp with a %<d watt bulb\"}}\n";
    for (int first = 0; first < 30_000; first += 10_000) {
      service.commit(
          IntStream.range(first, first + 10_000)
              .mapToObj(line::formatted)
              .collect(Collectors.joining()));
    }
    searchMemory = new SearchMemory(new HeapBudget(4 * HEAP_BYTES), liveBytes::get);
    restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
    String lamps = "{\"filter\":{\"title\":{\"%s\":\"%s\"}},\"fields\":[\"id\"]}";
    // The first loads classes, which is no export's own.
    assertThat(export(lamps.formatted("phrase", "a 7 watt"))).contains("\"done\":true");

    liveBytes.set(4 * HEAP_BYTES);
    assertThat(export(lamps.formatted("words", "lamp"))).contains("\"count\":30000");
    assertThat(export(lamps.formatted("phrase", "table lamp"))).contains("\"count\":30000");
  }

  @Test
  void anExportThatHasBegunWaitsForMemory() throws IOException {
    AtomicLong looks = new AtomicLong();
    searchMemory =
        new SearchMemory(
            new HeapBudget(HEAP_BYTES),
            () -> looks.incrementAndGet() == 2 || looks.get() == 4 ? HEAP_BYTES : 0);
    restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);

    assertThat(export(LARGE)).contains("{\"done\":true,\"count\":2000}");
    assertThat(looks.get()).isGreaterThan(4);
  }

  @Test
  void aLargeReadStopsWhenTheHeapFillsUnderIt() throws IOException {
    growthBytes = HEAP_BYTES / 8;
    liveBytes.set(HEAP_BYTES / 2);
    String several = "{\"searches\":[" + LARGE + "," + LARGE + "]}";
    assertProblem(call("POST /v1/searches", several), 429, "overloaded", "memory");
    liveBytes.set(HEAP_BYTES / 2);
    assertThat(export(LARGE)).contains("too little memory").doesNotContain("\"done\"");
  }

  @Test
  void onAFullHeapOnlyLargeReadsAreRefused() throws IOException {
    ok(client.search("{\"q\":\"kettle\"}"));
    liveBytes.set(HEAP_BYTES);
    assertProblem(client.search(LARGE), 429, "overloaded", "memory");
    assertProblem(call("POST /v1/export", LARGE), 429, "overloaded", "memory");
    ok(client.search("{\"q\":\"kettle\"}"));
  }

  @Test
  void aLargeAnswerHasItsOwnBudgetAndIsNoLoan() throws IOException {
    String note = "x".repeat(500_000);
    String line = "{\"put\":{\"id\":\"n%d\",\"brand\":\"noted\",\"note\":\"" + note + "\"}}\n";
    for (int first = 0; first < 40; first += 20) {
      service.commit(
          IntStream.range(first, first + 20)
              .mapToObj(line::formatted)
              .collect(Collectors.joining()));
    }
    searchMemory = new SearchMemory(new HeapBudget(512 << 20), () -> 512 << 20);
    restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
    var answer = client.search("{\"filter\":{\"brand\":\"noted\"},\"limit\":100}");
    ok(answer);
    assertThat(answer.json().path("hits")).hasSize(40);
  }

  private String export(String body) throws IOException {
    try (Wire wire = connect()) {
      return wire.send(Wire.request("POST /v1/export", body, "Connection: close")).rest();
    }
  }
}
