package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.io.CheckedBytes;
import tessera.index.io.GracePeriods;
import tessera.index.io.ListingCache;
import tessera.index.io.Paging;
import tessera.index.io.SegmentStorage;
import tessera.index.schema.Schema;
import tessera.index.segment.Segment;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;

/** A segment whose stored listings are on a disk that the test can stop. */
@EnabledOnOs(OS.LINUX)
class ColdHitsTest extends ServerFixture {
  private static final String FIRST_PAGE = "{\"q\":\"kettle\",\"limit\":5}";
  private static final String LONGER_PAGE = "{\"q\":\"kettle\",\"limit\":12}";

  private final Set<String> waiters = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<Boolean> diskAnswers = CompletableFuture.completedFuture(true);
  private volatile boolean diskIsRotten;
  private MemorySegment file;
  private Paging paging;

  @BeforeEach
  void stockOnDisk(@TempDir Path directory) {
    service.opener = written -> open(written, directory.resolve("segment"));
    stock(4_000, 6_000);
    assertThat(paging.mayBeOnDisk()).isTrue();
    waiters.clear();
  }

  @AfterEach
  void letGo() {
    diskAnswers.complete(true);
  }

  @Test
  void pagesThatWaitForTheDiskHoldUpNoOtherShopper() throws IOException {
    paging.leaveOnDisk(Paging.OnDisk.LISTINGS);
    JsonNode first = ok(client.search(FIRST_PAGE));
    waiters.clear();
    diskAnswers = new CompletableFuture<>();
    List<Wire> waiting = new ArrayList<>();
    // Connections go to the event loops in turn, so each loop has one that waits.
    for (int n = 0; n < Runtime.getRuntime().availableProcessors(); n++) {
      waiting.add(connect().send(Wire.request("POST /v1/search", LONGER_PAGE)));
      waiting.add(connect().send(Wire.request("GET /v1/listings/k3000", "")));
    }
    await("all of them to be under way", () -> service.pins.size() == waiting.size());

    assertThat(ok(call("POST /v1/search", FIRST_PAGE))).isEqualTo(first);
    diskAnswers.complete(true);
    List<JsonNode> late = new ArrayList<>();
    for (Wire wire : waiting) {
      try (wire) {
        late.add(ok(wire.reply()));
      }
    }
    assertThat(waiters).containsExactly("disk");
    paging.leaveOnDisk(Paging.OnDisk.NOTHING);
    assertThat(late).containsOnly(ok(client.search(LONGER_PAGE)), ok(client.get("k3000")));
    assertThat(late.getFirst().path("hits").findValuesAsString("id")).isEqualTo(ids(0, 12));
  }

  @Test
  void highlightsWaitForTheDiskOffTheEventLoopToo() throws IOException {
    String search = "{\"q\":\"kettle\",\"highlight\":[\"title\"]}";
    JsonNode expected = ok(client.search(search));
    paging.leaveOnDisk(Paging.OnDisk.LISTINGS);
    assertThat(ok(client.search(search))).isEqualTo(expected);
    assertThat(waiters).containsExactly("disk");
  }

  @Test
  void anAnswerThatIsTooLargeForGapsIsWhole() throws IOException {
    String search = "{\"q\":\"kettle\",\"limit\":100}";
    JsonNode expected = ok(client.search(search));
    paging.leaveOnDisk(Paging.OnDisk.LISTINGS);
    assertThat(ok(client.search(search))).isEqualTo(expected);
  }

  @Test
  void aColdHitThatIsDamagedIsReportedAndNotServed() throws IOException {
    paging.leaveOnDisk(Paging.OnDisk.LISTINGS);
    diskIsRotten = true;
    assertProblem(client.search(FIRST_PAGE), 503, "lagging", "damaged");
    assertThat(service.damage).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        FIRST_PAGE,
        "{\"q\":\"kettle\",\"limit\":100}",
        "{\"q\":\"kettle\",\"limit\":1000}",
        "{\"q\":\"kettle\",\"highlight\":[\"title\"]}",
        "{\"limit\":0,\"filter\":{\"title\":{\"exists\":true}}}"
      })
  void onAHungDiskASearchIsShedAtItsDeadlineAndTheNodeKnows(String search) throws IOException {
    Duration ample = Duration.ofMinutes(1);
    restart(HttpLimits.DEFAULT, new ReadLimits(ample, Duration.ofSeconds(1), 2, 2, 2));
    paging.leaveOnDisk(Paging.OnDisk.LISTINGS);
    diskAnswers = new CompletableFuture<>();
    // A stalled machine may spend the deadline before the disk is reached.
    while (waiters.isEmpty()) {
      assertProblem(call("POST /v1/search", search), 429, "overloaded", "took over");
    }
    assertThat(waiters).doesNotContain("http");
    await("the node to know", () -> service.serverHealth.longestStuck().isPositive());
    assertThat(service.pins).as("the stuck thread's pin").isNotEmpty();
  }

  private Segment open(MemorySegment written, Path path) {
    try {
      Files.write(path, written.toArray(ValueLayout.JAVA_BYTE));
      try (FileChannel channel = FileChannel.open(path)) {
        file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    CheckedBytes bytes = new CheckedBytes("segment", file, () -> 0);
    paging = bytes.paging();
    ListingCache cache = new ListingCache(16 << 20, () -> Long.MAX_VALUE);
    paging.settleIn(
        new SegmentStorage(this::readFromDisk, 0, new GracePeriods(), cache, (_, _) -> null));
    return Segment.open(bytes, Schema.listings()).load(Arena.ofAuto());
  }

  private void readFromDisk(long offset, MemorySegment into) {
    waiters.add(Thread.currentThread().getName().split("-", -1)[0]);
    diskAnswers.join();
    into.copyFrom(file.asSlice(offset, into.byteSize()));
    if (diskIsRotten) {
      into.asSlice(into.byteSize() / 2, 8).fill((byte) 1);
    }
  }
}
