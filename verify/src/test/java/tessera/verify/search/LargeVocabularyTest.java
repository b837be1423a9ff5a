package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Prefixes, typos and synonyms among so many words, of so few letters, that a start has thousands
 * of completions and a word has dozens of near neighbours. The letters are those that plurals
 * change.
 */
class LargeVocabularyTest extends CatalogueFixture {
  private static final int LISTINGS = 20_000;
  private static final int REQUESTS = Integer.getInteger("requests", 200);
  private static final List<String> ALPHABETS =
      List.of("eeeesiyxfv", "eeeesiyxfv", "eeesi", "жжзи", "eeesж7𐐨");
  private static final List<String> REAL_WORDS =
      List.of(
          "knives",
          "knife",
          "women",
          "children",
          "batteries",
          "glasses",
          "hoodie",
          "bookshelves",
          "mice",
          "lenses",
          "refrigerators",
          "tomatoes",
          "iphone5",
          "10packs",
          "quizzes",
          "geese");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final RandomLeniency leniency = new RandomLeniency(random);
  private final RandomRequests requests = new RandomRequests(random, LISTINGS);

  @Test
  void answersAsTheOracleDoes() {
    catalogue.loadAsOneSegment(
        () -> IntStream.range(0, LISTINGS / 10_000).forEach(n -> put(n * 10_000, 10_000)));
    // The dead listings that these leave make the large segment worth a rewrite.
    for (int count = 4_000; count > 0; count /= 4) {
      put(random.nextInt(LISTINGS - count), count);
    }
    catalogue.setSynonyms(synonyms());
    Snapshot layered = catalogue.snapshot();
    catalogue.merge();
    List<Snapshot> layouts = List.of(layered, catalogue.snapshot());

    Comparison comparison = new Comparison(catalogue.oracle);
    for (int i = 0; i < REQUESTS; i++) {
      comparison.search(lenient(requests.search()), 3, () -> pick(layouts));
      if (i % 10 == 0) {
        ObjectNode export = lenient(requests.export());
        export.putArray("fields");
        comparison.export(export, 2, 3_000, () -> pick(layouts));
      }
    }
    comparison.check();
  }

  private void put(int first, int count) {
    StringBuilder lines = new StringBuilder();
    for (int n = first; n < first + count; n++) {
      ObjectNode operation = Json.object();
      operation
          .putObject("put")
          .put("id", "a" + n)
          .put("title", words(2))
          .put("description", words(3))
          .put("brand", "k" + random.nextInt(30))
          .put("price", random.nextInt(50))
          .put("popularity", random.nextInt(5_000));
      lines.append(operation).append('\n');
    }
    catalogue.apply(lines.toString().getBytes(UTF_8));
  }

  private ArrayNode synonyms() {
    ArrayNode rules = Json.object().arrayNode();
    for (int i = 0; i < 20; i++) {
      rules.addObject().putArray("words").add(word(2)).add(word(2) + " " + word(2)).add(words(1));
    }
    return rules;
  }

  private ObjectNode lenient(ObjectNode request) {
    if (random.nextInt(4) != 0) {
      request.remove(List.of("filter", "exclude"));
    }
    request.put("q", words(1 + random.nextInt(1 + random.nextInt(5))));
    leniency.loosen(request);
    return request;
  }

  private String words(int count) {
    return Stream.generate(
            () -> random.nextInt(8) == 0 ? pick(REAL_WORDS) : word(2 + random.nextInt(9)))
        .limit(count)
        .collect(Collectors.joining(" "));
  }

  private String word(int length) {
    int[] alphabet = pick(ALPHABETS).codePoints().toArray();
    return new String(
        random.ints(length, 0, alphabet.length).map(i -> alphabet[i]).toArray(), 0, length);
  }

  private <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }
}
