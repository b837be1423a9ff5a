package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRankings;
import tessera.verify.random.RandomRefinements;
import tessera.verify.random.RandomVectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A catalogue gets a vector field, a codebook and then another, under writes and merges. Every
 * snapshot answers as the oracle does, with all else that a search may ask, in any partitions.
 */
class SimilarSearchesTest {
  private static final int REQUESTS = Integer.getInteger("requests", 25);

  static LongStream seeds() {
    return LongStream.range(Long.getLong("first", 0), Long.getLong("seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoes(long seed, @TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    int idCount = 64 << (seed % 6);
    String definition =
        "{\"look\": {\"type\": \"vector\", \"dimensions\": %d}}"
            .formatted(List.of(3, 16, 70, 2, 33).get((int) (seed % 5)));
    Schema first = RandomRefinements.SCHEMA;
    Schema wider = first.with(definition);
    Field look = wider.vectorFields().getFirst();
    RandomBatches batches = new RandomBatches(seed, idCount);
    RandomRefinements reads = new RandomRefinements(random, idCount);
    RandomRankings rankings = new RandomRankings(random, idCount);
    RandomVectors vectors = new RandomVectors(random, look);
    try (Catalogue catalogue =
        new Catalogue(directory, first, wider, seed % 4 == 3 ? 0 : Long.MAX_VALUE)) {
      Comparison comparison =
          new Comparison(catalogue.oracle)
              .alsoInPartitions(List.of(3, 2, 16).get((int) (seed % 3)));
      catalogue.setRanking(rankings.stored());
      List<Snapshot> history = new ArrayList<>();
      for (int round = 0; round < 5; round++) {
        catalogue.apply(batches.batch(2 * idCount));
        List<String> ids =
            catalogue
                .oracle
                .export(catalogue.oracle.seq(), Json.object())
                .map(listing -> listing.path("id").stringValue())
                .toList();
        boolean takesAnything = round == 0;
        Runnable write =
            () ->
                catalogue.apply(
                    Stream.generate(() -> change(pick(ids, random), takesAnything, vectors))
                        .limit(idCount / 2));
        write.run();
        write.run();
        history.add(catalogue.snapshot());
        Codebook codebook = round % 2 == 0 ? null : vectors.codebook(round == 1 ? 9 : 2_000);
        if (round == 0) {
          catalogue.addFields(definition);
        } else if (codebook != null) {
          catalogue.setCodebook(look, codebook);
          catalogue.mergeOnce();
          write.run();
        }
        catalogue.merge();
        if (round > 0) {
          write.run();
        }
        Snapshot newest = catalogue.snapshot();
        if (codebook != null) {
          assertThat(newest.index().schema()).isEqualTo(wider.withCodebook(look, codebook));
        }
        for (int i = 0; i < REQUESTS; i++) {
          Snapshot snapshot = round == 0 || i % 5 > 0 ? newest : history.getLast();
          ObjectNode search = i % 3 == 0 ? plainSearch(random) : reads.search();
          vectors.addTo(
              i % 2 == 0 ? rankings.vary(search) : search, () -> Json.tree(pick(ids, random)));
          comparison.search(search, 3, () -> snapshot);
          Snapshot older = pick(history, random);
          comparison.get(pick(ids, random), older);
        }
        ObjectNode export = Json.object();
        export.putObject("filter").putObject("look").put("exists", round != 2);
        comparison.export(export, 2, 50, () -> newest);
        comparison.check();
      }
      catalogue.restart();
      Snapshot recovered = catalogue.snapshot();
      comparison.search(
          vectors.addTo(plainSearch(random), () -> Json.tree("none")), 3, () -> recovered);
      comparison.check();
    }
  }

  /** Most random searches leave few listings, and these leave many. */
  private static ObjectNode plainSearch(SplittableRandom random) {
    ObjectNode search = Json.object().put("scores", true).put("limit", 1 + random.nextInt(40));
    if (random.nextBoolean()) {
      search.putArray("fields").add("look");
    }
    if (random.nextBoolean()) {
      search.putObject("filter").putObject("stock").put("gte", random.nextInt(12));
      ObjectNode facet = search.putArray("facets").addObject().put("field", "stock");
      facet.put("buckets", 4).put("ignore_own_filter", true);
    }
    if (random.nextBoolean()) {
      search.put("distinct", List.of("brand", "tags", "stock").get(random.nextInt(3)));
    }
    if (search.get("limit").intValue() % 3 == 0) {
      search.put("score", "exp(3 * similar) - price / 100 + rank");
      search.putArray("candidates").addObject().putArray("positions").add(2).add(5);
    }
    return search;
  }

  private static ObjectNode change(String id, boolean takesAnything, RandomVectors vectors) {
    ObjectNode listing = Json.object().put("id", id);
    int draw = vectors.random().nextInt(12);
    if (draw < 2) {
      listing.put(draw == 0 ? "popularity" : "stock", vectors.random().nextInt(12));
    } else {
      JsonNode none = takesAnything ? Json.parse("[1, \"x\"]") : Json.parse("null");
      listing.set("look", draw == 2 ? none : vectors.value());
    }
    ObjectNode line = Json.object().set(draw == 3 ? "put" : "patch", listing);
    return draw % 4 == 3 ? line.put("version", vectors.random().nextInt(100)) : line;
  }

  private static <T> T pick(List<T> pool, SplittableRandom random) {
    return pool.get(random.nextInt(pool.size()));
  }
}
