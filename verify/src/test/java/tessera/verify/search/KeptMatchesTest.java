package tessera.verify.search;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Searches that come again, in segments large enough that their words are settled and their matches
 * kept. The words have stems, synonyms, splits and neighbours, which are partly the same listings'.
 */
class KeptMatchesTest extends ShopFixture {
  private static final int LARGE = 9_000;
  private static final int SMALLER = 4_500;

  /** The later a word stands, the rarer it is. */
  private static final List<String> WORDS =
      List.of(
          ("room bed lamp paint light sofa table floor painting bedroom couch lighting painted cable"
                  + " settee floorlamp night stand nightstand lights bedside")
              .split(" "));

  private static final List<String> ASKS =
      List.of(
          "'count_up_to':3,'limit':2",
          "'preset':'shopper','facets':['seller']",
          "'preset':'shopper','prefix':true,'count_up_to':0,'sort':'best_match','limit':8",
          "'typos':true,'match':'most','sort':'price:asc','filter':{'seller':'s1'}",
          "'typos':true,'match':'most','count_up_to':'all','limit':60",
          "'preset':'shopper','scores':true,'filter':{'price':{'lt':40}}",
          "'preset':'shopper','scores':true,'prefix':true,'sort':'relevance','distinct':'price'",
          "'preset':'shopper','scores':true,'filter':{'seller':'s2'}");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));

  @Override
  Schema schema() {
    return Schema.listings()
        .with(json("'name':{'type':'text','language':'en','headline':true}").toString());
  }

  @Test
  void answersAsTheOracleDoesEachTime() {
    catalogue.loadAsOneSegment(() -> putAtRandom(0, LARGE));
    putAtRandom(LARGE - 300, SMALLER);
    Comparison comparison = new Comparison(catalogue.oracle);
    List<String> texts = IntStream.range(0, 24).mapToObj(_ -> query()).toList();
    for (String rule :
        List.of("['sofa','couch','night stand']", "['lamp','floor light','settee']")) {
      catalogue.setSynonyms(Json.parse("[{'words':%s}]".formatted(rule).replace('\'', '"')));
      Snapshot snapshot = catalogue.snapshot();
      for (int i = 0; i < 8 * texts.size(); i++) {
        String ask = ASKS.get(random.nextInt(ASKS.size()));
        String text = texts.get(i % texts.size());
        comparison.search(json("'q':'%s','fields':[],%s".formatted(text, ask)), 2, () -> snapshot);
      }
      putAtRandom(random.nextInt(LARGE), 200);
    }
    comparison.check();
  }

  private String query() {
    return random
        .ints(1 + random.nextInt(4), 0, WORDS.size())
        .mapToObj(WORDS::get)
        .map(word -> random.nextInt(10) == 0 ? word + "x" : word)
        .collect(joining(" "));
  }

  private void putAtRandom(int first, int count) {
    catalogue.apply(
        IntStream.range(first, first + count)
            .mapToObj(number -> RandomChanges.operation("put", listing(number))));
  }

  private ObjectNode listing(int number) {
    return Json.object()
        .put("id", "n" + number)
        .put("name", text())
        .put("description", text())
        .put("seller", "s" + random.nextInt(5))
        .put("price", random.nextInt(100))
        .put("popularity", random.nextInt(500));
  }

  private String text() {
    return IntStream.range(0, WORDS.size())
        .filter(word -> random.nextInt(5 + word * word) == 0)
        .mapToObj(WORDS::get)
        .collect(joining(" ", "item ", ""));
  }
}
