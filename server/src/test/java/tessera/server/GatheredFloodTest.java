package tessera.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.index.Refusal.Code;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.id.Token;
import tools.jackson.databind.JsonNode;

/** Costly searches that fill the partitions wait at their gatherer, and others pass them. */
class GatheredFloodTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final String SHOPPER = "{\"q\":\"kettle\"}";
  private static final String CHEAP = "{\"q\":\"kettle\",\"count_up_to\":\"all\"}";
  private static final String COSTLY = "{\"count_up_to\":\"all\"}";
  private static final int FLOOD = 40;

  private final CompletableFuture<Void> floodMayEnd = new CompletableFuture<>();
  private final AtomicInteger floodOut = new AtomicInteger();
  private final AtomicInteger failedTrials = new AtomicInteger();

  @Test
  void shoppersAndCheapCountsPassAndTheFloodIsAnsweredInTurn() throws IOException {
    stock(300, 0);
    service.partitions = new FloodedRow();
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 2, 100, 2));
    JsonNode cheap = ok(client.search(CHEAP));
    List<Wire> flood = new ArrayList<>();
    try {
      for (int i = 0; i < FLOOD; i++) {
        flood.add(connect().send(Wire.request("POST /v1/search", COSTLY)));
      }
      await("the flood", () -> service.pins.size() >= FLOOD && failedTrials.get() > 0);
      ok(client.search(SHOPPER));
      assertThat(ok(client.search(CHEAP))).isEqualTo(cheap);
      assertThat(floodOut).hasValueLessThan(FLOOD);
      floodMayEnd.complete(null);
      JsonNode costly = ok(client.search(COSTLY));
      for (Wire wire : flood) {
        assertThat(ok(wire.reply())).isEqualTo(costly);
      }
    } finally {
      for (Wire wire : flood) {
        wire.close();
      }
    }
    awaitNoPins();
  }

  private final class FloodedRow extends MirroredPartitions {
    FloodedRow() {
      super(service);
    }

    @Override
    public Load rowLoad() {
      return new Load(0, 100, 0, false);
    }

    @Override
    public CompletableFuture<byte[][]> ask(
        Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies) {
      CompletableFuture<Void> begun = completedFuture(null);
      if (!new String(bodies[0], ISO_8859_1).contains("kettle")) {
        if (kind == Ask.Kind.BRIEF_COUNT) {
          failedTrials.incrementAndGet();
          return failedFuture(Code.TOO_LARGE.because("it is costly"));
        }
        floodOut.incrementAndGet();
        begun = floodMayEnd;
      }
      return begun.thenCompose(_ -> super.ask(kind, snapshot, isNamedByClient, textHash, bodies));
    }
  }
}
