package tessera.server;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Ask;
import tessera.cluster.gather.ExportShare;
import tessera.index.Refusal.Code;
import tessera.server.http.HttpLimits;
import tessera.server.read.ReadLimits;
import tessera.store.id.Token;

/** An export that has begun outlasts a partition's passing refusals. */
class GatheredExportTest extends ServerFixture {
  private static final Duration AMPLE = Duration.ofSeconds(60);
  private static final String WHOLE = Wire.request("POST /v1/export", "", "Connection: close");
  private static final String DONE = "\"done\":true,\"count\":300";

  private final AtomicInteger waves = new AtomicInteger();
  private final List<ByteBuffer> asksOfSound = new CopyOnWriteArrayList<>();
  private volatile int refusing;
  private volatile IntFunction<Optional<Code>> refusalOfWave = _ -> Optional.empty();

  @BeforeEach
  void partition() throws IOException {
    stock(300, 1_000);
    service.partitions = new TwoPartitions();
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, AMPLE, 1, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void passingRefusalsChangeNoLine(int partition) throws IOException {
    refusing = partition;
    List<String> undisturbed = export();
    assertThat(undisturbed.getLast()).contains(DONE);
    for (Code code : List.of(Code.OVERLOADED, Code.LAGGING)) {
      waves.set(0);
      asksOfSound.clear();
      refusalOfWave = wave -> Optional.of(code).filter(_ -> wave % 3 != 0);
      List<String> lines = export();
      assertThat(lines.getLast()).contains(DONE);
      assertThat(lines).isEqualTo(undisturbed);
      assertThat(asksOfSound)
          .as("asks of the sound partition")
          .hasSizeGreaterThan(1)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aPinThatIsRevokedDuringRefusalsIsRenewed() throws IOException {
    refusalOfWave =
        wave -> {
          if (wave == 5) {
            service.revokePins();
          }
          return Optional.of(Code.OVERLOADED).filter(_ -> wave >= 4 && wave <= 6);
        };
    assertThat(export().getLast()).contains(DONE);
    assertThat(waves).hasValueGreaterThan(6);
  }

  @Test
  void anExpiredSnapshotCutsItAtOnce() throws IOException {
    refusalOfWave = _ -> Optional.of(Code.SNAPSHOT_EXPIRED);
    assertThat(export().getLast()).contains("snapshot_expired");
    assertThat(waves).hasValue(1);
  }

  @Test
  void aLastingRefusalCutsItAfterFewAsks() throws IOException {
    refusalOfWave = _ -> Optional.of(Code.OVERLOADED);
    assertThat(export().getLast()).contains("overloaded");
    assertThat(waves).hasValueBetween(2, 40);
    awaitNoPins();
  }

  @Test
  void aClientThatLeavesEndsTheAsking() throws IOException {
    refusalOfWave = _ -> Optional.of(Code.OVERLOADED);
    try (Wire _ = connect().send(WHOLE)) {
      await("a second try", () -> waves.get() > 1);
    }
    awaitNoPins();
    assertThat(waves).hasValueLessThan(25);
  }

  @Test
  void decidingWhatItsWordsMatchHasNoDeadline() throws IOException {
    service.partitions = new TwoPartitions();
    restart(HttpLimits.DEFAULT, new ReadLimits(AMPLE, Duration.ZERO, 1, 1, 2));
    String body = "{\"q\":\"kettle\",\"typos\":true}";
    try (Wire wire = connect().send(Wire.request("POST /v1/export", body, "Connection: close"))) {
      assertThat(wire.rest()).contains(DONE);
    }
  }

  private List<String> export() throws IOException {
    try (Wire wire = connect().send(WHOLE)) {
      return wire.rest().lines().filter(line -> line.startsWith("{")).toList();
    }
  }

  /** This node is the first, and the second is empty. The waves of one are counted and refused. */
  private final class TwoPartitions extends MirroredPartitions {
    TwoPartitions() {
      super(service);
    }

    @Override
    public CompletableFuture<byte[][]> ask(
        Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies) {
      if (bodies[1 - refusing] != null) {
        asksOfSound.add(ByteBuffer.wrap(bodies[1 - refusing]));
      }
      Optional<Code> refusal =
          bodies[refusing] == null
              ? Optional.empty()
              : refusalOfWave.apply(waves.incrementAndGet());
      if (refusal.isPresent()) {
        return failedFuture(refusal.get().because("a partition refuses"));
      }
      byte[] empty = BytesRef.deepCopyOf(new ExportShare().end(true)).bytes;
      return own.join()
          .answer(new Ask(kind, 0, snapshot, bodies[bodies[0] == null ? 1 : 0]))
          .thenApply(reply -> new byte[][] {reply, kind == Ask.Kind.EXPORT ? empty : reply});
    }
  }
}
