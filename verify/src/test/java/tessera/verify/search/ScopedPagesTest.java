package tessera.verify.search;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomFields;
import tools.jackson.databind.node.ObjectNode;

/**
 * A few texts recur under many scopes, phrases and fields, in segments large enough to be cached.
 * So each search meets what the same words have left behind under other conditions.
 */
class ScopedPagesTest {
  private static final int LISTINGS = 20_000;
  private static final int WORDS = 400;

  private SplittableRandom random = new SplittableRandom();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoes(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    Schema schema = RandomFields.withExtraLists(Schema.listings(), seed);
    RandomFields fields = new RandomFields(random, schema);
    List<String> texts = Stream.generate(this::text).limit(6).toList();
    try (Catalogue catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE)) {
      Comparison comparison = new Comparison(catalogue.oracle);
      catalogue.loadAsOneSegment(
          () ->
              IntStream.range(0, 2)
                  .forEach(half -> put(catalogue, half * LISTINGS / 2, LISTINGS / 2)));
      for (int round = 0; round < 2; round++) {
        put(catalogue, random.nextInt(LISTINGS), 1_500);
        Snapshot snapshot = catalogue.snapshot();
        for (int i = 0; i < 120; i++) {
          ObjectNode anywhere = search(texts.get(random.nextInt(texts.size())));
          ObjectNode search = i % 6 == 0 ? fields.choose(anywhere) : anywhere;
          if (i % 5 == 0) {
            comparison.abandon(search, snapshot, 1 + random.nextInt(20), Integer.MAX_VALUE);
          }
          comparison.search(search, 2, () -> snapshot);
        }
      }
      comparison.check();
    }
  }

  /** Its first words are common, so that they are a phrase of some listings. */
  private String text() {
    return words(2, 6) + " " + words(1, 40) + " " + words(random.nextInt(3), 2 * WORDS);
  }

  private ObjectNode search(String text) {
    ObjectNode search = Json.object().put("preset", "shopper").put("q", text);
    String phrase =
        Stream.of(text.split(" ", -1)).limit(random.nextInt(2, 4)).collect(joining(" "));
    for (String member : List.of("scope", "scope", "filter")) {
      ObjectNode entries = search.withObjectProperty(member);
      switch (random.nextInt(9)) {
        case 0, 1 -> entries.put("category", "c" + skewed(6));
        case 2 -> entries.put("seller", "s" + skewed(2_000));
        case 3 ->
            entries.putObject(random.nextBoolean() ? "title" : "description").put("phrase", phrase);
        case 4 -> entries.putObject("price").put("lt", random.nextInt(100));
        case 5 -> search.put("q", '"' + phrase + '"' + text.substring(phrase.length()));
        default -> {}
      }
    }
    search.putArray("facets").addObject().put("field", "category").put("ignore_own_filter", true);
    search.putArray("fields");
    return random.nextInt(3) == 0
        ? search.put("sort", random.nextBoolean() ? "best_match" : "price:asc")
        : search;
  }

  private void put(Catalogue catalogue, int first, int count) {
    catalogue.apply(
        IntStream.range(first, first + count)
            .mapToObj(n -> RandomChanges.operation("put", listing(n))));
  }

  private ObjectNode listing(int number) {
    return Json.object()
        .put("id", "l" + number)
        .put("title", words(3, WORDS))
        .put("description", words(4, WORDS))
        .put("category", "c" + skewed(6))
        .put("seller", "s" + skewed(2_000))
        .put("price", random.nextInt(100))
        .put("popularity", random.nextInt(1_000));
  }

  /** Each is a typo of several others. */
  private String words(int count, int among) {
    return IntStream.generate(() -> skewed(among))
        .limit(count)
        .mapToObj(
            n -> "w%1$c%1$c%2$c%2$c%3$c".formatted('a' + n % 10, 'a' + n / 10 % 10, 'a' + n / 100))
        .collect(joining(" "));
  }

  private int skewed(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
