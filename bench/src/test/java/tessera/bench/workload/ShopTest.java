package tessera.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

class ShopTest {
  @TempDir Path directory;

  @Test
  void searchesUseEveryMemberAndAFewQueriesAreFarBusierThanTheRest() {
    List<JsonNode> searches = searches(new Market(1, 100_000), 10_000);
    assertThat(searches.stream().flatMap(search -> search.propertyNames().stream()).distinct())
        .containsExactlyInAnyOrder(
            """
            q prefix typos match synonyms filter exclude sort window weights boosts scores pinned \
            distinct count_distinct limit offset fields highlight explain count_up_to facets \
            facet_limit\
            """
                .split(" ", -1));
    Collection<Long> counts =
        searches.stream()
            .filter(search -> search.has("q"))
            .collect(groupingBy(search -> search.path("q").asString(), counting()))
            .values();
    assertThat(Collections.max(counts)).isBetween(50L, 500L);
    assertThat(Collections.frequency(counts, 1L)).isGreaterThan(5_000);
    assertThat(searches(new Market(1, 100_000), 100)).isEqualTo(searches.subList(0, 100));
  }

  @Test
  void theMarketsShoppersTypeAnyText() throws IOException {
    var rows = Corpus.readRows(file("title\nx\n🪑\n\"24\"\" \\ 🪑🪑\"\n"));
    var market = new Market(1, 500, Set.of(), new Corpus(rows, List.of()));
    assertThat(LongStream.range(0, 5_000).mapToObj(n -> market.search(n, "typing")))
        .map(search -> Json.parse(search.body()).path("q").asString())
        .contains("x")
        .anyMatch(typed -> typed.contains("24\""))
        .allMatch(UTF_8.newEncoder()::canEncode);
  }

  @Test
  void textFromFilesArrivesAsItWasWritten() throws IOException {
    var corpus =
        new Corpus(
            Corpus.readRows(file("sku,title,description\n1,\"24\"\" café \\ 🪑\",\"one,\ntwo\"\n")),
            Corpus.readQueries(file("\n🪑 3\" stool\n")));
    var market = new Market(1, 50, Set.of(), corpus);
    assertThat(LongStream.range(0, 50).mapToObj(n -> Json.parse(market.listing(n))))
        .anyMatch(listing -> listing.path("title").asString().startsWith("24\" café \\ 🪑"))
        .anyMatch(listing -> listing.path("description").asString().equals("one, two"));
    assertThat(LongStream.range(0, 500).mapToObj(n -> Json.parse(market.write(n))))
        .anyMatch(write -> write.at("/patch/title").asString("").contains("café"));
    assertThat(searches(market, 500))
        .map(search -> search.path("q").asString(""))
        .contains("🪑 3\" stool")
        .allMatch(UTF_8.newEncoder()::canEncode);
  }

  @Test
  void aFileWithNothingToUseIsRefused() {
    assertThatIOException().isThrownBy(() -> Corpus.readRows(file("name\nOak table\n")));
    assertThatIOException().isThrownBy(() -> Corpus.readQueries(file(" \n")));
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "corpus", ""), text);
  }

  private static List<JsonNode> searches(Market market, int count) {
    return LongStream.range(0, count)
        .mapToObj(n -> Json.parse(market.shopSearches().search(n).body()))
        .toList();
  }
}
