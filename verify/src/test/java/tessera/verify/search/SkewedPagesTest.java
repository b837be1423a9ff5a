package tessera.verify.search;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Every page to the end, where one seller has most of the listings and ties are both short and
 * longer than a page. Small pages of several sizes put a page's end at each place in a tie.
 */
class SkewedPagesTest extends CatalogueFixture {
  private static final int LISTINGS = 600;
  private static final int BATCH = 100;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort':['stock:asc','price:desc']",
        "'sort':['stock:desc','price:asc','best_match'],'q':'jug'",
        "'sort':['popularity:desc','stock:asc']",
        "'distinct':'seller','count_distinct':true",
        "'distinct':'seller','sort':'price:asc'",
        "'distinct':'stock','sort':['price:asc','stock:desc']",
        "'distinct':'seller','sort':'relevance','q':'jug','window':30,'pinned':[7,8]",
        "'sort':'relevance','q':'oak jug','window':30,'scores':true,'pinned':[7,8]"
      })
  void pagesAsTheOracleDoes(String members) {
    for (int from = 0; from < LISTINGS; from += BATCH) {
      catalogue.apply(IntStream.range(from, from + BATCH).mapToObj(this::put));
    }
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
    for (int limit : List.of(1, 2, 3, 7, 40)) {
      ObjectNode search = Json.parse("{" + members.replace('\'', '"') + "}").asObject();
      comparison.search(search.put("limit", limit), Integer.MAX_VALUE, catalogue::snapshot);
    }
    comparison.check();
  }

  private ObjectNode put(int id) {
    ObjectNode listing = Json.object().put("id", id).put("popularity", fewCommon());
    listing.put(random.nextBoolean() ? "title" : "description", "oak jug");
    listing.put("seller", "s" + (random.nextInt(10) > 0 ? 0 : random.nextInt(40)));
    for (String field : List.of("stock", "price")) {
      if (random.nextInt(8) > 0) {
        listing.put(field, fewCommon());
      }
    }
    return RandomChanges.operation("put", listing);
  }

  /** Mostly 10, 20 or 30, with rare values around each. */
  private int fewCommon() {
    return random.nextInt(12) == 0 ? random.nextInt(40) : 10 * random.nextInt(1, 4);
  }
}
