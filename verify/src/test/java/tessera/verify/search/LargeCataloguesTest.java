package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.index.segment.LiveSegment;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Catalogues large enough for every kind of postings list, for sort prefixes and their fallback,
 * and for more matches than a search remembers.
 */
@Tag("vectors")
class LargeCataloguesTest extends CatalogueFixture {
  private static final int LISTINGS = 70_000;
  private static final int SELLERS = 400;
  private static final int REQUESTS = Integer.getInteger("requests", 150);

  enum Ranks {
    SPREAD,
    ALL_TIED
  }

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final RandomBatches batches = new RandomBatches(random.nextLong(), LISTINGS);
  private final RandomRequests requests = new RandomRequests(random.nextLong(), LISTINGS);

  @ParameterizedTest
  @EnumSource
  void answersAsTheOracleDoes(Ranks ranks) {
    catalogue.loadAsOneSegment(
        () -> IntStream.range(0, LISTINGS / 10_000).forEach(n -> put(n * 10_000, 10_000, ranks)));
    for (int count = 6_000; count > 0; count /= 2) {
      put(random.nextInt(LISTINGS - count), count, ranks);
    }
    Snapshot unpatched = catalogue.snapshot();
    patchPricesAndStock(60_000);
    Snapshot layered = catalogue.snapshot();
    assertThat(patchedInPlace(layered)).isGreaterThan(10_000);
    var segments = catalogue.segments();
    catalogue.merge();
    assertThat(catalogue.segments()).isNotEqualTo(segments);
    List<Snapshot> layouts = List.of(layered, layered, catalogue.snapshot());

    Comparison comparison = new Comparison(catalogue.oracle);
    for (int i = 0; i < REQUESTS; i++) {
      comparison.search(search(), 3, () -> pick(layouts));
      Snapshot sorted = i % 4 == 0 ? unpatched : layered;
      comparison.search(sortedByPatchedField(), 4, () -> sorted);
      if (i % 15 == 0) {
        ObjectNode export = widen(requests.export());
        export.putArray("fields");
        comparison.export(export, 1 + i % 2, 5_000, () -> pick(layouts));
      }
    }
    comparison.check();
  }

  private void put(int first, int count, Ranks ranks) {
    StringBuilder lines = new StringBuilder();
    for (int n = first; n < first + count; ) {
      ObjectNode operation = batches.operation();
      if (operation.get("put") instanceof ObjectNode listing) {
        batches.setPriceOrStock(listing.put("id", "a" + n++));
        shape(listing, ranks);
        lines.append(operation).append('\n');
      }
    }
    catalogue.apply(lines.toString().getBytes(UTF_8));
  }

  private void patchPricesAndStock(int count) {
    StringBuilder lines = new StringBuilder();
    for (int n = 1; n <= count; n++) {
      ObjectNode operation = Json.object();
      batches.setPriceOrStock(
          operation.putObject("patch").put("id", "a" + random.nextInt(LISTINGS)));
      lines.append(operation).append('\n');
      if (n % 5_000 == 0) {
        catalogue.apply(lines.toString().getBytes(UTF_8));
        lines.setLength(0);
      }
    }
  }

  /** A broad search whose page lies where patches have reordered the prefixes. */
  private static long patchedInPlace(Snapshot snapshot) {
    LongAdder listings = new LongAdder();
    for (LiveSegment live : snapshot.index().segments()) {
      live.patches().forEachDoc(0, live.patched(), _ -> listings.increment());
    }
    return listings.sum();
  }

  private ObjectNode sortedByPatchedField() {
    ObjectNode request = Json.object().put("limit", pick(List.of(1, 20, 300)));
    request.put("sort", pick(List.of("price", "price", "stock")) + pick(List.of(":asc", ":desc")));
    if (random.nextBoolean()) {
      request.put("q", graded());
    }
    if (random.nextBoolean()) {
      request.putObject("filter").putObject("stock").put("gt", 0).put("lt", 1_000);
    }
    return request;
  }

  /** Adds words of every frequency, many sellers, and values that go with rank and with price. */
  private void shape(ObjectNode listing, Ranks ranks) {
    int popularity = random.nextInt(5_000);
    if (ranks == Ranks.ALL_TIED) {
      listing.remove("popularity");
    } else if (random.nextInt(4) != 0) {
      listing.put("popularity", popularity);
    }
    // Sellers crowd into stretches of rank order, where a union meets more members than it expects.
    listing.put("seller", "s" + (popularity * SELLERS / 5_000 + random.nextInt(3)));
    // Vast prices never move, and would fill the dear end of every prefix.
    if (listing.path("price").asDouble(0) > 60 && random.nextInt(500) != 0) {
      listing.remove("price");
    }
    // No cheap listing is "dear", so with that word a prefix by price runs out.
    String dear = listing.path("price").asDouble(0) > 20 ? " dear" : "";
    listing.put(random.nextBoolean() ? "title" : "description", graded() + " " + graded() + dear);
  }

  /** Each of these words is half as common as the one before. */
  private String graded() {
    return "grade"
        + "abcdefghijklmnop".charAt(Integer.numberOfTrailingZeros(random.nextInt() | 1 << 15))
        + "z";
  }

  private ObjectNode search() {
    ObjectNode request = widen(requests.search());
    if (random.nextInt(4) == 0) {
      request.put("count_up_to", pick(List.of(0, 999, 5_000, 30_000)));
    }
    return request;
  }

  private ObjectNode widen(ObjectNode request) {
    String grade =
        "grade" + "abcdefghijklmnop".charAt(random.nextInt(1 + random.nextInt(16))) + "z";
    switch (random.nextInt(6)) {
      case 0 -> request.put("q", grade);
      case 1 -> request.put("q", grade + " " + graded());
      case 2 -> request.put("q", graded() + " dear");
      case 3 -> request.remove("q");
      default -> {}
    }
    if (random.nextInt(3) == 0) {
      ObjectNode entries = request.withObjectProperty(pick(List.of("filter", "filter", "exclude")));
      boolean ids = random.nextInt(5) == 0;
      ArrayNode values = entries.putArray(ids ? "id" : "seller");
      int first = random.nextInt(SELLERS / 2);
      for (int i = pick(List.of(2, 10, 40, 300)); i > 0; i--) {
        values.add(ids ? "a" + random.nextInt(LISTINGS) : "s" + (first + i));
      }
    }
    return request;
  }

  private <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }
}
