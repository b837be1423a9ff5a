package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;

/** Rows, headers and values that have a second reading. */
class AmbiguitiesTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,price,stock\na,Mug,5,3\nx,Kettle,19,99,\nb,Cup,6,\n",
        "id,title,price,stock\na,Mug,5,3,\nx,Kettle,19,99,,\nb,Cup,6,,\n",
        "id,title,price,stock,\na,Mug,5,3,\nx,Kettle,19,99,,\nb,Cup,6,\n",
        "id,title,price,stock,\na,Mug,5,3\nx,Kettle,19,99,\nb,Cup,6,\n"
      })
  void aRowThatIsWiderThanTheOthersIsRejected(String table) throws IOException {
    run.of("a.csv", table);
    assertThat(run.operations).extracting(Operation::id).containsExactly("a", "b");
    assertThat(run.said()).containsPattern("line 3: has \\d cells");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,brand,title",
        "\uFEFF\"ID\",\"Brand\",\"Title\"",
        "sku,brand,title",
        "id,colour,size",
        "ID,Name,Maker",
        "b,Cup,Acmeid,brand,title"
      })
  void aSecondHeaderWithOtherColumnsRefusesTheFile(String header) {
    assertThatThrownBy(() -> run.of("a.csv", "id,title,brand\na,Mug,Acme\n" + header + "\nc,d,e\n"))
        .hasMessageContaining("line 3 seems to be the header of another table");
    assertThat(run.operations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\uFEFFid,title,brand", "\uFEFF\"id\",\"title\",\"brand\"", "ID,Title,Brand"})
  void aSecondHeaderWithTheSameColumnsIsSkipped(String header) throws IOException {
    run.of("a.csv", "id,title,brand\na,Mug,Acme\n" + header + "\nb,Stock,Acme\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("a", "b");
    assertThat(run.report.rejected()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sku,title,country", "Artikel,Name,Land", ",Artikel,Land"})
  void aRowWithTheCellIdIsNoHeader(String header) {
    assertThatThrownBy(() -> run.of("a.csv", header + "\nA1,Sarong,ID\nA2,Mug,DE\n"))
        .hasMessageContaining("no column is called id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,sale,new,gift\na,Boot,sale,new,gift\n",
        "id,1,2,3,4,5\na,2,1,3,0,4\n",
        "Exported,2027-01-06\nid,colour\na,red\n"
      })
  void aTableThatOnlyResemblesThoseIsRead(String table) throws IOException {
    run.of("a.csv", table);
    assertThat(run.operations).extracting(Operation::id).containsExactly("a");
  }

  @Test
  void aRowWhoseIdIsNumberedLikeTheLastIsNoHeaderThoughItsValuesAreSpeltLikeFields()
      throws IOException {
    run.of("a.csv", "id,status,shipped_by\np49,paused,warehouse\np50,stock,brand\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("p49", "p50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"line1,brand,id", "ean13,brand,title", "b2,Cup,Acmeid,brand,title"})
  void aDigitInItsFirstCellDoesNotHideAHeader(String header) {
    aSecondHeaderWithOtherColumnsRefusesTheFile(header);
  }

  @Test
  void aStrayQuoteIsFoundInRowsThatEndWithASeparator() {
    String table = "id,title,price\nq1,\"Big,100,\nq2,Monitor 24\",200,\nq3,Cable,5,\n";
    assertThatThrownBy(() -> run.of("a.csv", table)).hasMessageContaining("mark on line 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price   | $19⁹⁹                          | is not a number
          price   | 1½                             | is not a number
          stock   | 10²                            | is not a number
          created | 2026-01-3¹ 09:30Z              | is not a date
          tags    | {gift,"on sale","a,\\"b",NULL} | "tags":["gift","on sale","a,\\"b"]}
          tags    | {{a,b},{c,d}}                  | cannot be split
          tags    | gift,"red, white"              | cannot be split
          tags    | 12" pizza,"Best" buy           | "tags":["12\\" pizza","\\"Best\\" buy"]}
          """)
  void aValueIsReadAsItIsMeantOrRejected(String column, String cell, String outcome)
      throws IOException {
    run.of("a.csv", "id;" + column + "\na;" + cell + "\n", "--split", "tags=,");
    assertThat(run.listings() + run.said()).contains(outcome);
  }

  @Test
  void aTableThatQuotesEveryCellIsNotTakenForAnExport() throws IOException {
    run.of("a.csv", "\uFEFF\"id\",\"brand\"\r\n\"a\",\"'47\"\r\n");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("--apostrophes strip or keep");
  }

  @Test
  void aCurrencyInAnAttributeIsTheNumbers() throws IOException {
    String feed =
        "<rss><item><id>a</id><price currency='EUR'>19.99</price></item>\n"
            + "<item><id>b</id><price currencyID='JPY' tax='net'>¥2500</price></item></rss>";
    run.of("a.xml", feed, "--currency", "EUR");
    assertThat(run.operations).extracting(Operation::id).containsExactly("a");
    assertThat(run.said()).contains("line 2", "--currency JPY", "not imported: price@tax");
  }

  @Test
  void aNumberInSeveralUnitsRefusesTheFeed() {
    String feed =
        "<rss><item><id>a</id><stock unit='box'>1</stock></item>\n"
            + "<item><id>b</id><stock unit='piece'>12</stock></item></rss>";
    assertThatThrownBy(() -> run.of("a.xml", feed)).hasMessageContainingAll("line 2", "piece");
  }

  @ParameterizedTest
  @CsvSource({"' unit=\"cents\"',''", "'',' unit=\"cents\"'"})
  void aUnitOnOnlySomeRowsRefusesTheFeed(String first, String second) {
    String feed =
        "<rss><item><id>a</id><price%s>1999</price></item>\n<item><id>b</id><price%s>20</price></item></rss>"
            .formatted(first, second);
    assertThatThrownBy(() -> run.of("a.xml", feed)).hasMessageContainingAll("line 2", "cents");
  }

  @ParameterizedTest
  @CsvSource({
    "USD,$10,1", "usd,US$10,1", "CAD,$10,1", "CAD,C$10,1", "BRL,R$10,1", "CNY,¥10,1", "JPY,￥10,1",
    "EUR,10 €,1", "GBP,£10,1", "INR,₹10,1", "USD,£10,0", "USD,A$10,0", "EUR,$10,0", "GBP,£10 €,0"
  })
  void aSignMustBeThatOfTheCurrencyAttribute(String code, String price, int imported)
      throws IOException {
    run.of(
        "a.xml", "<item><id>a</id><price currency='%s'>%s</price></item>".formatted(code, price));
    assertThat(run.operations).hasSize(imported);
  }

  @Test
  void xmlIsReadInTheEncodingThatItDeclares() throws IOException {
    String feed =
        "<?xml version='1.0' encoding='ISO-8859-1'?><item><id>a</id><title>Café</title></item>";
    run.of("a.xml", feed.getBytes(ISO_8859_1));
    assertThat(run.listings().getFirst().path("title").asString()).isEqualTo("Café");
  }

  @Test
  void aListOfOneNumberIsNotTakenForAKeyword() throws IOException {
    run.of("a.csv", "id,title,tags\na,[12],x\nb,Mug,[12]\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("a");
    assertThat(run.said()).contains("line 3", "may be a list");
  }

  @Test
  void theTextForNoValueHoldsInEveryFormat() throws IOException {
    run.of("a.xml", "<item><id>a</id><brand>N/A</brand></item>", "--null", "N/A");
    run.of("a.ndjson", "{\"id\":\"a\",\"price\":\"N/A\"}", "--null", "N/A");
    assertThat(run.listings()).map(Object::toString).containsOnly("{\"id\":\"a\"}").hasSize(2);
  }

  @Test
  void aVastExponentInAListSpoilsOnlyItsRow() throws IOException {
    run.of("a.csv", "id;tags;more\na;['x',1e99999999999];[\"x\",1e99999999999]\nb;x;y\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("b");
    assertThat(run.said()).contains("line 2");
  }

  @Test
  void whatUnwrappingLeavesOutIsNamed() throws IOException {
    run.of("a.json", "[{\"id\":1,\"price\":5,\"it\":{\"title\":\"Mug\"}}]", "--unwrap", "it");
    assertThat(run.said()).contains("not imported: price");
  }
}
