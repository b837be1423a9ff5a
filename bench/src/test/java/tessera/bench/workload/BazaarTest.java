package tessera.bench.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

public class BazaarTest {
  /** Made-up text in the layout of the public data. */
  public static final Path DATA = Path.of("src/test/resources/bazaar");

  private final PublicText text = PublicText.read(DATA);
  private final Market bazaar = Market.bazaar(1, 4_000_000, text);

  BazaarTest() throws IOException {}

  /** Releases are compared on these lines. Other traffic belongs in another workload. */
  @Test
  void isFrozen() {
    assertThat(
            List.of(
                digest(bazaar::listing),
                digest(bazaar::write),
                digest(n -> bazaar.search(n).body()),
                digest(_ -> bazaar.synonyms().toString())))
        .containsExactly(
            "abfc83c05e4e7a79", "dfc71eacc1a05860", "cc7f937c84b5641c", "dd068bb4fc52b661");
    assertThat(digest(Market.bazaar(2, 4_000_000, text)::listing))
        .isNotEqualTo(digest(bazaar::listing));
  }

  @Test
  void hasItsSharesOfClassesAndUsesEveryMemberOfAPage() {
    List<Market.Search> searches = LongStream.range(0, 40_000).mapToObj(bazaar::search).toList();
    Map<String, Long> counts =
        searches.stream().collect(groupingBy(Market.Search::kind, counting()));
    List<Integer> percents = List.of(23, 15, 7, 9, 4, 8, 6, 3, 2, 17, 6);
    for (int n = 0; n < percents.size(); n++) {
      assertThat(counts.getOrDefault(bazaar.classes().get(n), 0L) / 400.0)
          .isCloseTo(percents.get(n), within(0.6));
    }
    assertThat(searches.stream().flatMap(it -> Json.parse(it.body()).propertyNames().stream()))
        .containsOnly(
            """
            q preset prefix scope filter exclude sort window weights boosts candidates scores \
            pinned distinct count_distinct limit offset fields highlight suggest count_up_to facets\
            """
                .split(" ", -1));
  }

  @Test
  void variantsShareTheirProductsTextAndDifferInTheirOwn() {
    Map<String, List<JsonNode>> families =
        LongStream.range(0, 4_800)
            .mapToObj(n -> Json.parse(bazaar.firstListing(bazaar.firstId(n))))
            .collect(groupingBy(listing -> listing.path("product").asString()));
    assertThat(4_800.0 / families.size()).isBetween(2.0, 3.0);
    for (List<JsonNode> variants : families.values()) {
      for (String shared : List.of("description", "brand", "seller", "category")) {
        assertThat(variants.stream().map(it -> it.path(shared)).distinct()).hasSize(1);
      }
      if (variants.size() >= 6) {
        assertThat(variants.stream().map(it -> it.path("title")).distinct()).hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void theWordsKeepGrowingWithTheCatalogue() {
    Market large = Market.bazaar(1, 400_000_000, text);
    assertThat(wordsOfTitles(large, 40_000)).isGreaterThan(4 * wordsOfTitles(large, 4_000));
  }

  @Test
  void anUpdateIsOfTheProductThatTheHistoryExpects() {
    for (long n = 0; n < 5_000; n++) {
      String id = Json.parse(bazaar.write(n)).findValue("id").asString();
      assertThat(bazaar.productOf(id)).isEqualTo(bazaar.productOfWrite(n));
    }
  }

  @Test
  void sellersSpellAShoppersTypoRight() {
    var lexicon = new Lexicon(new Chance(1), text);
    assertThat(Stream.of("waterprof", "kettles", "bagpipes").map(lexicon::corrected))
        .containsExactly("waterproof", "kettles", "bagpipes");
  }

  @Test
  void aFolderWithoutTheDataIsRefused(@TempDir Path empty) {
    assertThatIOException().isThrownBy(() -> PublicText.read(empty));
  }

  private static long wordsOfTitles(Market market, int listings) {
    return LongStream.range(0, listings)
        .mapToObj(n -> Json.parse(market.listing(n)).path("title").asString())
        .flatMap(title -> Lexicon.wordsOf(title).stream())
        .distinct()
        .count();
  }

  private static String digest(LongFunction<String> line) {
    String lines = LongStream.range(0, 3_000).mapToObj(line).collect(joining("\n"));
    return Long.toHexString(Json.hash(Json.tree(lines)));
  }
}
