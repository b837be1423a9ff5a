package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Tessera;
import tessera.kafka.SinkHistory;

/** The sink between a simulated Kafka and a real cluster. -Dtessera.sinkSeeds runs more seeds. */
@Timeout(900)
class KafkaModelIT {
  private static final int SEEDS = Integer.getInteger("tessera.sinkSeeds", 32);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theIndexEndsAsTheFoldOfTheTopicAndAReplayUndoesNothing(
      int partitions, @TempDir Path directory) throws Exception {
    try (var bed = new Testbed(directory, partitions, 1, Testbed.limits(15, 300, 0));
        Tessera client = Tessera.connect(bed.addresses());
        var threads = Executors.newFixedThreadPool(32)) {
      List<Executable> checks = new ArrayList<>();
      for (int i = 0; i < (partitions == 1 ? SEEDS : SEEDS / 4); i++) {
        long seed = 1_000_000L * partitions + i;
        Future<?> run = threads.submit(() -> new SinkHistory(seed, bed.addresses(), client).run());
        checks.add(() -> assertThatCode(run::get).as("seed %d", seed).doesNotThrowAnyException());
      }
      assertAll(checks);
    }
  }
}
