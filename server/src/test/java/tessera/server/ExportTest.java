package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.SocketException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tessera.client.Export;
import tessera.client.NodeClient;
import tessera.index.Refusal;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tools.jackson.databind.JsonNode;

class ExportTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final Duration BRIEF = Duration.ofMillis(300);

  @Test
  void anExportHasItsSnapshotListingsCursorsAndCount() throws IOException {
    stock(3500, 100);
    List<JsonNode> lines = exportWhole("{\"q\":\"kettle\",\"fields\":[\"title\"]}");

    assertThat(lines.getFirst().toString())
        .matches(
            "\\{\"snapshot\":1,\"token\":\"" + FakeService.token(1).encode() + "[0-9a-f]{16}\"}");
    assertThat(lines.get(1))
        .isEqualTo(json("{\"listing\":{\"id\":\"k0\",\"title\":\"red kettle\"}}"));
    assertThat(listed(lines)).isEqualTo(ids(0, 3500));
    assertThat(List.of(lines.get(1001), lines.get(2002), lines.get(3003)))
        .allMatch(line -> line.has("cursor"));
    assertThat(lines.getLast()).isEqualTo(json("{\"done\":true,\"count\":3500}"));
  }

  @Test
  void anExportOfNothingIsWhole() throws IOException {
    assertThat(exportWhole("")).hasSize(2).last().isEqualTo(json("{\"done\":true,\"count\":0}"));
  }

  @Test
  void aCursorGoesOnExactlyInItsSnapshot() throws IOException {
    stock(2500, 0);
    String after = "{\"after\":" + exportWhole("").get(1001).get("cursor");
    service.commit("{\"delete\":{\"id\":\"k1500\"}}");

    List<JsonNode> rest = exportWhole(after + "}");
    assertThat(rest.getFirst().get("snapshot").longValue()).isEqualTo(1);
    assertThat(listed(rest)).isEqualTo(ids(1000, 2500));
    assertThat(rest.getLast().get("count").longValue()).isEqualTo(1500);

    assertInvalid(call("POST /v1/export", after + ",\"newest\":true}"), "newest");
    service.reclaimBefore(2);
    try (Export export = client.export(after + "}")) {
      assertProblem(export.refusal().orElseThrow(), 410, "snapshot_expired", "");
      assertThat(export.nextLine()).isNull();
    }
  }

  @Test
  void aBlockedExportHoldsNoThreadAndGoesOnWhenRead() throws IOException {
    stock(5000, 2000);
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 1, 2));
    try (Wire blocked = blockedExport()) {
      assertThat(listed(exportWhole(""))).hasSize(5000);
      assertThat(service.pins).as("the blocked export's pin").hasSize(1);
      assertThat(blocked.rest()).endsWith("{\"done\":true,\"count\":5000}\n\r\n0\r\n\r\n");
    }
  }

  @Test
  void aBlockedExportGivesUpARevokedPinAndSaysWhy() throws IOException {
    stock(5000, 2000);
    try (Wire blocked = blockedExport()) {
      awaitStandstill();
      long startNanos = System.nanoTime();
      service.reclaimBefore(2);
      awaitNoPins();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(1));

      String sent = blocked.rest();
      assertThat(sent.length()).as("bytes buffered ahead of the reader").isLessThan(1 << 20);
      assertThat(sent.substring(sent.lastIndexOf("{\"error\":")))
          .contains("\"status\":410", "\"code\":\"snapshot_expired\"")
          .endsWith("}}\n\r\n");
    }
  }

  @Test
  void aPauseOfTheNodeIsNotHeldAgainstAClient() throws IOException {
    stock(5000, 2000);
    Duration patience = Duration.ofSeconds(2);
    restart(new HttpLimits(10, 1 << 20, AMPLE, BRIEF, patience), ReadLimits.DEFAULT);
    try (Wire blocked = blockedExport()) {
      pause(BRIEF);
      var woken = new CompletableFuture<Boolean>();
      // A blocked export makes this check on its connection's thread, which then stands still.
      service.onRevocationCheck =
          () -> {
            service.onRevocationCheck = () -> {};
            pause(patience.plusSeconds(1));
            woken.complete(true);
          };
      woken.join();
      pause(BRIEF);
      service.reclaimBefore(2);
      awaitNoPins();

      assertThat(blocked.rest()).contains("\"code\":\"snapshot_expired\"");
    }
  }

  @Test
  void aSlowClientHasAsLongForTheErrorLineAsForAnyOther() throws IOException {
    stock(5000, 2000);
    restart(new HttpLimits(10, 1 << 20, AMPLE, BRIEF, AMPLE), ReadLimits.DEFAULT);
    try (Wire blocked = blockedExport()) {
      pause(BRIEF);
      service.reclaimBefore(2);
      awaitNoPins();
      pause(BRIEF.multipliedBy(3));

      assertThat(blocked.rest()).contains("\"code\":\"snapshot_expired\"");
    }
  }

  @Test
  void withoutChunksTheErrorLineIsFollowedByAReset() throws IOException {
    stock(5000, 2000);
    try (Wire wire =
        connect().send("POST /v1/export HTTP/1.0\r\nTessera-Proxy-Safe: exports\r\n\r\n")) {
      assertThat(wire.head().status()).isEqualTo(200);
      service.reclaimBefore(2);
      awaitNoPins();
      List<String> lines = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                while (true) {
                  lines.add(wire.line());
                }
              })
          .isInstanceOf(SocketException.class);
      assertThat(lines.getLast()).contains("snapshot_expired");
    }
  }

  @Test
  void theClientReadsTheErrorLineAndThenFindsTheResponseCut() throws IOException {
    stock(10_000, 3000);
    try (Export export = client.export("")) {
      List<JsonNode> lines = new ArrayList<>(List.of(export.next(), export.next()));
      service.reclaimBefore(2);
      awaitNoPins();
      pause(BRIEF);
      assertThatThrownBy(() -> readInto(lines, export)).isInstanceOf(IOException.class);
      assertThat(lines.getLast().at("/error/code").stringValue()).isEqualTo("snapshot_expired");
      assertThat(listed(lines)).isEqualTo(ids(0, listed(lines).size()));
    }
  }

  @Test
  void aSnapshotRevokedDuringTheLastSliceIsNotCalledDone() throws IOException {
    stock(3, 0);
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().startsWith("exports")) {
            service.reclaimBefore(2);
          }
        };
    List<JsonNode> lines = exportCut();
    assertThat(lines).hasSize(2);
    assertThat(lines.getLast().at("/error/code").stringValue()).isEqualTo("snapshot_expired");
  }

  @Test
  void anExportGoesOnUnseenWhileItsSnapshotOutlivesItsPins() throws IOException {
    stock(3500, 200);
    List<JsonNode> expected = exportWhole("");
    service.commit("{\"delete\":{\"id\":\"k3000\"}}");
    var slices = new AtomicInteger();
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().startsWith("exports")
              && slices.getAndIncrement() % 2 == 0) {
            service.revokePins();
          }
        };
    assertThat(exportWhole("{\"at\":1}")).isEqualTo(expected);
    assertThat(service.reads).hasSizeGreaterThan(10);
  }

  @Test
  void anExportThatOnlyThisNodeCannotFinishEndsInARetryableError() throws IOException {
    stock(5000, 2000);
    try (Wire blocked = blockedExport()) {
      service.onRead = _ -> CompletableFuture.failedFuture(Refusal.Code.LAGGING.because("copying"));
      service.revokePins();
      awaitNoPins();
      assertThat(blocked.rest()).endsWith("\"copying\",\"retryable\":true}}\n\r\n");
    }
  }

  @Test
  void damageEndsAnExportAndIsReported() throws IOException {
    stock(3000, 500);
    service.damageNewest();
    assertThat(exportCut().getLast().at("/error/code").stringValue()).isEqualTo("lagging");
    assertThat(service.damage).hasSize(1);
  }

  @Test
  void damageToWhatAnExportHasAlreadyVerifiedEndsItToo() throws IOException {
    stock(10, 15_000);
    var slices = new AtomicInteger();
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().startsWith("exports")
              && slices.incrementAndGet() == 2) {
            service.damageNewestIndex();
          }
        };
    List<JsonNode> lines = exportCut();
    assertThat(lines.getLast().at("/error/code").stringValue()).isEqualTo("lagging");
    assertThat(listed(lines)).isEqualTo(ids(0, listed(lines).size()));
    assertThat(service.damage).hasSize(1);
  }

  @Test
  void exportsAreBoundedAndALeavingClientFreesItsPlace() throws IOException {
    stock(5000, 2000);
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 1, 1));
    try (Wire _ = blockedExport()) {
      assertProblem(call("POST /v1/export", ""), 429, "overloaded", "exports");
    }
    while (!client.metrics().text().contains("client_gone")) {
      pause(Duration.ofMillis(10));
    }
    assertThat(listed(exportWhole(""))).hasSize(5000);
  }

  @Test
  void aClientThatNeverReadsIsDropped() throws IOException {
    stock(5000, 2000);
    restart(new HttpLimits(10, 1 << 20, AMPLE, BRIEF, Duration.ofSeconds(2)), ReadLimits.DEFAULT);
    try (Wire blocked = blockedExport()) {
      awaitNoPins();
      assertThat(blocked.rest()).doesNotContain("\"done\"").doesNotEndWith("\r\n0\r\n\r\n");
    }
  }

  @Test
  void closingTheServerReleasesEveryExport() throws IOException {
    stock(5000, 2000);
    try (Wire _ = blockedExport();
        Export _ = client.export("")) {
      server.close();
      assertThat(service.pins).isEmpty();
    }
  }

  @Test
  void theClientGivesUpOnASilentNode() throws IOException {
    var mayGoOn = new CompletableFuture<Void>();
    service.onIndexUse =
        () -> {
          if (Thread.currentThread().getName().startsWith("exports")) {
            mayGoOn.join();
          }
        };
    service.onWrite = (_, _) -> new CompletableFuture<>();
    try (var hasty = new NodeClient(client.address(), Duration.ofSeconds(2));
        Export export = hasty.export("")) {
      assertThat(export.next().has("snapshot")).isTrue();
      assertThatThrownBy(export::next).isInstanceOf(HttpTimeoutException.class);
      assertThatThrownBy(() -> hasty.write("x")).isInstanceOf(HttpTimeoutException.class);
    } finally {
      mayGoOn.complete(null);
    }
  }

  @Test
  void aConnectionGoesOnAfterAnExport() throws IOException {
    try (Wire wire = connect()) {
      wire.send(
          Wire.request("POST /v1/export", "")
              + "POST /v1/export HTTP/1.0\r\nTessera-Proxy-Safe: exports\r\n\r\n");
      assertThat(wire.rest())
          .containsSubsequence("chunked", "\"done\"", "\r\n0\r\n\r\nHTTP/1.1 200")
          .as("HTTP/1.0 has no chunks")
          .endsWith("\"}\n{\"done\":true,\"count\":0}\n");
    }
  }

  /** An export whose client has read the headers and stopped. */
  private Wire blockedExport() throws IOException {
    Wire wire = connect().send(Wire.request("POST /v1/export", "", "Connection: close"));
    assertThat(wire.head().headers()).containsEntry("Content-Type", "application/x-ndjson");
    pause(BRIEF);
    assertThat(service.pins).hasSize(1);
    return wire;
  }

  /**
   * A cold JVM takes long to fill the buffers, and until then a slice would find the revocation.
   */
  private void awaitStandstill() {
    var slices = new AtomicInteger();
    service.onIndexUse = slices::incrementAndGet;
    boolean moved;
    do {
      boolean wasSlicing =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("exports"))
              .anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE);
      pause(Duration.ofSeconds(1));
      moved = slices.getAndSet(0) > 0 || wasSlicing;
    } while (moved);
  }

  private List<JsonNode> exportWhole(String request) throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    try (Export export = client.export(request)) {
      assertThat(export.refusal()).isEmpty();
      readInto(lines, export);
    }
    return lines;
  }

  private List<JsonNode> exportCut() throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    try (Export export = client.export("")) {
      assertThatThrownBy(() -> readInto(lines, export)).hasMessageContaining("cut short");
    }
    return lines;
  }

  private static void readInto(List<JsonNode> lines, Export export) throws IOException {
    for (JsonNode line = export.next(); line != null; line = export.next()) {
      lines.add(line);
    }
  }

  private static List<String> listed(List<JsonNode> lines) {
    return lines.stream()
        .filter(line -> line.has("listing"))
        .map(line -> line.at("/listing/id").stringValue())
        .toList();
  }
}
