package tessera.verify.search;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRefinements;
import tools.jackson.databind.node.ObjectNode;

/** Each of the {@link RandomRefinements}, with the others and with all else that a read may ask. */
class RefinedSearchesTest {
  private static final int REQUESTS = Integer.getInteger("requests", 60);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 9));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoesInAnyNumberOfPartitions(long seed, @TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    int idCount = 16 << (seed % 9);
    RandomBatches batches = new RandomBatches(seed, idCount);
    RandomRefinements reads = new RandomRefinements(random, idCount);
    Schema schema = RandomRefinements.SCHEMA;
    try (Catalogue catalogue =
        new Catalogue(directory, schema, schema, seed % 4 == 3 ? 0 : Long.MAX_VALUE)) {
      Comparison comparison =
          new Comparison(catalogue.oracle)
              .alsoInPartitions(List.of(1, 3, 16).get((int) ((seed + seed / 9) % 3)));
      if (seed % 2 == 0) {
        catalogue.setSynonyms(new RandomLeniency(random).synonyms());
      }
      // Each is put to every snapshot, so that it meets what it left in the caches.
      List<ObjectNode> recurring = Stream.generate(reads::search).limit(REQUESTS / 3).toList();
      for (int round = 0; round < 3; round++) {
        for (int i = 0; i < 4; i++) {
          catalogue.apply(batches.batch(idCount));
        }
        catalogue.apply(reads.batch(2 * idCount));
        if (random.nextBoolean()) {
          catalogue.mergeOnce();
        }
        Snapshot snapshot = catalogue.snapshot();
        for (int i = 0; i < REQUESTS; i++) {
          ObjectNode search = i < recurring.size() ? recurring.get(i) : reads.search();
          if (i % 8 == 0) {
            comparison.abandon(search, snapshot, 1 + random.nextInt(12), Integer.MAX_VALUE);
            ObjectNode export = reads.export();
            comparison.export(export, 2, 50, () -> snapshot);
          }
          comparison.search(search, 4, () -> snapshot);
        }
        Partitions partitions = Partitions.byHash(snapshot.index(), 3);
        for (int i = 0; i < REQUESTS / 8; i++) {
          PartitionedReadsTest.compareExport(snapshot, partitions, reads.export());
        }
        comparison.check();
      }
    }
  }
}
