package tessera.cli.feed;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;
import tessera.index.schema.Schema;

/** Files that could take from a listing what their owner never mentioned. */
class ErasuresTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
    run.schema = Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
    run.existing.put("a", json("{'id':'a','price':5,'specs':{'colour':'red','size':'L'}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv    | id,specs.colour,specs.size\\na,blue, | {'colour':'blue','size':'L'}
          a.csv    | id,specs.colour\\na,NULL             | {'size':'L'}
          a.csv    | ID,Specs.Colour\\na,blue            | {'colour':'blue','size':'L'}
          a.csv    | id,SPECS. COLOUR\\na,NULL           | {'size':'L'}
          a.ndjson | {'id':'a','specs.Size':'S'}          | {'colour':'red','size':'S'}
          a.csv    | id,specs.SIZE,specs.size\\na,9,S    | {'colour':'red','size':'S','SIZE':'9'}
          a.ndjson | {'id':'a','specs.plug':{'$numberInt':'2'}} | {'colour':'red','size':'L','plug':'2'}
          a.ndjson | {'id':'a','specs.plug':2}            | {'colour':'red','size':'L','plug':'2'}
          """)
  void aPatchOfOneAttributeKeepsTheOthersUnlessTheyChange(String name, String text, String specs)
      throws IOException {
    run.of(name, json(text), "--patch");
    assertThat(run.operations)
        .singleElement()
        .hasToString(
            json(
                "{'patch':{'id':'a','specs':%s},'if':{'$stored':{'specs':{'colour':'red','size':'L'}}}}"
                    .formatted(specs)));
  }

  @ParameterizedTest
  @CsvSource({"größe,GRÖSSE", "μέγεθος,ΜΈΓΕΘΟΣ", "ağırlık,AĞIRLIK", "rengi,RENGİ"})
  void aColumnFindsItsAttributeUnderFullCaseFolding(String stored, String column)
      throws IOException {
    run.existing.put("b", json("{'id':'b','specs':{'%s':'M'}}".formatted(stored)));
    run.of("a.csv", "id,specs.%s\nb,XL\n".formatted(column), "--patch");
    assertThat(run.operations.toString()).contains(json("'specs':{'%s':'XL'}".formatted(stored)));
  }

  @Test
  void aColumnThatMayBeAnotherWordReplacesNoAttribute() throws IOException {
    run.existing.put("b", json("{'id':'b','specs':{'Maße':'10 x 20 cm'}}"));
    run.of("a.csv", "id,specs.Masse\nb,2 kg\n", "--patch");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("may be a new attribute, or Maße");
  }

  @ParameterizedTest
  @ValueSource(strings = {"specs.SIZE\nb,S", "specs.Colour,specs.COLOUR\nb,x,y"})
  void aColumnThatMayMeanAnotherAttributeIsRejected(String table) throws IOException {
    run.existing.put("b", json("{'id':'b','specs':{'size':'L','Size':'9','colour':'red'}}"));
    run.of("a.csv", "id," + table + "\n", "--patch");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("line 2", "specs.", "--map");
  }

  @Test
  void aMapSpellsAnAttributeExactly() throws IOException {
    run.of("a.csv", "id,hue\na,blue\n", "--patch", "--map", "hue=specs.Colour");
    assertThat(run.operations.getFirst().toString())
        .contains(json("'specs':{'colour':'red','size':'L','Colour':'blue'}"));
  }

  @Test
  void aListingThatLacksTheAttributeGetsItAsTheCatalogueSpellsIt() throws IOException {
    run.existing.put("b", json("{'id':'b'}"));
    run.of("a.csv", "id,Specs.Colour,Specs.Fit\nb,blue,slim\n", "--patch");
    assertThat(run.operations.getFirst().toString())
        .contains(json("'specs':{'colour':'blue','Fit':'slim'}"));
  }

  @Test
  void mongoWrappersAreReadInListsAndAttributes() throws IOException {
    run.of(
        "a.ndjson",
        json("{'id':'b','specs':{'kg':{'$numberDouble':'1.50'},'of':[{'$oid':'5f'}],'$oid':'x'}}"));
    assertThat(run.listings())
        .singleElement()
        .hasToString(json("{'id':'b','specs':{'kg':'1.50','of':['5f'],'$oid':'x'}}"));
  }

  @Test
  void aSecondRowBuildsOnTheAttributesOfTheFirst() throws IOException {
    run.of("a.csv", "id,specs.colour,specs.size\na,blue,\na,,XL\n", "--patch");
    assertThat(run.operations.getLast())
        .hasToString(
            json(
                "{'patch':{'id':'a','specs':{'colour':'blue','size':'XL'}},"
                    + "'if':{'$stored':{'specs':{'colour':'blue','size':'L'}}}}"));
  }

  @Test
  void blankTextForANumberIsAnEmptyCell() throws IOException {
    run.of(
        "a.ndjson", json("{'id':'a','price':'','created':' ','specs':'','stock':'5'}"), "--patch");
    assertThat(run.operations).singleElement().hasToString(json("{'patch':{'id':'a','stock':5}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.csv    | id,price,specs.colour\\na,5,blue                         | specs.size
          a.ndjson | {'id':'a','price':5,'specs':{'size':'S'}}                | specs.colour
          a.ndjson | {'id':'a','price':'','specs':{'colour':'b','size':'S'}}  | price
          a.ndjson | {'id':'b','price':1,'specs':{}}\\n{'id':'a','specs':{}}  | price
          a.csv    | id,price,specs.colour,specs.size\\nb,1,c,d\\na,,c,d      | price
          """)
  void aPutThatLacksAStoredValueIsRefused(String name, String text, String lacking) {
    assertThatThrownBy(() -> run.of(name, json(text))).hasMessageContaining("has no " + lacking);
    assertThat(run.operations).isEmpty();
  }

  @Test
  void aRowThatContinuesAnotherDoesNotRefuseTheFileWhenItIsImportedAgain() throws IOException {
    run.existing.put("t", json("{'id':'t','title':'Tee'}"));
    String between = IntStream.range(0, 2500).mapToObj(n -> n + ",Cap\n").collect(joining());
    run.of("a.csv", "id,title\nt,Tee\n" + between + "t,\n");
    assertThat(run.operations).hasSize(2501);
    assertThat(run.said()).contains("line 2503: has the id of line 2");
  }

  @Test
  void aFileWhoseLaterRowAddsAFieldImportsAgain() throws IOException {
    run.existing.put("t", json("{'id':'t','title':'Tee','price':7}"));
    String between = IntStream.range(0, 2500).mapToObj(n -> n + ",Cap,1\n").collect(joining());
    run.of("a.csv", "id,title,price\nt,Tee,\n" + between + "t,Tee,7\n");
    assertThat(run.operations).hasSize(2502);
    assertThat(run.listings().getLast().path("price").asInt()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"'t,Tee,'", "'t,Tee,dear'", "'t,,7'"})
  void aLaterRowThatLacksTheFieldOrIsRejectedDoesNotMakeUpForIt(String later) {
    run.existing.put("t", json("{'id':'t','title':'Tee','price':7}"));
    assertThatThrownBy(() -> run.of("a.csv", "id,title,price\nt,Tee,\n" + later + "\n"))
        .hasMessageContaining("line 2 has no price");
    assertThat(run.operations).isEmpty();
  }

  @Test
  void anAttributeIsSplit() throws IOException {
    run.of("a.csv", "id,specs.colour\na,red|blue\n", "--patch", "--split", "specs.colour=|");
    run.of("a.ndjson", json("{'id':'b','specs':{'colour':'x|y'}}"), "--split", "specs.colour=|");
    assertThat(run.operations.getFirst().toString())
        .contains(json("'specs':{'colour':['red','blue'],'size':'L'}"));
    assertThat(run.operations.getLast().toString()).contains(json("{'colour':['x','y']}"));
    assertThat(run.said()).doesNotContain("no row has");
  }

  @Test
  void aRepeatedIdKeepsEveryOneOfManyColumns() throws IOException {
    String names = IntStream.range(0, 70).mapToObj(n -> "c" + n).collect(joining(","));
    String cells = "x,".repeat(70);
    run.of("a.csv", "id," + names + ",price\nw," + cells + "9\nw," + cells + "\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("w");
    assertThat(run.said()).contains("line 3: has the id of line 2 and lacks its price");
  }

  @Test
  void theValueThatAnExportSawIsAPrecondition() throws IOException {
    run.of("a.ndjson", json("{'id':'a','stock':'3','tessera:was':{'stock':'3'}}"), "--patch");
    assertThat(run.operations)
        .singleElement()
        .hasToString(json("{'patch':{'id':'a','stock':3},'if':{'$stored':{'stock':'3'}}}"));
  }

  @Test
  void misfitsProveNoCurrencyForTheirField() throws IOException {
    String row = json("{'id':'a','price':'1500 JPY','tessera:was':{'price':'1500 JPY'}}");
    run.of("a.ndjson", row, "--patch");
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("--currency");

    run.of("a.ndjson", row, "--patch", "--currency", "JPY");
    assertThat(run.operations).singleElement().asString().contains("\"price\":1500");
  }

  private static String json(String text) {
    return text.replace('\'', '"').replace("\\n", "\n");
  }
}
