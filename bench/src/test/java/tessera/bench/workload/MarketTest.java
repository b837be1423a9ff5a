package tessera.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

class MarketTest {
  private static final int LISTINGS = 5_000;

  @Test
  void aLineDependsOnlyOnTheSeedAndItsNumber() {
    assertThat(lines(new Market(1, LISTINGS)))
        .isEqualTo(lines(new Market(1, LISTINGS)))
        .doesNotContainAnyElementsOf(lines(new Market(2, LISTINGS)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void writesHaveTheirShares(long seed) {
    var market = new Market(seed, LISTINGS);
    List<String> writes = LongStream.range(0, 20_000).mapToObj(market::write).toList();
    List<String> patches = writes.stream().filter(line -> line.startsWith("{\"patch")).toList();

    assertThat(patches).allMatch(line -> line.contains("\"updated_at\""));
    assertThat(share(writes, "\\{\"patch.*\"(price|stock)\".*")).isBetween(0.44, 0.56);
    assertThat(share(writes, "\\{\"patch.*\"popularity\".*")).isBetween(0.10, 0.14);
    assertThat(share(writes, "\\{\"patch.*\"(title|tags)\".*")).isBetween(0.06, 0.10);
    assertThat(share(writes, "\\{\"put.*")).isBetween(0.21, 0.29);
    assertThat(share(writes, "\\{\"delete.*")).isBetween(0.04, 0.06);

    int[] sizes = IntStream.range(0, 20_000).map(market::batchSize).sorted().toArray();
    assertThat(sizes[0]).isOne();
    assertThat(sizes[sizes.length / 2]).isBetween(2, 8);
    assertThat(sizes[sizes.length - 1]).isBetween(950, 1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void searchesHaveTheirShares(long seed) {
    var market = new Market(seed, 4_000_000);
    List<String> bodies =
        LongStream.range(0, 20_000).mapToObj(n -> market.search(n).body()).toList();

    assertThat(share(bodies, ".*\"stock\":\\{.*")).isBetween(0.44, 0.56);
    assertThat(share(bodies, ".*\"facets\":\\[\"\\w+\",.*")).isBetween(0.28, 0.38);
    assertThat(share(bodies, ".*\"price\":\\{.*")).isBetween(0.17, 0.23);
    assertThat(share(bodies, ".*\"typos\".*")).isBetween(0.13, 0.17);
    assertThat(share(bodies, ".*\"count_up_to\".*")).isBetween(0.015, 0.025);
    assertThat(Set.copyOf(bodies)).hasSizeGreaterThan(19_000);
    assertThat(
            bodies.stream()
                .filter(body -> body.contains("\"q\"") && !body.contains("typos"))
                .mapToInt(body -> new Update(body).text("q").split(" ", -1).length)
                .average()
                .orElseThrow())
        .isBetween(3.1, 3.6);
  }

  /** A patch of a listing that is not there costs an engine next to nothing. */
  @Test
  void theCatalogueKeepsItsSizeThroughSeveralTurnoversAndPatchesFindTheirListings() {
    var market = new Market(1, 500);
    Oracle oracle = loaded(market, 500, _ -> true);

    Oracle.Outcome outcome = oracle.apply(writes(market, 0, 30_000, _ -> true));

    assertThat(outcome.missing()).hasSizeLessThan(30);
    assertThat(count(oracle, "{}")).isBetween(499L, 500L);
  }

  @Test
  void theLargeSellerGoesAndComesBack() {
    var market = new Market(1, 20_000, Set.of(Variant.RELIST, Variant.SHORT));
    Oracle oracle = loaded(market, 20_000, _ -> true);
    String shop = "{\"filter\":{\"seller\":\"s0\"}}";
    assertThat(count(oracle, shop)).isEqualTo(2_000);

    oracle.apply(writes(market, 0, 4_000, _ -> true));
    assertThat(count(oracle, shop)).isLessThan(50);
    oracle.apply(writes(market, 4_000, 8_000, _ -> true));
    assertThat(count(oracle, shop)).isGreaterThan(1_950);
  }

  @Test
  void aSaleAndARefreshReachEveryListing() {
    var market = new Market(1, 2_000, Set.of(Variant.SALE, Variant.REFRESH));
    for (String member : List.of("\"price\"", "\"popularity\"")) {
      assertThat(
              LongStream.range(0, 8_000)
                  .filter(n -> n / 1_000 % 2 == 1)
                  .mapToObj(market::write)
                  .filter(line -> line.contains(member))
                  .map(line -> new Update(line).id())
                  .distinct())
          .hasSize(2_000);
    }
  }

  @Test
  void longDescriptionsAreAboutTwoKilobytes() {
    var market = new Market(1, LISTINGS, Set.of(Variant.LONG));
    assertThat(
            LongStream.range(0, LISTINGS)
                .map(n -> new Update(market.listing(n)).text("description").length())
                .average()
                .orElseThrow())
        .isBetween(1_750.0, 2_350.0);
  }

  /**
   * The sampled check is exact only while this holds. From analysis 2 on, guesses and typos depend
   * on the whole catalogue, which is why the check makes its two exceptions.
   */
  @ParameterizedTest
  @ValueSource(ints = {Analysis.OLDEST_VERSION, Analysis.VERSION})
  void aConfinedSearchHasTheSameAnswerFromTheWatchedListingsAlone(int analysis) {
    Schema schema = Schema.listings().changedBy("{\"analysis\":" + analysis + "}");
    var market = new Market(1, LISTINGS);
    Predicate<String> watched = line -> market.watchlist().hasId(new Update(line).id());
    Oracle whole = loaded(market, LISTINGS, schema, _ -> true);
    whole.apply(writes(market, 0, 5_000, _ -> true));
    Oracle few = loaded(market, LISTINGS, schema, watched);
    few.apply(writes(market, 0, 5_000, watched));

    List<String> found = new ArrayList<>();
    int excepted = 0;
    for (long n = 0; n < 20_000; n++) {
      Market.Search search = market.search(n);
      String q = new Update(search.body()).text("q");
      if (market.watchlist().confines(search.body(), q)) {
        JsonNode request = Json.parse(search.body());
        JsonNode answer = few.search(2, request).answer();
        if (!answer.equals(whole.search(2, request).answer())) {
          assertThat(analysis).as(search.body()).isEqualTo(Analysis.VERSION);
          assertThat(
                  !few.unknownWords(2, request).equals(whole.unknownWords(2, request))
                      || (request.has("typos") && !market.watchlist().confines("{}", q)))
              .as(search.body())
              .isTrue();
          excepted++;
        } else if (!answer.path("hits").isEmpty()) {
          found.add(search.kind());
        }
      }
    }
    assertThat(found).containsAll(Market.CLASSES).hasSizeGreaterThan(20 * excepted);
    assertThat(count(few, "{}")).isLessThan(LISTINGS / 10);
  }

  private static List<String> lines(Market market) {
    return List.of(market.listing(7), market.write(7), market.search(7).body());
  }

  private static double share(List<String> lines, String pattern) {
    return (double) lines.stream().filter(line -> line.matches(pattern)).count() / lines.size();
  }

  private static Oracle loaded(Market market, int listings, Predicate<String> kept) {
    return loaded(market, listings, Schema.listings(), kept);
  }

  private static Oracle loaded(Market market, int listings, Schema schema, Predicate<String> kept) {
    var oracle = new Oracle(schema);
    oracle.apply(
        LongStream.range(0, listings)
            .mapToObj(n -> Update.put(market.listing(n)).line())
            .filter(kept)
            .collect(joining("\n"))
            .getBytes(UTF_8));
    return oracle;
  }

  private static byte[] writes(Market market, long from, long to, Predicate<String> kept) {
    return LongStream.range(from, to)
        .mapToObj(market::write)
        .filter(kept)
        .collect(joining("\n"))
        .getBytes(UTF_8);
  }

  private static long count(Oracle oracle, String request) {
    return oracle.export(oracle.seq(), Json.parse(request)).count();
  }
}
