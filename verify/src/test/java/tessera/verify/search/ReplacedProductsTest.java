package tessera.verify.search;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;

/** Late messages that replace a product, among other writes, leave what the oracle says. */
class ReplacedProductsTest {
  private static final Schema SCHEMA =
      Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    RandomBatches batches =
        new RandomBatches(seed, 4 << (seed % 5))
            .withVersions(seed % 3 == 0 ? 0.7 : 1)
            .withDependentLines(0.1, true, _ -> true)
            .withProducts(0.5);
    if (seed % 2 == 0) {
      batches.withRestores().withRestoredFilters();
    } else {
      batches.withOrEqual();
    }
    if (seed >= 16) {
      batches.withAttributes();
    }
    try (Catalogue catalogue = new Catalogue(directory, SCHEMA, SCHEMA, Long.MAX_VALUE)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      for (int i = 1; i <= 150; i++) {
        catalogue.apply(batches.batch(5));
        if (i == 75) {
          catalogue.restart();
        } else if (i % 10 == 0) {
          catalogue.mergeOnce();
        } else if (seed % 4 < 2 && i % 12 == 1) {
          catalogue.raiseFloor(Math.max(0, batches.newestVersion() - 6));
        }
        Snapshot snapshot = catalogue.snapshot();
        comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
      }
      comparison.check();
    }
  }
}
