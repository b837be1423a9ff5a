package tessera.verify.search;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.read.Snapshot;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRequests;

/** Random requests get the oracle's answer at every snapshot of a random history of segments. */
@Tag("vectors")
class SmallCataloguesTest extends CatalogueFixture {

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int idCount = 4 << (seed % 8);
    RandomBatches batches = new RandomBatches(seed, idCount).withVersions(seed % 3 == 0 ? 0.3 : 0);
    List<Snapshot> history = new ArrayList<>(List.of(catalogue.snapshot()));
    for (int i = 0; i < 30; i++) {
      if (random.nextInt(5) == 0) {
        catalogue.mergeOnce();
      } else if (random.nextInt(12) == 0) {
        catalogue.setSynonyms(new RandomLeniency(random).synonyms());
      } else {
        catalogue.apply(batches.batch(idCount / 2));
      }
      history.add(catalogue.snapshot());
    }

    RandomRequests requests = new RandomRequests(seed, idCount);
    Comparison comparison = new Comparison(catalogue.oracle);
    for (int i = 0; i < 100; i++) {
      Snapshot snapshot = pick(history, random);
      // Views of one seq differ only by merges.
      List<Snapshot> alike =
          history.stream().filter(s -> s.token().equals(snapshot.token())).toList();
      comparison.get(requests.id(), snapshot);
      comparison.search(requests.search(), Integer.MAX_VALUE, () -> pick(alike, random));
      comparison.search(requests.search(), 4, () -> pick(history, random));
      comparison.gets(requests.gets(), snapshot);
      comparison.search(requests.page(), Integer.MAX_VALUE, () -> pick(alike, random));
      comparison.search(requests.page(), 4, () -> pick(history, random));
      comparison.export(
          requests.export(),
          1 + random.nextInt(3),
          1 + random.nextInt(40),
          () -> pick(alike, random));
    }
    comparison.check();
  }

  private static Snapshot pick(List<Snapshot> snapshots, SplittableRandom random) {
    return snapshots.get(random.nextInt(snapshots.size()));
  }
}
