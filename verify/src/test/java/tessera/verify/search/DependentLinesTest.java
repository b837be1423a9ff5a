package tessera.verify.search;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;

/** Batches with filters, amounts and preconditions leave what the oracle says they do. */
class DependentLinesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    int idCount = 4 << (seed % 7);
    RandomBatches plain = new RandomBatches(seed, idCount).withVersions(seed % 3 == 0 ? 0.5 : 0);
    RandomBatches dependent =
        new RandomBatches(~seed, idCount)
            .withVersions(seed % 3 == 0 ? 0.5 : 0)
            .withRestores()
            .withDependentLines(0.6, true, _ -> true);
    RandomRequests requests = new RandomRequests(seed, idCount);
    try (Catalogue catalogue = new Catalogue(directory)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      for (int i = 0; i < 60; i++) {
        catalogue.apply(i % 5 == 0 ? plain.batch(2 * idCount) : dependent.batch(6));
        if (i % 7 == 6) {
          catalogue.mergeOnce();
        } else if (i == 30) {
          catalogue.restart();
        }
        Snapshot snapshot = catalogue.snapshot();
        comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
        comparison.search(requests.search(), 2, () -> snapshot);
      }
      comparison.check();
    }
  }
}
