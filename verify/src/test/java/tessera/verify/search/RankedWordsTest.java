package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Several large segments, whose words, sellers and prices go with rank, so that a stretch of docs
 * has far more members of a list than its size suggests. Several threads search them, and each cuts
 * other searches short in between, at any yield point or byte.
 */
class RankedWordsTest extends CatalogueFixture {
  private static final int LISTINGS = 150_000;
  private static final int BATCH = 10_000;
  private static final int RANKS = 1_000;
  private static final int THREADS = 4;
  private static final int SEARCHES_EACH = Integer.getInteger("requests", 30);
  private static final String LETTERS = "bdfg";

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));

  @Test
  void answersAsTheOracleDoes() {
    catalogue.loadAsOneSegment(() -> put(0, 70_000));
    put(70_000, LISTINGS);
    catalogue.merge();
    catalogue.setSynonyms(Json.parse("[{\"words\":[\"sofa\",\"couch\"]}]"));
    assertThat(catalogue.segments().get(1).listings()).isGreaterThan(30_000);
    Snapshot snapshot = catalogue.snapshot();

    Comparison comparison = new Comparison(catalogue.oracle);
    List<SplittableRandom> shoppers =
        IntStream.range(0, THREADS).mapToObj(_ -> random.split()).toList();
    int cutShort = shoppers.parallelStream().mapToInt(own -> shop(own, comparison, snapshot)).sum();
    assertThat(cutShort).isGreaterThan(THREADS * SEARCHES_EACH / 8);
    comparison.check();
  }

  /** Returns how many searches it has cut short. */
  private static int shop(SplittableRandom random, Comparison comparison, Snapshot snapshot) {
    int cutShort = 0;
    for (int i = 0; i < SEARCHES_EACH; i++) {
      comparison.search(search(random), 2, () -> snapshot);
      if (random.nextBoolean()) {
        int atYieldPoint = 1 + random.nextInt(1 << random.nextInt(9));
        int atByte = random.nextInt(1 << random.nextInt(12));
        cutShort += comparison.abandon(search(random), snapshot, atYieldPoint, atByte) ? 1 : 0;
      }
    }
    return cutShort;
  }

  private static ObjectNode search(SplittableRandom random) {
    String noun = pick(random, "sofa", "sofa", "touch", "stool", "");
    String start = word(random).substring(0, pick(random, 1, 1, 1, 2, 4));
    ObjectNode search = Json.object().put("q", noun + " " + start).put("prefix", true);
    search.put("typos", noun.equals("touch")).putArray("fields");
    if (random.nextInt(3) > 0) {
      search.put("count_up_to", "all");
    }
    if (random.nextInt(3) > 0) {
      search.putArray("facets").add("seller");
    }
    switch (random.nextInt(8)) {
      case 0 -> search.put("sort", "price:asc");
      case 1 -> search.putObject("filter").putArray("seller").add("s8").add("s9");
      case 2 -> search.put("q", "").putObject("filter").putObject("price").put("gte", 100);
      default -> {}
    }
    return search;
  }

  private void put(int from, int to) {
    for (int first = from; first < to; first += BATCH) {
      catalogue.apply(IntStream.range(first, first + BATCH).mapToObj(this::listing));
    }
  }

  private ObjectNode listing(int id) {
    int rank = random.nextInt(RANKS);
    String noun =
        rank >= 0.78 * RANKS
            ? pick(random, "sofa", "couch", "couch", "couch", "pouch")
            : rank < 0.2 * RANKS ? "stool" : "chair";
    ObjectNode listing = Json.object().put("id", id).put("title", noun + " " + word(random));
    listing.put("popularity", rank).put("seller", "s" + rank * 10 / RANKS);
    return RandomChanges.operation("put", listing.put("price", rank + random.nextInt(50)));
  }

  private static String word(SplittableRandom random) {
    StringBuilder word = new StringBuilder();
    for (int i = 0; i < 6; i++) {
      word.append(LETTERS.charAt(random.nextInt(i == 0 ? 3 : LETTERS.length())));
    }
    return word.toString();
  }

  @SafeVarargs
  private static <T> T pick(SplittableRandom random, T... pool) {
    return pool[random.nextInt(pool.length)];
  }
}
