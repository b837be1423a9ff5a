package tessera.verify.search;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A filter that is narrower than a query's words, and far wider than their best grades. */
class WideFiltersTest extends CatalogueFixture {
  private static final int LISTINGS = 12_000;
  private static final int BATCH = 6_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void pagesAsTheOracleDoes() {
    for (int from = 0; from < LISTINGS; from += BATCH) {
      catalogue.apply(IntStream.range(from, from + BATCH).mapToObj(this::put));
    }
    catalogue.apply(
        IntStream.range(0, LISTINGS / 7)
            .mapToObj(n -> RandomChanges.operation("delete", Json.object().put("id", 7 * n))));
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(2);
    for (String words : List.of("jug stoneware", "jug oak", "jug oak stoneware", "jug stonewear")) {
      for (String rest :
          List.of(
              "'filter':{'seller':'s0'},'sort':'relevance','window':30",
              "'filter':{'price':{'lt':20}},'count_up_to':0",
              "'filter':{'seller':['s1','s2'],'price':{'gte':10}}")) {
        ObjectNode search = Json.parse("{" + rest.replace('\'', '"') + "}").asObject();
        search.put("q", words).put("match", "most").put("typos", true).put("limit", 12);
        comparison.search(search, 3, catalogue::snapshot);
      }
    }
    comparison.check();
  }

  /** Nearly all are jugs, some are of oak, and a few are stoneware, though seldom jugs. */
  private ObjectNode put(int id) {
    ObjectNode listing = Json.object().put("id", id).put("popularity", random.nextInt(1_000));
    String words = random.nextInt(300) == 0 ? "stoneware" : "jug";
    words += random.nextInt(2_000) == 0 ? " jug stoneware" : "";
    words += random.nextInt(4) == 0 ? " oak" : "";
    listing.put(random.nextInt(20) == 0 ? "title" : "description", words);
    listing.put("seller", "s" + random.nextInt(6)).put("price", random.nextInt(100));
    return RandomChanges.operation("put", listing);
  }
}
