package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tessera.cluster.net.Encryption;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.read.Snapshot;

/** An export that nobody may or will read ends, wherever it is, and gives back all that it took. */
class ExportEndingsTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final String WHOLE = Wire.request("POST /v1/export", "", "Connection: close");

  @Test
  void aClientThatLeavesJustAsItsWaitEndsTakesNoSlot() throws IOException {
    stock(3, 0);
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 1, 1));
    var usual = service.onRead;
    var granted = new CompletableFuture<Snapshot>();
    var loopIsHeld = new CompletableFuture<Void>();
    var loopMayGoOn = new CompletableFuture<Void>();
    List<Wire> wires = new ArrayList<>();
    try {
      // Connections are dealt to the loops in turn, so the first and the last share one.
      while (wires.size() <= Runtime.getRuntime().availableProcessors()) {
        wires.add(connect());
        ok(wires.getLast().send(Wire.request("GET /health/live", "")).reply());
      }
      service.onRead = _ -> granted;
      wires.getFirst().send(WHOLE);
      await("the export to wait", () -> granted.getNumberOfDependents() > 0);
      service.onRead =
          terms -> {
            loopIsHeld.complete(null);
            loopMayGoOn.join();
            return usual.apply(terms);
          };
      wires.getLast().send(Wire.request("GET /v1/search", ""));
      loopIsHeld.join();
      wires.getFirst().close();
      granted.complete(service.pin(1));
      loopMayGoOn.complete(null);
      ok(wires.getLast().reply());
    } finally {
      loopMayGoOn.complete(null);
      for (Wire wire : wires) {
        wire.close();
      }
    }
    awaitNoPins();
    await("its slot", () -> server.held().get("exports") == 0);
    try (Wire wire = connect().send(WHOLE)) {
      assertThat(wire.rest()).contains("\"done\":true");
    }
  }

  @Test
  void slowPlanningHoldsUpNoOtherExportAndEndsWithItsClient() throws IOException {
    stock(2_000, 0);
    heavyCores = 1;
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 1, 2));
    var checks = new AtomicInteger();
    service.onRevocationCheck =
        () -> {
          if (Thread.currentThread().getName().startsWith("exports") && isPlanning()) {
            checks.incrementAndGet();
            pause(Duration.ofMillis(1));
          }
        };
    String lacking = String.join(",", Collections.nCopies(400, "{\"title\":{\"exists\":false}}"));
    // Whether typos count is decided while planning, by counting the matches in the scope.
    String slow = "{\"q\":\"kettle\",\"typos\":true,\"scope\":{\"$or\":[" + lacking + "]}}";
    try (Wire _ = connect().send(Wire.request("POST /v1/export", slow))) {
      await("it to be well into its planning", () -> checks.get() > 20);
      try (Wire other = connect().send(WHOLE)) {
        assertThat(other.rest()).contains("\"done\":true");
      }
      ok(client.search("{\"limit\":1000}"));
      assertThat(service.pins).hasSize(1);
    }
    awaitNoPins();
  }

  @Test
  void revokingItsKeyCutsItWithTheReason() throws IOException {
    stock(5_000, 2_000);
    ApiKey key = ApiKey.generate("feed", Access.EXPORT);
    var keys = new ApiKeyPolicy(List.of(key));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    restart(
        new ListenerSettings(anyPort, Encryption.NONE, keys, Optional::empty, Optional.empty()));
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/export", "", "Authorization: Bearer " + key.secret()));
      assertThat(wire.head().status()).isEqualTo(200);
      keys.replace(List.of());
      awaitNoPins();
      assertThat(wire.rest())
          .contains("\"status\":401", "revoked")
          .doesNotContain("\"done\"")
          .doesNotEndWith("\r\n0\r\n\r\n");
    }
  }

  @Test
  void aLongOneIsParsedOffTheLoop() throws IOException {
    stock(3, 0);
    Set<String> parsers = ConcurrentHashMap.newKeySet();
    service.onRevocationCheck = () -> parsers.add(Thread.currentThread().getName());
    String text = "{\"q\":\"" + "kettle ".repeat(1_000) + "\"";
    assertInvalid(call("POST /v1/export", text + ",\"part\":7}"), "part");
    assertThat(parsers).anyMatch(name -> name.startsWith("long-export"));
    try (Wire wire = connect()) {
      wire.send(Wire.request("POST /v1/export", text + "}", "Connection: close"));
      assertThat(wire.rest()).contains("\"done\":true,\"count\":3");
    }
  }

  private static boolean isPlanning() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("plan")));
  }
}
