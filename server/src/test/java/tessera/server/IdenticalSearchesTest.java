package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;

/** The searches are heavy, so that the test can hold them without holding an event loop. */
class IdenticalSearchesTest extends ServerFixture {
  private static final String SEARCH = "{\"q\":\"kettle\",\"limit\":1000}";

  private final CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
  private final AtomicInteger held = new AtomicInteger();
  private final List<Wire> wires = new ArrayList<>();

  @BeforeEach
  void holdSearches() {
    stock(5, 0);
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().startsWith("heavy")) {
            held.incrementAndGet();
            mayGoOn.join();
          }
        };
  }

  @AfterEach
  void hangUp() throws IOException {
    mayGoOn.complete(null);
    for (Wire wire : wires) {
      wire.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300_000})
  void thoseThatOverlapInOneSnapshotAreComputedOnce(int paddingBytes) throws IOException {
    stock(5, paddingBytes);
    Wire first = begin(SEARCH);
    List<Wire> others = List.of(send(SEARCH), send(SEARCH), send(SEARCH));
    letGoOnceSettled(4);
    JsonNode answer = ok(first.reply());
    assertThat(answer.get("hits")).hasSize(5);
    for (Wire other : others) {
      assertThat(ok(other.reply())).isEqualTo(answer);
    }
    assertThat(sharedCount()).isEqualTo(3);
  }

  @Test
  void withPartitionsToo() throws IOException {
    service.partitions = new MirroredPartitions(service);
    restart(HttpLimits.DEFAULT, ReadLimits.DEFAULT);
    Wire first = begin(SEARCH);
    Wire second = send(SEARCH);
    letGoOnceSettled(2);
    assertThat(ok(second.reply())).isEqualTo(ok(first.reply()));
    assertThat(sharedCount()).isEqualTo(1);
  }

  @Test
  void oneInALaterSnapshotHasItsOwnAnswer() throws IOException {
    Wire first = begin(SEARCH);
    stock(6, 0);
    Wire second = send(SEARCH);
    letGoOnceSettled(2);
    assertThat(ok(first.reply()).get("hits")).hasSize(5);
    assertThat(ok(second.reply()).get("hits")).hasSize(6);
    assertThat(sharedCount()).isZero();
  }

  /** "Aa" and "BB" have one hash. */
  @Test
  void soHasOneWhoseBytesDiffer() throws IOException {
    service.commit("{\"put\":{\"id\":\"x\",\"title\":\"Aa\"}}\n");
    Wire first = begin(SEARCH.replace("kettle", "Aa"));
    Wire second = send(SEARCH.replace("kettle", "BB"));
    letGoOnceSettled(2);
    assertThat(ok(first.reply()).get("hits")).hasSize(1);
    assertThat(ok(second.reply()).get("hits")).isEmpty();
  }

  @Test
  void theOthersGoOnWhenTheFirstsClientLeaves() throws IOException {
    Wire first = begin(SEARCH);
    List<Wire> others = List.of(send(SEARCH), send(SEARCH));
    await("all to be pinned", () -> service.pins.size() == 3);
    first.close();
    letGoOnceSettled(3);
    for (Wire other : others) {
      assertThat(ok(other.reply()).get("hits")).hasSize(5);
    }
  }

  @Test
  void oneThatWaitsLetsItsPinGoWhenItsClientLeaves() throws IOException {
    Wire first = begin(SEARCH);
    Wire second = send(SEARCH);
    await("both to be pinned", () -> service.pins.size() == 2);
    second.close();
    await("its pin to go", () -> service.pins.size() == 1);
    mayGoOn.complete(null);
    ok(first.reply());
  }

  @Test
  void thoseThatFollowOneAnotherAreEachComputed() throws IOException {
    mayGoOn.complete(null);
    assertThat(ok(client.search(SEARCH))).isEqualTo(ok(client.search(SEARCH)));
    assertThat(sharedCount()).isZero();
  }

  private Wire begin(String search) throws IOException {
    Wire wire = send(search);
    await("the first to run", () -> held.get() > 0);
    return wire;
  }

  private Wire send(String search) throws IOException {
    wires.add(connect().send(Wire.request("POST /v1/search", search)));
    return wires.getLast();
  }

  /** Every loop takes its tasks in order, so a read that it has pinned has then found its place. */
  private void letGoOnceSettled(int reads) throws IOException {
    await("all to be pinned", () -> service.reads.size() >= reads);
    for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
      call("GET /health/live", "");
    }
    mayGoOn.complete(null);
  }

  private int sharedCount() throws IOException {
    return call("GET /metrics", "")
        .text()
        .lines()
        .filter(line -> line.startsWith("tessera_shared_searches_total "))
        .mapToInt(line -> (int) Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }
}
