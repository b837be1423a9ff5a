package tessera.verify.search;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRankings;
import tessera.verify.random.RandomRefinements;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.node.ObjectNode;

/** Each of the {@link RandomRankings}, with all else that a search may ask. */
class RandomRankingsTest {
  private static final int REQUESTS = Integer.getInteger("requests", 60);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoesInAnyNumberOfPartitions(long seed, @TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    int idCount = 32 << (seed % 6);
    var batches = new RandomBatches(seed, idCount);
    var plain = new RandomRequests(random, idCount);
    var refined = new RandomRefinements(random, idCount);
    var rankings = new RandomRankings(random, idCount);
    Schema schema = RandomRefinements.SCHEMA;
    try (Catalogue catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE)) {
      Comparison comparison =
          new Comparison(catalogue.oracle)
              .alsoInPartitions(List.of(3, 16, 1).get((int) ((seed + seed / 6) % 3)));
      for (int round = 0; round < 3; round++) {
        catalogue.setRanking(rankings.stored());
        catalogue.apply(batches.batch(2 * idCount));
        Snapshot before = catalogue.snapshot();
        catalogue.apply(refined.batch(idCount));
        catalogue.apply(batches.batch(idCount));
        Snapshot snapshot = catalogue.snapshot();
        for (int i = 0; i < REQUESTS; i++) {
          ObjectNode search = rankings.vary(i % 3 == 0 ? refined.search() : plain.page());
          // Some go on in a newer snapshot.
          var snapshots = List.of(i % 5 == 0 ? before : snapshot).iterator();
          comparison.search(search, 6, () -> snapshots.hasNext() ? snapshots.next() : snapshot);
        }
        comparison.check();
      }
    }
  }
}
