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
import tools.jackson.databind.node.ObjectNode;

/** Writes of single attributes and of whole fields, late and tied, leave what the oracle says. */
class AttributeVersionsTest {
  private static final Schema SCHEMA =
      Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 18));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void afterEveryBatch(long seed, @TempDir Path directory) {
    RandomBatches batches =
        new RandomBatches(seed, 2 << (seed % 3))
            .withAttributes()
            .withVersions(seed % 2 == 0 ? 1 : 0.7)
            .withDependentLines(0.1, false, _ -> true);
    if (seed / 6 % 3 == 1) {
      batches.withRestores();
    } else if (seed / 6 % 3 == 2) {
      batches.withOrEqual();
    }
    ObjectNode search = Json.object();
    search.putArray("facets").add("specs").add("specs.colour");
    search.putObject("filter").putArray("specs.size.eu").add("a").add("ab").add("used");
    try (Catalogue catalogue = new Catalogue(directory, SCHEMA, SCHEMA, Long.MAX_VALUE)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      for (int i = 1; i <= 200; i++) {
        catalogue.apply(batches.batch(3));
        if (i == 100) {
          catalogue.restart();
        } else if (i % 15 == 0) {
          catalogue.mergeOnce();
        }
        Snapshot snapshot = catalogue.snapshot();
        comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> snapshot);
        comparison.search(search, 1, () -> snapshot);
      }
      comparison.check();
    }
  }
}
