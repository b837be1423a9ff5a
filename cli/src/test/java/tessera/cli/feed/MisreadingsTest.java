package tessera.cli.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;
import tessera.client.Written;

/** Files that parse, and could be taken for something that their owner did not mean. */
class MisreadingsTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\ttitle\tprice\nz\tPen\t1\na\t\"Poster\t9\nb\tMug\t3\nc\tRuler 12\"\t4\n",
        "id;title;price\r\nz;Pen;1\r\na;\"Kalender;9,90\r\nc;Schlauch 1/2\";19,90\r\n",
        "id,title\nz,Pen\na,\"Poster\n\nb,Mug\nc,Ruler 12\"\n",
        "id|title|note\na|\"two\nlines\"|\"Poster\nb|Mug|Ruler 12\"\n",
        "id,title\rz,Pen\r\"a,Poster\rb\",Mug\r"
      })
  void rowsBetweenStrayQuotesRefuseTheFile(String table) {
    assertThatThrownBy(() -> run.of("a.csv", table)).hasMessageContaining("mark on line 3");
    assertThat(run.operations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Warm.\nSoft, light, and dry",
        "Sizes:\nS,M,L\nColours:\nred\nblue",
        "One\r\n\r\nTwo\n"
      })
  void aCellOfSeveralLinesIsOneCell(String cell) throws IOException {
    run.of("a.csv", "id,title,description\na,Coat,\"" + cell + "\"\nb,Hat,\n");
    assertThat(run.listings()).hasSize(2);
    assertThat(run.listings().getFirst().path("description").asString()).isEqualTo(cell.strip());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Rs.500", "kr.99", "Fr.5", "₹.50", "₨.99", "EUR,99"})
  void theStopAfterACurrencyIsNoDecimalMark(String price) throws IOException {
    run.of("a.tsv", "id\ttitle\tprice\na\tMug\t" + price + "\n");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("line 2", "is not a number");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1999 GBp",
        "99¢",
        "99 ￠",
        "ZAc 150",
        "Rs-500",
        "Rs -500",
        "₹-500",
        "INR-500",
        "Rs .50",
        "₹ ,50",
        "45k€",
        "1,2 Mio€",
        "T€ 45",
        "3 M$",
        "2 bn$",
        "4 Md€"
      })
  void aPriceWhoseLettersOrMarksMayMeanSomethingElseIsRejected(String price) throws IOException {
    theStopAfterACurrencyIsNoDecimalMark(price);
  }

  @ParameterizedTest
  @CsvSource({
    "5 GBP, 5",
    "5 gbp, 5",
    "Eur 5, 5",
    "Rs 5, 5",
    "5 zł, 5",
    "5 Kč, 5",
    "R$ 5, 5",
    "5 US$, 5",
    "CAD$5, 5",
    "JP¥5, 5",
    "-Rs 5, -5",
    "$-5, -5",
    "EUR -5, -5",
    "-5 kr, -5"
  })
  void anOrdinaryPriceIsRead(String price, String stored) throws IOException {
    run.of("a.tsv", "id\ttitle\tprice\na\tMug\t" + price + "\n");
    assertThat(run.listings().toString()).contains("\"price\":" + stored + "}");
  }

  @Test
  void penceInAnAttributeAreNotPounds() throws IOException {
    run.of("a.xml", "<rss><item><id>a</id><price currency='GBp'>£1999</price></item></rss>");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("is not a number");
  }

  @ParameterizedTest
  @ValueSource(strings = {"$numberDecimal", "$numberDouble"})
  void aTypedNumberHasAPointWhateverTheRestOfTheFileHas(String type) throws IOException {
    run.of(
        "a.ndjson",
        "{\"id\":\"a\",\"price\":{\"%s\":\"12.990\"}}\n{\"id\":\"b\",\"price\":\"19,99\"}\n"
            .formatted(type));
    assertThat(run.listings().toString()).contains("12.99", "19.99");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'gift', 'sale'}",
        "('gift', 'sale')",
        "('gift',)",
        "'gift', 'sale'",
        "(gift, sale)",
        "{'red, white'}",
        "set(['a', 'b'])",
        "\"\"\"a\"\",\"\"b\"\"\"",
        "frozenset({'gift', 'sale'})",
        "c(\"gift\", \"sale\")"
      })
  void aListAsAProgramPrintsItIsNotSplitWithItsMarks(String list) throws IOException {
    run.of("a.tsv", "id\ttags\na\t" + list + "\n", "--split", "tags=,");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("cannot be split");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'80s,hits}", "'80s,rock 'n' roll", "(new) red,blue (dark)"})
  void marksWithinValuesDoNotStopASplit(String list) throws IOException {
    run.of("a.tsv", "id\ttags\na\t" + list + "\n", "--split", "tags=,", "--apostrophes", "keep");
    assertThat(run.operations).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".99", "$.99", "US$.99", "€.99", "USD .99", ".99 kr"})
  void aPriceNeedsNoZeroBeforeItsPoint(String price) throws IOException {
    run.of("a.tsv", "id\ttitle\tprice\na\tMug\t" + price + "\n");
    assertThat(run.operations).singleElement().asString().contains("0.99");
  }

  @ParameterizedTest
  @CsvSource({"978, 250", "2, 25.00", "840, 19.99", "E, 1E2"})
  void aCurrencyThatIsNotKnownIsNeitherDroppedNorMoreDigits(String currency, String price)
      throws IOException {
    run.of(
        "a.xml",
        "<rss><item><id>a</id><price currency='%s'>%s</price></item></rss>"
            .formatted(currency, price));
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("line 1", "price");
  }

  @ParameterizedTest
  @ValueSource(strings = {"N/A", "#REF!", "NULL"})
  void whatMayBeNoValueIsRejectedInXmlAsInATable(String text) throws IOException {
    String feed =
        "<rss><item><id>a</id><brand>%s</brand></item>\n<item><id>b</id><note>%<s</note></item></rss>"
            .formatted(text);
    run.of("a.xml", feed);
    assertThat(run.operations).extracting(Operation::id).containsExactly("b");
    assertThat(run.said()).contains("line 1", "--null '" + text + "'");

    run.of("a.xml", feed, "--null=");
    assertThat(run.listings().get(1).path("brand").asString()).isEqualTo(text);
  }

  @Test
  void aStringOfJsonIsTextWhateverItSays() throws IOException {
    run.of("a.ndjson", "{\"id\":\"a\",\"brand\":\"None\"}\n");

    assertThat(run.listings().getFirst().path("brand").asString()).isEqualTo("None");
  }

  @ParameterizedTest
  @CsvSource({"on request, 0", "3, 3"})
  void aRowThatTheCheckPassedOverIsNotWritten(String priceAbove, String fromLine)
      throws IOException {
    run.existing.put("b", "{\"id\":\"b\",\"title\":\"Toaster\"}");
    run.fromLine = fromLine;
    run.of(
        "a.csv",
        "id,title,brand,price,stock\na,Kettle,Acme,%s,5\nb,,Bolt,7,5\n".formatted(priceAbove));
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("line 3: has no title");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aMisplacedQuoteSpoilsOnlyItsLine(String ending) throws IOException {
    String table =
        "id,title\na,\"two\nlines\"\n\nb,\"Ocean\" print%s\nc,Pen\nd,\"27\\\" screen\"\ne\nf,Cup"
            .formatted("x".repeat(100_000));
    run.of("a.csv", table.replace("\n", ending));
    assertThat(run.operations).extracting(Operation::id).containsExactly("a", "c", "f");
    assertThat(run.said())
        .containsSubsequence("line 5: has a quotation", "line 7: has a quotation", "line 8: has 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12.990 CLP | 990 CLP       | 4.5 | could mean any of [12.990, 12990]
          75.000     | 9.5           | 1   | could mean any of [75.000, 75000]
          12.990     | 1.250.000     | 4.5 | "price":12990,
          12.990     | "9,99"        | 1   | "price":12990,
          12.990     | 0.500         | 1   | "price":12.990,
          "1,250"    | 3             | 1   | "price":1250,
          """)
  void threeDigitsAfterAPointAreDecidedByTheWholeFile(
      String first, String last, String popularity, String outcome) throws IOException {
    String between = IntStream.range(0, 3000).mapToObj(n -> n + ",,\n").collect(joining());
    run.of(
        "a.csv",
        "id,price,popularity\na,%s,%s\n%sz,%s,1\n".formatted(first, popularity, between, last));
    assertThat(run.listings().getFirst() + run.said()).contains(outcome);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,size\ntee,Tee,S\ncap,Cap,\ntee,,M\n",
        "id,title,size\ntee,Tee,S\ncap,Cap,\ntee,NULL,M\n",
        "id,title,handle\ntee,Tee,t\ncap,Cap,c\ncap-m,,c\n",
        "id,title,brand,price\ntee,Tee,Acme,1\ncap,Cap,Acme,2\ncap-m,,,3\n"
      })
  void aRowThatContinuesAnotherIsRejectedEvenAfterAResume(String table) throws IOException {
    run.fromLine = "3";
    run.of("a.csv", table);
    assertThat(run.operations).extracting(Operation::id).containsExactly("cap");
    assertThat(run.said()).contains("line 4: has", "--replace");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          _source           | {"_source":{"title":"Mug"},"_id":"a","_score":1}
          hits.hits._source | {"hits":{"hits":[{"_id":"a","_source":{"title":"Mug"}}]}}
          products          | {"products":[{"id":"a","title":"Mug"}],"next":null}
          items             | {"id":"feed","title":"Shop","items":[{"id":"a","title":"Mug"}]}
          fields            | [{"id":"a","created":"2026-01-31T09:30:00Z","fields":{"Title":"Mug"}}]
          """)
  void aWrapperIsNamedAndCanBeTakenOff(String path, String json) throws IOException {
    assertThatThrownBy(() -> run.of("a.json", json)).hasMessageContaining("--unwrap " + path + ",");
    run.of("a.json", json, "--unwrap", path);
    assertThat(run.listings())
        .singleElement()
        .satisfies(
            listing -> {
              assertThat(listing.propertyNames()).containsExactlyInAnyOrder("id", "title");
              assertThat(listing.path("id").asString()).isEqualTo("a");
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"name\":\"Mug\"}", "\"{\\\"title\\\":\\\"Mug\\\"}\""})
  void rowsWithNothingButAPayloadAreRefusedUnlessTheyPatch(String payload) throws IOException {
    String json = "{\"id\":\"a\",\"data\":" + payload + "}";
    assertThatThrownBy(() -> run.of("a.ndjson", json)).hasMessageContaining("\"data\"");
    run.of("a.ndjson", json, "--patch");
    assertThat(run.operations).hasSize(1);
  }

  @Test
  void aProductWithVariantsIsNoWrapper() throws IOException {
    run.of(
        "a.json",
        "{\"id\":\"a\",\"title\":\"Tee\",\"price\":9,\"variants\":[{\"id\":\"s\",\"title\":\"S\"}]}");
    assertThat(run.operations).extracting(Operation::id).containsExactly("a");
  }

  @Test
  void aFileThatWouldWipeFieldsIsRefusedUnlessItPatchesOrReplaces() throws IOException {
    run.existing.put("2999", "{\"id\":\"2999\",\"title\":\"Mug\",\"colour\":\"red\"}");
    String table =
        IntStream.range(0, 3000)
            .mapToObj(n -> n + ",5\n")
            .collect(joining("", "id,popularity\n", ""));
    assertThatThrownBy(() -> run.of("a.csv", table))
        .hasMessageContainingAll("line 3001 has no title, colour", "--patch", "--replace");
    assertThatThrownBy(() -> run.of("a.csv", "id,title,colour\n1,Cup,blue\n2999,,green\n"))
        .hasMessageContaining("line 3 has no title");
    assertThat(run.operations).isEmpty();

    run.of("a.csv", table, "--replace");
    assertThat(run.listings()).hasSize(3000);
  }

  @Test
  void aPatchLeavesEmptyCellsRemovesNullsAndListsAbsentIds() throws IOException {
    run.writer =
        patch -> {
          run.operations.add(patch);
          return completedFuture(new Written(1, "", List.of("b"), List.of()));
        };
    run.of("a.csv", "id,title,brand,stock\na,,NULL,5\nb,,,1\n", "--patch");
    assertThat(run.operations.getFirst())
        .hasToString("{\"patch\":{\"id\":\"a\",\"brand\":null,\"stock\":5}}");
    assertThat(run.said()).contains("line 3: no listing has the id \"b\"");
    assertThat(run.report.imported()).isEqualTo(1);
  }

  @Test
  void anEditedExportIsRefusedSinceItsVersionsWouldUndoTheEdit() throws IOException {
    String line = "{\"id\":\"a\",\"price\":5,\"tessera:versions\":{\"whole\":3}}";
    run.existing.put("a", line);
    String edited = line.replace("5", "6");
    assertThatThrownBy(() -> run.of("a.ndjson", edited)).hasMessageContaining("--no-versions");
    run.of("a.ndjson", edited, "--no-versions");
    run.of("a.ndjson", line);
    assertThat(run.operations)
        .extracting(Operation::toString)
        .containsExactly(
            "{\"put\":{\"id\":\"a\",\"price\":6}}",
            "{\"restore\":{\"id\":\"a\",\"price\":5},\"versions\":{\"whole\":3}}");
  }
}
