package tessera.server.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.KMeans;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** When a field is due for a codebook. */
class TrainingTest {
  private static final Schema BARE =
      Schema.listings().with("{\"look\": {\"type\": \"vector\", \"dimensions\": 2}}");
  private static final Field LOOK = BARE.vectorFields().getFirst();

  /** A catalogue in which a search finds so many of the ten nearest. */
  private static final class Finding implements VectorReads.Client {
    int found;

    @Override
    public Optional<JsonNode> search(JsonNode search) {
      ObjectNode answer = Json.MAPPER.createObjectNode();
      boolean isExact = search.at("/similar/effort").isString();
      for (int i = 0; i < 10; i++) {
        answer.withArrayProperty("hits").addObject().put("id", isExact || i < found ? i : -i);
      }
      return Optional.of(answer);
    }

    @Override
    public void export(JsonNode export, Consumer<JsonNode> lines) {
      lines.accept(Json.MAPPER.readTree("{\"listing\": {\"id\": \"a\"}}"));
    }

    @Override
    public void close() {}
  }

  @Test
  void atTwentyThousandVectorsAndAfterEachFourfoldGrowth() {
    assertThat(new TrainingPlan(BARE, LOOK, 19_999).isDue()).isFalse();
    TrainingPlan first = new TrainingPlan(BARE, LOOK, 20_000);
    assertThat(first.isDue()).isTrue();
    assertThat(first.isOverdue()).isFalse();
    Random random = new Random(1);
    var sample =
        Stream.generate(() -> new byte[] {127, (byte) random.nextInt(-127, 128)}).limit(1_200);
    Schema trained = BARE.withCodebook(LOOK, KMeans.train(sample.toList(), first.cells()));
    assertThat(new TrainingPlan(trained, LOOK, 60_000).isDue()).isFalse();
    assertThat(new TrainingPlan(trained, LOOK, 90_000).isDue()).isTrue();
  }

  @Test
  void allCodebooksTogetherStaySmallAtAnySize() {
    Schema wide = BARE.with("{\"wide\": {\"type\": \"vector\", \"dimensions\": 4096}}");
    assertThat(new TrainingPlan(wide, wide.vectorFields().getLast(), 400_000_000).cells())
        .isEqualTo((3 << 20) / 2 / 4096);
  }

  @Test
  void onceRecallHasFallenAndIsPoorButNotIfItAlwaysWas() throws IOException {
    assertThat(isStaleAfter(10, 8)).isTrue();
    assertThat(isStaleAfter(10, 9)).isFalse();
    assertThat(isStaleAfter(7, 7)).isFalse();
  }

  private static boolean isStaleAfter(int first, int later) throws IOException {
    RecallMeter meter = new RecallMeter(Duration.ZERO);
    Finding catalogue = new Finding();
    for (int found : new int[] {first, later}) {
      catalogue.found = found;
      meter.measureSome(new VectorReads(catalogue, LOOK), 1);
      assertThat(meter.recall()).hasValue(found / 10.0);
    }
    return meter.isStale();
  }
}
