package tessera.cli.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;
import tessera.client.Written;
import tessera.index.Json;
import tessera.index.schema.Schema;

/** An import stores what its file says, or names the cause. In the tables, ¶ is a line's end. */
class FaithfulValuesTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
    run.schema =
        Schema.parse(
            """
            {"rank": "weight", "fields": {
              "title": {"type": "text"}, "tags": {"type": "keyword"}, "specs": {"type": "attributes"},
              "price": {"type": "decimal", "places": 2}, "weight": {"type": "number"},
              "made": {"type": "time"}, "sold": {"type": "time"}}}\
            """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '§',
      quoteCharacter = '`',
      textBlock =
          """
          csv § id,tags¶a,"Cups\\, Mugs, Gifts" § --split tags=, --backslashes unescape § "tags":["Cups, Mugs","Gifts"]
          csv § id,tags¶a,x\\\\|y\\|z\\\\n § --split tags=| --backslashes unescape § "tags":["x\\\\","y|z\\\\n"]
          csv § id,tags¶a,x\\r\\ny § --split tags=\\n --backslashes unescape § "tags":["x","y"]
          csv § id;tags¶a;{"5\\\\" pot",y} § --split tags=, --backslashes unescape § "tags":["5\\" pot","y"]
          csv § id,title¶a,"AC\\DC 5\\" mug\\ncaf\\u00e9" § --backslashes unescape § "title":"AC\\\\DC 5\\" mug\\ncafé"
          csv § id,title,price¶a,\\\\N,\\N § --backslashes unescape § "title":"\\\\N"
          csv § id;specs¶a;{"k":"x\\\\ny"} § --backslashes unescape § "specs":{"k":"x\\ny"}
          csv § id;specs;more¶a;{"k":"x\\ny"};["5\\""] § § "specs":{"k":"x\\ny"},"more":["5\\""]
          csv § id,title¶a,C:\\new § --backslashes keep § "title":"C:\\\\new"
          csv § id,tags¶a,gift\\,C:\\\\\\,sale § --split tags=, --backslashes unescape § "tags":["gift","C:\\\\","sale"]
          csv § id,tags¶a,"gift\\¶sale" § --split tags=\\n --backslashes unescape § "tags":["gift","sale"]
          csv § id,title,tags¶a,"1\\n2 C:\\\\new","A\\, B, C" § --split tags=, --backslashes woocommerce § "title":"1\\n2 C:\\\\new","tags":["A, B","C"]
          csv § id,title,tags¶a,black\\tan\\,red\\navy § --split tags=, --backslashes woocommerce § "title":"black\\\\tan\\\\","tags":["red\\\\navy"]
          csv § id,specs¶a,"{""k"":""5\\"" pot\\nred""}" § --backslashes woocommerce § "specs":{"k":"5\\" pot\\nred"}
          csv § id,title¶a,"x\\,y" § --backslashes woocommerce § "title":"x\\\\,y"
          csv § id,Name,Tags¶a,red\\navy,"A\\, B\\navy" § --map Name=title --backslashes woocommerce § "title":"red\\\\navy","tags":"A, B\\\\navy"
          csv § id,title¶a,Mug\\0cup \\\\0 § --backslashes unescape § "title":"Mug\\u0000cup \\\\0"
          csv § id,tags,specs.k¶a,12-set,Jan 12 § § "tags":"12-set","specs":{"k":"Jan 12"}
          csv § id,title¶a,AC\\DC § § "title":"AC\\\\DC"
          csv § ="id",tags,specs.k,price,title¶"=""a""\",="007",=T("08"),="1.5",="" § § "tags":"007","specs":{"k":"08"},"price":1.5
          csv § id,tags,specs.k¶a,4.1E+12,1-Mar § --trust-codes § "tags":"4.1E+12","specs":{"k":"1-Mar"}
          csv § id,tags,specs.k¶a,2.0,1E12 § § "tags":"2.0","specs":{"k":"1E12"}
          xml § <s>4</s><s>4</s><s>2</s> § § "s":["4","4","2"]
          xml § <b><s>4</s><s>4</s></b><b><s>4</s><s>4</s></b> § --unwrap= § "b":[{"s":["4","4"]},{"s":["4","4"]}]
          xml § <s>4</s><s>4</s><s>2</s><g:s>4</g:s><g:s>4</g:s><g:s>2</g:s> § § "s":["4","4","2"]
          xml § <title>Mug</title><g:title>Mug</g:title> § § "title":"Mug"
          xml § <tags>x, -</tags><tags>-</tags><tags>y,z</tags> § --split tags=, --null - § "tags":["x","y","z"]
          ndjson § {"id":"a","specs":{"j":"-","k":["-","x"],"l":["-"]},"tags":["-"]} § --null - § "specs":{"k":["x"]}
          ndjson § {"id":"a","box":{"sides":[4,"-",2],"lid":"-"}} § --unwrap= --null - § "box":{"sides":[4,null,2]}
          ndjson § {"id":"a","specs":{"j":"x,y","k":["x,y",3]}} § --split specs=, § "specs":{"j":["x","y"],"k":["x","y","3"]}
          csv § id;specs;tags¶a;{"j":"-","k":"x"};["-","y"] § --null - § "specs":{"k":"x"},"tags":["y"]
          csv § id;price;weight¶a;19,99;1.250 § --decimal weight=point § "price":19.99,"weight":1.250
          csv § id;price;weight¶a;1.999;1.250 § --decimal comma --decimal Weight=point § "price":1999,"weight":1.250
          csv § id,price,currency¶a,$20,usd § § "price":20,"currency":"usd"
          """)
  void aRowIsStoredAsItsFileMeansIt(String format, String text, String options, String members)
      throws IOException {
    read(format, text, options);
    assertThat(run.listings())
        .as(run.said())
        .containsExactly(Json.MAPPER.readTree("{\"id\":\"a\"," + members + "}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '§',
      quoteCharacter = '`',
      textBlock =
          """
          csv § id,tags¶a,"Cups\\, Mugs, Gifts" § --split tags=, § --backslashes
          csv § id,tags¶a,x\\>y>z § --split tags=> § --backslashes
          xml § <tags>x\\,y,z</tags> § --split tags=, § --backslashes
          csv § id,title¶a,Mug\\nSafe § § --backslashes
          csv § id,title¶a,Mug\\0cup § § --backslashes
          csv § id,price,paid in¶a,€20,USD § § "USD"
          csv § id,price,paid in¶a,2500,JPY § --currency USD § "JPY"
          csv § id,notes¶a,Mug\\tSafe § § --backslashes
          csv § id,title¶a,Men\\'s § § --backslashes
          csv § id,title¶a,Mug\\, blue § § --backslashes
          csv § id,title,tags¶a,Mug\\, blue § § --backslashes
          csv § id,title¶a,"5\\" pot" § § --backslashes
          csv § id;specs¶a;{"k":"x\\\\ny"} § § --backslashes
          csv § id,tags¶a,4.00638E+12 § § --trust-codes
          csv § id,tags¶a,="4.00638E+12" § § --trust-codes
          csv § id;specs.ean¶a;4,00638E+12 § § --trust-codes
          csv § id,tags¶a,4006381333931.0 § § --trust-codes
          csv § id,tags¶a,"4,006,381,333,931" § § --trust-codes
          csv § id,specs.size¶a,12-Oct § § --trust-codes
          csv § id;tags¶a;01. Mrz § § --trust-codes
          csv § id;title¶10-déc;Mug § § --trust-codes
          csv § id;specs.size¶a;ene-32 § § --trust-codes
          csv § id,title¶1-Mar,Mug § § --trust-codes
          csv § id,title¶=TEXT(A1;0),Mug § § --trust-codes
          xml § <tags>x</tags><tags>4.00638E+12</tags> § § --trust-codes
          xml § <specs><k>N/A</k></specs> § § --null
          csv § id;price;weight¶a;19,99;1.250 § § --decimal weight=point
          csv § id;weight¶a;1,-2 § § is not a number
          csv § id;price;weight¶a;1,250;0.5 § § --decimal price=point
          csv § id,price,weight¶a,"1,250","0,5" § § --decimal price=point
          csv § id,made,sold¶a,31/01/2026,01/02/2026 § --time-zone UTC § --dates sold=dmy
          csv § id,price,currency¶a,€20,USD § § "USD"
          csv § id,price,currency¶a,2500,JPY § --currency USD § "JPY"
          """)
  void aDoubtfulRowIsRejectedWithItsRemedy(String format, String text, String options, String said)
      throws IOException {
    read(format, text, options);
    assertThat(run.operations).isEmpty();
    assertThat(run.report.rejected()).isOne();
    assertThat(run.said()).contains(said);
  }

  /** As MySQL writes it, a line's end follows its backslash. PostgreSQL writes a letter for it. */
  @ParameterizedTest
  @CsvSource({"'\t',true", "'\t',false", "',',true", "|,false"})
  void aDatabasesDumpGivesItsTextsAndItsLines(char separator, boolean hasLetters)
      throws IOException {
    var random = new Random(1);
    var dump = new StringBuilder("id" + separator + "title\n");
    List<String> titles = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      String middle =
          random.ints(6, 0, 10).mapToObj(c -> "\\\n\r\t,|\"nN ".charAt(c) + "").collect(joining());
      titles.add("x" + middle + "x");
      String cell = titles.getLast().replace("\\", "\\\\").replace("\r", "\\r");
      cell = hasLetters ? cell.replace("\n", "\\n").replace("\t", "\\t") : cell;
      cell = cell.replace("\n", "\\\n").replace("" + separator, "\\" + separator);
      dump.append("a" + i + separator + cell + "\n");
    }
    run.of("a.csv", dump + "short\n", "--backslashes", "unescape");
    assertThat(run.listings()).map(put -> put.get("title").asString()).isEqualTo(titles);
    assertThat(run.said()).contains("line " + (dump.toString().lines().count() + 1) + ": has 1");
  }

  @Test
  void aDumpsOwnQuotationMarksAreNotDroppedUnasked() throws IOException {
    String dump = "id\ttitle¶a\t\"Heroes\"";
    read("tsv", dump, "--backslashes unescape");
    assertThat(run.said()).containsPattern("line 2: .*--no-quotes");
    read("tsv", dump, "--backslashes unescape --no-quotes");
    read("tsv", dump, "--backslashes unescape --trust-quotes");
    assertThat(run.listings())
        .map(put -> put.get("title").asString())
        .containsExactly("\"Heroes\"", "Heroes");
  }

  @Test
  void jsonKeepsItsTextsAndNumbersWithANote() throws IOException {
    run.of(
        "a.ndjson",
        """
        {"id": "a", "price": 20, "currency": "USD"}
        {"id": "b", "price": 25, "currency": "USD", "specs": {"ean": ["4.00638E+12"]}}
        """);
    assertThat(run.operations).hasSize(2);
    assertThat(run.said()).containsPattern("note: .*4.00638E.*line 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"currency", "para_birimi"})
  void jsonOfSeveralCurrenciesIsRefusedUnlessAnExportWroteIt(String member) throws IOException {
    List<String> rows =
        List.of(
            "{\"id\":\"a\",\"price\":20,\"%s\":\"usd\"}".formatted(member),
            "{\"id\":\"b\",\"price\":2500,\"%s\":\"jpy\"}".formatted(member));
    String file = String.join("\n", rows);
    assertThatThrownBy(() -> run.of("a.ndjson", file)).hasMessageContainingAll("usd", "jpy");
    assertThat(run.operations).isEmpty();

    run.of("a.ndjson", file, "--replace", "--map", member + "=kept");
    run.of("a.ndjson", file.replace("}", ",\"tessera:versions\":{\"whole\":1}}"), "--replace");
    var lines = new JsonLines(run.schema, null);
    run.of("a.ndjson", rows.stream().map(lines::marked).collect(joining("\n")), "--replace");
    assertThat(run.operations).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "currency",
        "Currency Code",
        "price_currency",
        "Währung",
        "Price Unit",
        "Currency (ISO)",
        "通貨",
        "Pénznem",
        "col7"
      })
  void numbersOfSeveralDenominationsRefuseTheFile(String column) {
    String table = "id,price," + column + "\n" + "a,20,USD\n".repeat(1500) + "b,2500,JPY\n";
    assertThatThrownBy(() -> run.of("a.csv", table))
        .hasMessageContainingAll("line 1502", "JPY", "USD", column, "--map");
    assertThat(run.operations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,weight,weight_unit¶a,5,kg¶b,,lb",
        "id,weight,weight_unit¶a,1,lb¶b,2,Lbs.",
        "id,price,currency¶a,1,USD¶b,NULL,-",
        "id,price,kind¶a,1,CUP¶b,2,PEN",
        "id,price,airport¶a,1,AUD¶b,2,LHR",
        "id,price,Cost,Cost Currency¶a,2,1,USD¶b,2,7,CNY"
      })
  void denominationsThatSpoilNoFieldRefuseNothing(String table) throws IOException {
    read("csv", table, null);
    assertThat(run.operations).hasSize(2);
  }

  @Test
  void aSignDoesNotMakeTwoCurrenciesAgree() {
    assertThatThrownBy(() -> read("csv", "id,price,currency¶a,1,$¶b,2,USD¶c,3,CAD", null))
        .hasMessageContainingAll("USD", "CAD");
  }

  @Test
  void aRoundedIdReplacesNoOtherListingOfItsFile() throws IOException {
    run.of(
        "a.ndjson",
        """
        {"id": "4.00638E+12", "title": "Mug"}
        {"id": "4.00638E+12", "title": "Jug"}
        """);
    assertThat(run.operations).hasSize(1);
    assertThat(run.said()).containsPattern("line 2: .*--trust-codes");
  }

  @Test
  void oneCurrencyMayBeChosenOrTheSchemaMayIndexThemAll() throws IOException {
    String table = "id,price,currency\na,20,USD\nb,2500,JPY\nc,5,$\n";
    run.of("a.csv", table, "--currency", "USD", "--replace");
    assertThat(run.operations).extracting(Operation::id).containsExactly("a", "c");
    run.schema = run.schema.with("{\"currency\": {\"type\": \"keyword\"}}");
    run.of("a.csv", table, "--replace");
    assertThat(run.operations).hasSize(2 + 3);
  }

  @Test
  void aRowWhoseListingStaysAbsentIsRejected() throws IOException {
    var export = new StringBuilder();
    for (int i = 0; i < 2500; i++) {
      export.append("{\"id\":\"a%d\",\"tessera:versions\":{\"whole\":1}}\n".formatted(i));
      if (i % 5 != 4) {
        run.existing.put("a" + i, "{\"id\":\"a%d\"}".formatted(i));
      }
    }
    export.append(
        "{\"tessera:deleted\":\"b\",\"tessera:versions\":{\"deleted\":true,\"whole\":5}}");
    run.writer = put -> completedFuture(new Written(1, "", List.of(), List.of(put.id())));
    run.of("a.ndjson", export.toString());
    assertThat(run.report.rejected()).isEqualTo(500);
    assertThat(run.report.imported()).isEqualTo(2001);
    assertThat(run.report.stale()).isEqualTo(2001);
    assertThat(run.said()).containsPattern("line 2500: .*a2499.*absent.*--no-versions");
  }

  private void read(String format, String text, String options) throws IOException {
    run.of(
        "a." + format,
        format.equals("xml")
            ? "<rss xmlns:g='urn:g'><item><id>a</id>" + text + "</item></rss>"
            : text.replace('¶', '\n') + "\n",
        options == null ? new String[0] : options.split(" ", -1));
  }
}
