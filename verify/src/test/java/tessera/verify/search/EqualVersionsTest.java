package tessera.verify.search;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;

/** Among few listings versions often tie, and {@code or_equal} then does what the oracle says. */
class EqualVersionsTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    RandomBatches batches =
        new RandomBatches(seed, 2 << (seed % 3))
            .withVersions(seed % 2 == 0 ? 1 : 0.8)
            .withOrEqual()
            .withRestores()
            .withDependentLines(0.1, true, _ -> true);
    try (Catalogue catalogue = new Catalogue(directory)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      for (int i = 1; i <= 300; i++) {
        catalogue.apply(batches.batch(4));
        if (i == 150) {
          catalogue.restart();
        } else if (i % 20 == 0) {
          catalogue.mergeOnce();
        }
        Snapshot snapshot = catalogue.snapshot();
        comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
      }
      comparison.check();
    }
  }
}
