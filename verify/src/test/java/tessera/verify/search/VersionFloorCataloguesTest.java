package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;

/** With a floor that rises among a feed's late versions, every answer is the oracle's. */
class VersionFloorCataloguesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 18));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    var random = new SplittableRandom(seed);
    RandomBatches batches =
        new RandomBatches(seed, 2 << (seed % 9))
            .withVersions(seed % 2 == 0 ? 1 : 0.7)
            .withRestores()
            .withDependentLines(0.1, true, _ -> true);
    try (Catalogue catalogue = new Catalogue(directory)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      long floor = 0;
      int refused = 0;
      for (int i = 1; i <= 300; i++) {
        long seq = catalogue.oracle.seq();
        catalogue.apply(batches.batch(4));
        refused += catalogue.oracle.seq() == seq ? 1 : 0;
        if (i % 10 == 0) {
          floor = Math.max(floor, batches.newestVersion() - 2 - random.nextInt(10));
          catalogue.raiseFloor(floor);
        }
        if (i % 150 == 0) {
          catalogue.restart();
        } else if (random.nextInt(20) == 0) {
          catalogue.mergeOnce();
        }
        Snapshot snapshot = catalogue.snapshot();
        comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
      }
      comparison.check();
      assertThat(refused).as("refused batches of 300").isBetween(10, 270);
    }
  }
}
