package tessera.bench.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.search.lucene.TunedLucene;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class RaceTest {
  private final Catalogue catalogue = new Catalogue(20_000, 6);

  @Test
  void bothEnginesGiveTheSameAnswersAndADifferenceIsNoticed(@TempDir Path home) throws IOException {
    Contestant tessera = new TesseraIndex(catalogue, home.resolve("tessera"));
    Contestant lucene = TunedLucene.open(catalogue, home.resolve("lucene"));
    assertThat(new Race(catalogue.workload(), List.of(tessera, lucene)).run(3_000))
        .allSatisfy(times -> assertThat(times.parts()).hasSize(5));

    Contestant fewer = new TesseraIndex(new Catalogue(2_000, 2), home.resolve("fewer"));
    assertThatThrownBy(() -> new Race(catalogue.workload(), List.of(fewer, lucene)).run(100))
        .hasMessageContaining("differ");
  }

  /** Lucene's side has only the oldest analysis. */
  @ParameterizedTest
  @ValueSource(ints = {2, Analysis.VERSION})
  void underLaterAnalysesTheAnswersAreTheOracles(int analysis, @TempDir Path home)
      throws IOException {
    Schema schema = Schema.listings().changedBy("{\"analysis\":" + analysis + "}");
    Contestant tessera = new TesseraIndex(catalogue, schema, home);
    var oracle = new Oracle(schema);
    IntStream.range(0, catalogue.listings())
        .mapToObj(n -> aged((ObjectNode) Json.parse(catalogue.workload().listing(n))))
        .flatMap(Optional::stream)
        .map(listing -> "{\"put\":" + listing + "}")
        .gather(Gatherers.windowFixed(1_000))
        .forEach(lines -> oracle.apply(String.join("\n", lines).getBytes(UTF_8)));

    List<JsonNode> searches =
        LongStream.range(0, 3_000)
            .mapToObj(n -> Json.parse(catalogue.workload().query(n)).path("search"))
            .filter(JsonNode::isObject)
            .toList();
    assertThat(searches).hasSizeGreaterThan(2_000);
    for (JsonNode search : searches) {
      var members = new BytesRefBuilder();
      tessera.prepare(search).answer(members);
      JsonNode actual = Json.parse("{" + members.get().utf8ToString() + "}");
      JsonNode expected = oracle.search(oracle.seq(), search).answer();
      assertThat(Json.same(expected, actual))
          .as("%s should give %s but gives %s", search, expected, actual)
          .isTrue();
    }
  }

  private static Optional<ObjectNode> aged(ObjectNode listing) {
    long cents = listing.path("price").decimalValue().movePointRight(2).longValueExact();
    Catalogue.Fate fate =
        Catalogue.fate(
            new BytesRef(listing.path("id").asString()), cents, listing.path("stock").asLong());
    listing.put("price", BigDecimal.valueOf(fate.cents(), 2)).put("stock", fate.stock());
    return Optional.of(listing).filter(_ -> !fate.deleted());
  }
}
