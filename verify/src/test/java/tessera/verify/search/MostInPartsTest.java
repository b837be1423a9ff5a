package tessera.verify.search;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster of the first release gives up words by the matches that pass the request's filters. The
 * filters by which a page is found in parts are not among those.
 */
class MostInPartsTest {
  private static final List<String> FILTERS =
      List.of("{}", "{'brand':'b0'}", "{'price':{'lt':2}}", "{'stock':2}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'distinct':'brand','count_distinct':true",
        "'facets':[{'field':'price','ranges':[{'lt':30}],'ignore_own_filter':true},"
            + "{'field':'stock','ranges':[1,2],'ignore_own_filter':true}]",
        "'distinct':'brand','sort':'price:desc'",
        "'sort':['stock:desc','price:asc']",
        "'sort':['price:asc','best_match']",
        "'sort':'price:asc','pinned':[7,8,9]",
        "'sort':'relevance','window':30,'pinned':[7,8,9]"
      })
  void pagesAsTheOracleDoes(String members, @TempDir Path directory) {
    try (Catalogue catalogue = Catalogue.ofFirstRelease(directory)) {
      catalogue.apply(IntStream.range(0, 600).mapToObj(MostInPartsTest::put));
      Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
      for (String filter : FILTERS) {
        for (int limit : List.of(3, 20)) {
          String body =
              "{'q':'red oak kettle','match':'most','filter':%s,%s}".formatted(filter, members);
          ObjectNode search = Json.parse(body.replace('\'', '"')).asObject();
          comparison.search(search.put("limit", limit), Integer.MAX_VALUE, catalogue::snapshot);
        }
      }
      comparison.check();
    }
  }

  /** A third have all the words, and three brands. The others lack one word or two. */
  private static ObjectNode put(int id) {
    int lacked = id % 3;
    ObjectNode listing = Json.object().put("id", id).put("popularity", id * 7 % 50);
    listing.put("title", List.of("red oak kettle", "red oak sofa", "red sofa").get(lacked));
    listing.put("brand", "b" + id / 3 % (3 + 5 * lacked)).put("price", id / 3 % 60);
    listing.put("stock", id < 9 ? 2 : id % 2 + lacked);
    return RandomChanges.operation("put", listing);
  }
}
