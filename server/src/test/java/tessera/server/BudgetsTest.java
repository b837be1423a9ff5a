package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Reply;
import tessera.index.memory.HeapBudget;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.log.Log;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** What requests that are within every limit on size may hold of a node together. */
class BudgetsTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofMinutes(1);
  private static final String LARGE_PAGE = "{\"limit\": 40}";

  @Test
  void headersAreCounted() throws IOException {
    ok(call("GET /v1/search", "", Collections.nCopies(99, "a: b").toArray(String[]::new)));
    Reply reply =
        call("GET /v1/search", "", Collections.nCopies(100, "a: b").toArray(String[]::new));
    assertProblem(reply, 413, "too_large", "100 headers");
  }

  @Test
  void longHeadsAreCountedFromTheirFirstLine() throws IOException {
    restart(new HttpLimits(20, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    String unfinished = "GET /health/live HTTP/1.1\r\nA: " + "a".repeat(30_000) + "\r\nB: b\r\n";
    try (Wire first = connect().send(unfinished);
        Wire _ = connect().send(unfinished);
        Wire _ = connect().send(unfinished)) {
      await("all three to be read", () -> server.held().get("head bytes") > 9 * 30_000);
      assertProblem(
          call("GET /v1/search", "", "A: " + "a".repeat(30_000)), 429, "overloaded", "headers");
      try (Wire fourth = connect().send(unfinished)) {
        assertProblem(fourth.reply(), 429, "overloaded", "headers");
      }
      ok(client.search("{}"));
      ok(first.send("Host: 127.0.0.1\r\n\r\n").reply());
    }
  }

  @Test
  void aWriteKeepsItsConnectionsPlaceUntilItIsAnswered() throws IOException {
    restart(new HttpLimits(1, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    var outcome = new CompletableFuture<WriteOutcome>();
    service.onWrite = (_, _) -> outcome;
    try (Wire _ = connect().send(Wire.request("PUT /v1/listings?id=a&version=1", "{}"))) {
      await("the write to be under way", () -> outcome.getNumberOfDependents() > 0);
    }
    pause(Duration.ofMillis(200));
    assertProblem(call("GET /v1/search", ""), 429, "overloaded", "limit of 1 connections");
    outcome.complete(service.commit("{\"put\":{\"id\":\"a\"}}"));
    await("its place to come back", () -> largePage().isOk());
  }

  @ParameterizedTest
  @ValueSource(longs = {512, 768, 1023, 1 << 10, 1536, 2 << 10, 4 << 10, 32 << 10, 512 << 10})
  void allThatRequestsIndexingAndCachesMayHoldFitsTheSmallestDefaultHeapAndLargerOnes(
      long heapMib) {
    var heap = new HeapBudget(heapMib << 20);
    var http = new HttpLimits(heap.connections(), heap.bodyBytes(), AMPLE, AMPLE, AMPLE);
    // Event loops, two pools of three levels, the threads for the disk, and exports.
    int readers = 32 + 6 * heap.searchThreads() + heap.diskThreads() + ReadLimits.DEFAULT.exports();
    long searches = heap.searchBytes() + readers * HeapBudget.UNCOUNTED_SEARCH_BYTES;
    // A value takes an array's header, a reference, its first bytes and two slots beside its bytes.
    long facets = heap.facetBytes() + 44 * heap.facetValues();
    long caches = facets + heap.keptCountsBytes() + heap.recipeBytes();
    long lasting = caches + heap.snapshotBytes() + Log.MAX_CACHED_BYTES;
    assertThat(heap.poolBytes() + http.unpooledBytes(heap) + searches + lasting)
        .isLessThan(heapMib < 32 << 10 ? heap.heapBytes() : heap.heapBytes() / 10 * 9);
  }

  @Test
  void everyOneOfThousandsOfPipelinedRequestsIsAnswered() throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("GET /v1/search?at=1&wait_ms=20000", ""));
      wire.send(Wire.request("GET /health/live", "").repeat(1000));
      stock(1, 0);
      for (int i = 0; i <= 1000; i++) {
        ok(wire.reply());
      }
    }
  }

  @Test
  void theListsOfWaitingReadsAreCounted() throws IOException {
    restart(new HttpLimits(10, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    String waiting = "{\"at\": 1, \"wait_ms\": 20000, \"fields\": [" + "0,".repeat(99_990) + "0]}";
    String longList = "{\"fields\": [" + "\"id\",".repeat(200) + "\"id\"]}";
    assertProblem(client.search("[" + "0,".repeat(100_000) + "0]"), 413, "too_large", "commas");
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/search", waiting));
      await("the read to wait", () -> !service.reads.isEmpty());
      assertProblem(client.search(longList), 429, "overloaded", "long lists");
      ok(client.search("{}"));
      stock(1, 0);
      assertThat(wire.reply().isOk()).isFalse();
    }
    ok(client.search(longList));
  }

  @Test
  void theTextOfWaitingReadsIsCounted() throws IOException {
    restart(new HttpLimits(20, 32 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    String waiting =
        "{\"at\": 1, \"wait_ms\": 20000, \"fields\": [\"" + "x".repeat(900_000) + "\"]}";
    try (Wire wire = connect().send(Wire.request("POST /v1/search", waiting))) {
      await("the read to wait", () -> !service.reads.isEmpty());
      assertThat(server.held().get("argument bytes")).isGreaterThan(900_000);
      stock(1, 0);
      ok(wire.reply());
    }
  }

  @Test
  void aWaitForASnapshotIsWithdrawnWhenItsClientLeaves() throws IOException {
    var never = new CompletableFuture<Snapshot>();
    service.onRead = _ -> never;
    try (Wire _ = connect().send(Wire.request("POST /v1/search", " ".repeat(30_000) + "{}"))) {
      await("the read to wait", () -> !service.reads.isEmpty());
    }
    await("the wait to be withdrawn", () -> !service.withdrawn.isEmpty());
    never.cancel(false);
  }

  @Test
  void aLargeAnswerIsCountedUntilItsClientHasTakenItOrGone() throws IOException {
    restart(new HttpLimits(10, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    stockLargeListings();
    try (Wire unread = connect()) {
      assertThat(unread.send(Wire.request("POST /v1/search", LARGE_PAGE)).head().status())
          .isEqualTo(200);
      assertProblem(client.search(LARGE_PAGE), 429, "overloaded", "large answers");
      ok(client.search("{\"fields\": [\"id\"]}"));
    }
    await("the room to come back", () -> largePage().isOk());
    assertThat(largePage().json().path("hits")).hasSize(40);
  }

  @Test
  void besideAnUnreadAnswerOneOfAnySizeIsWholeOrRefused() throws IOException {
    restart(new HttpLimits(10, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    stockLargeListings();
    try (Wire unread = connect()) {
      assertThat(unread.send(Wire.request("POST /v1/search", LARGE_PAGE)).head().status())
          .isEqualTo(200);
      List<Integer> statuses = new ArrayList<>();
      for (int limit = 26; limit <= 36; limit++) {
        try (Wire wire = connect()) {
          String page = "{\"limit\": " + limit + "}";
          Wire.Head head =
              wire.send(Wire.request("POST /v1/search", page, "Connection: close")).head();
          assertThat(wire.rest().stripTrailing()).as("the end of %d hits", limit).endsWith("}");
          statuses.add(head.status());
        }
      }
      assertThat(statuses).containsOnly(200, 429);
    }
  }

  @Test
  void anAnswerThatProvedTooLargeGivesBackItsRoomWithRequestsBehindIt() throws IOException {
    restart(new HttpLimits(10, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    stockLargeListings();
    String twice = "{\"searches\": [" + LARGE_PAGE + ", " + LARGE_PAGE + "]}";
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/searches", twice) + Wire.request("GET /health/live", ""));
      assertProblem(wire.reply(), 413, "too_large", "");
      ok(wire.reply());
    }
    ok(largePage());
  }

  @Test
  void aClientThatStopsReadingALargeAnswerEarnsNoTimeByItsSize() throws IOException {
    restart(new HttpLimits(10, 1 << 20, AMPLE, Duration.ofSeconds(2), AMPLE), ReadLimits.DEFAULT);
    stockLargeListings();
    try (Wire unread = connect()) {
      assertThat(unread.send(Wire.request("POST /v1/search", LARGE_PAGE)).head().status())
          .isEqualTo(200);
      await("the room to come back", () -> largePage().isOk());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, (1 << 20) - 10})
  void slowUploadsLeaveRoomForOtherWriters(int sentBytes) throws IOException {
    restart(new HttpLimits(20, 8 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    String head = Wire.request("POST /v1/writes", "", "Content-Length: " + (1 << 20));
    List<Wire> slow = new ArrayList<>();
    try {
      while (slow.size() < 8) {
        slow.add(connect().send(head + " ".repeat(sentBytes)));
      }
      pause(Duration.ofSeconds(4));
      ok(client.write("{\"put\": {\"id\": \"a\"}}" + " ".repeat(500_000)));
    } finally {
      for (Wire wire : slow) {
        wire.close();
      }
    }
  }

  @Test
  void aSlowUploadIsTaken() throws IOException {
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/writes", "", "Content-Length: 200020"));
      wire.send(" ".repeat(100_000));
      pause(Duration.ofSeconds(4));
      ok(wire.send("{\"put\": {\"id\": \"a\"}}" + " ".repeat(100_000)).reply());
    }
  }

  @Test
  void aConnectionPastTheLimitIsToldSo() throws IOException {
    restart(new HttpLimits(1, 1 << 20, AMPLE, AMPLE, AMPLE), ReadLimits.DEFAULT);
    ok(client.status());
    assertProblem(call("GET /v1/search", ""), 429, "overloaded", "limit of 1 connections");
  }

  private void stockLargeListings() {
    String note = "x".repeat(1_000_000);
    for (int batch = 0; batch < 2; batch++) {
      var lines = new StringBuilder();
      for (int n = 0; n < 20; n++) {
        lines.append(
            "{\"put\": {\"id\": \"%d-%d\", \"note\": \"%s\"}}\n".formatted(batch, n, note));
      }
      service.commit(lines.toString());
    }
  }

  private Reply largePage() {
    try {
      pause(Duration.ofMillis(50));
      return client.search(LARGE_PAGE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
