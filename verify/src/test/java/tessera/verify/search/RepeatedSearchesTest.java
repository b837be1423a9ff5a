package tessera.verify.search;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Searches that are repeated until the index keeps something for them: bitmaps of frequent ranges,
 * where terms are, what long lists have in common, and where the rank ladder falls in each segment.
 */
class RepeatedSearchesTest extends CatalogueFixture {
  private static final int LISTINGS = 50_000;
  private static final int BATCH = 10_000;

  /** Each word is in one listing in so many: bitmaps first, then long lists, then short ones. */
  private static final int[] ONE_IN = {2, 9, 14, 20, 28, 36, 40, 44, 300, 2_000};

  /** More than it takes for anything to be kept. */
  private static final int REPEATS = 40;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private Comparison comparison;

  @BeforeEach
  void load() {
    comparison = new Comparison(catalogue.oracle);
    catalogue.loadAsOneSegment(
        () -> {
          for (int first = 0; first < LISTINGS; first += BATCH) {
            put(first, BATCH, _ -> random.nextInt(200));
          }
        });
  }

  @Test
  void frequentRangesInSnapshotsThatTheirBitmapsPassedOver() {
    ObjectNode inStock = search("\"filter\":{\"stock\":{\"gt\":0}},\"count_up_to\":\"all\"");
    List<ObjectNode> searches =
        List.of(
            inStock,
            search("\"q\":\"w5\",\"filter\":{\"stock\":{\"gt\":0}},\"count_up_to\":\"all\""),
            search("\"q\":\"w9\",\"filter\":{\"stock\":{\"gt\":0},\"price\":{\"lte\":50}}"));
    repeat(searches, catalogue.snapshot());
    // The last is more than a bitmap reads of the journals in one step.
    for (int count : List.of(3, 300, 9_000)) {
      int first = random.nextInt(LISTINGS - count);
      List<Snapshot> snapshots = new ArrayList<>(List.of(catalogue.snapshot()));
      for (int stock : List.of(5, 0, 7)) {
        catalogue.apply(IntStream.range(first, first + count).mapToObj(n -> restock(n, stock)));
        snapshots.add(catalogue.snapshot());
      }
      catalogue.apply(IntStream.range(0, count).mapToObj(_ -> change()));
      snapshots.add(catalogue.snapshot());
      for (int i : List.of(1, 3, 2, 0, 4, 2, 1)) {
        repeat(searches, snapshots.get(i));
      }
    }
    comparison.check();
  }

  @Test
  void moreFrequentRangesThanASegmentHasBitmapsFor() {
    for (int round = 0; round < 14; round++) {
      ObjectNode search =
          search(
              "\"filter\":{\"price\":{\"gte\":%d}},\"count_up_to\":\"all\"".formatted(round % 7));
      repeat(List.of(search, search), catalogue.snapshot());
      catalogue.apply(IntStream.range(0, 200).mapToObj(_ -> change()));
    }
    comparison.check();
  }

  @Test
  @Tag("vectors")
  void commonWordsThatAreReadFurtherEachTime() {
    put(LISTINGS - 500, 9_000, _ -> random.nextInt(200));
    for (int i = 0; i < 40; i++) {
      String words =
          random
              .ints(2 + random.nextInt(3), 0, ONE_IN.length - 2)
              .mapToObj(word -> "w" + word)
              .collect(joining(" "));
      for (String rest : List.of("\"count_up_to\":3,\"limit\":1", "\"count_up_to\":\"all\"")) {
        ObjectNode search = search("\"q\":\"%s\",%s".formatted(words, rest));
        Snapshot snapshot = catalogue.snapshot();
        for (int again = 0; again < 4; again++) {
          comparison.search(search, 2, () -> snapshot);
        }
      }
      catalogue.apply(IntStream.range(0, 20).mapToObj(_ -> change()));
    }
    comparison.check();
  }

  @Test
  void termsWhileLargeSegmentsComeAndGo() {
    List<ObjectNode> searches =
        Stream.of("w8", "w9 w1", "w8 w0 w2", "n3 w8", "n4")
            .map(q -> search("\"q\":\"" + q + '"'))
            .toList();
    for (int round = 0; round < 6; round++) {
      Snapshot before = catalogue.snapshot();
      put(round * BATCH + BATCH / 2, BATCH, _ -> random.nextInt(200));
      repeat(searches, catalogue.snapshot());
      catalogue.merge();
      repeat(searches, catalogue.snapshot());
      repeat(searches, before);
    }
    comparison.check();
  }

  @Test
  void firstMatchesAmongSegmentsThatDifferInRank() {
    put(LISTINGS, 6_000, _ -> 1_000 + random.nextInt(3));
    put(LISTINGS + 6_000, 3_000, n -> n % 2 == 0 ? 1_001 : -1);
    put(LISTINGS + 9_000, 700, _ -> 100);
    Snapshot snapshot = catalogue.snapshot();
    for (String words : List.of("", "w0", "w1", "w5", "w0 w1")) {
      for (int count : List.of(0, 1, 170, 1_000, 7_501, 12_288, 13_000, 40_000)) {
        String body =
            "\"q\":\"%s\",\"count_up_to\":%d,\"facets\":[\"seller\"],\"limit\":%d"
                .formatted(words, count, 1 + count % 300);
        comparison.search(search(body), 3, () -> snapshot);
      }
    }
    comparison.check();
  }

  private void repeat(List<ObjectNode> searches, Snapshot snapshot) {
    for (int again = 0; again < REPEATS; again++) {
      searches.forEach(search -> comparison.search(search, 1, () -> snapshot));
    }
  }

  private void put(int first, int count, IntUnaryOperator popularity) {
    catalogue.apply(
        IntStream.range(first, first + count)
            .mapToObj(n -> RandomChanges.operation("put", listing(n, popularity.applyAsInt(n)))));
  }

  private ObjectNode listing(int number, int popularity) {
    StringBuilder title = new StringBuilder("n").append(number / BATCH);
    StringBuilder description = new StringBuilder();
    for (int word = 0; word < ONE_IN.length; word++) {
      if (random.nextInt(ONE_IN[word]) == 0) {
        (random.nextInt(3) == 0 ? title : description).append(" w").append(word);
      }
    }
    return Json.object()
        .put("id", id(number))
        .put("title", title.toString())
        .put("description", description.toString())
        .put("seller", "s" + random.nextInt(12))
        .put("price", random.nextInt(100))
        .put("stock", random.nextInt(4))
        .put("popularity", popularity);
  }

  private ObjectNode change() {
    int number = random.nextInt(LISTINGS);
    return switch (random.nextInt(3)) {
      case 0 -> RandomChanges.operation("delete", Json.object().put("id", id(number)));
      case 1 -> restock(number, random.nextInt(2));
      default ->
          RandomChanges.operation(
              "patch", Json.object().put("id", id(number)).put("price", random.nextInt(100)));
    };
  }

  private static ObjectNode restock(int number, int stock) {
    return RandomChanges.operation(
        "patch", Json.object().put("id", id(number)).put("stock", stock));
  }

  /** They have a long start in common, as ids made from URLs do. */
  private static String id(int number) {
    return "shop/listings/2027/" + Integer.toHexString(number * 0x9E3779B9);
  }

  private static ObjectNode search(String members) {
    return (ObjectNode) Json.parse("{" + members + ",\"fields\":[\"id\"]}");
  }
}
