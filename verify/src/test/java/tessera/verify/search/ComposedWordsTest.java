package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;

/** Compounds, plurals, stems and synonyms apply together. */
class ComposedWordsTest extends ShopFixture {
  private static final String RULES =
      """
      [{"words": ["handtuch", "frottier"]}, {"words": ["turnschuh", "sneaker"]},
       {"words": ["frau", "dame"]}, {"words": ["kamera", "fotoapparat"]},
       {"from": "猫", "to": ["ねこ", "pussy cat"]}, {"from": "碗", "to": "bowl"}]
      """;

  @Override
  Schema schema() {
    return Schema.listings()
        .changedBy(
            json("'fields':{'title':{'type':'text','headline':true,'language':'de'}}").toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | kamera         | Digitalkameras              | false
          2 | sofas          | Ecksofa                     | false
          3 | laptop         | Gaminglaptops               | false
          4 | pullovers      | Strickpullover              | false
          4 | tee            | Kräutertees                 | false
          4 | body           | Babybodies                  | false
          4 | fotoapparat    | Digitalkameras              | false
          4 | damenjacke     | Damenlederjacke             | false
          2 | lederjacke     | Jacke aus Rindleder         | false
          4 | lederjac       | Jacke aus Rindleder         | true
          4 | kameratasche   | Taschen für Digitalkameras  | false
          4 | türgriff       | Griffe für Haustüren        | false
          4 | weinglas       | Gläser für Wein             | false
          3 | schutzfolie    | Schutz Folien               | false
          4 | küchenmaus     | Kuechen Mäuse               | false
          4 | ohr glas       | Ohrgläser                   | false
          4 | badehandtücher | Bade Frottier               | false
          4 | frauenjacken   | Jacke für Damen             | false
          4 | herrensneaker  | Herrenlederturnschuhe       | false
          4 | 猫碗             | ねこ bowl                     | false
          2 | 猫碗             | Pussycat bowls              | false
          4 | 猫猫             | ねこ                          | false
          """)
  void listingsOfAnOlderAnalysisAreFound(
      int analysis, String q, String title, boolean prefix, @TempDir Path directory) {
    catalogue.close();
    catalogue =
        Catalogue.ofPreviousRelease(
            directory, schema().changedBy("{\"analysis\":" + analysis + "}"));
    catalogue.setSynonyms(Json.parse(RULES));
    put("a", "'title':'" + title + "'");
    String search = "'q':'%s','prefix':%s,'highlight':['title']".formatted(q, prefix);
    assertThat(ids(search)).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "maus, Gartenmauer",
    "haus, Bildhauer",
    "tray, Trainingshose",
    "tür, Signaturstempel",
    "blu, Seidenbluse",
    "klaus, Bärenklaue",
    "funkmaus, Funk Mauer",
    "damenjacke, Herrenlederjacke",
    "猫碗, ねこ",
    "猫碗, bowl"
  })
  void otherWordsAreNot(String q, String title) {
    catalogue.setSynonyms(Json.parse(RULES));
    put("a", "'title':'" + title + "'");
    assertThat(ids("'q':'" + q + "'")).isEmpty();
  }

  @Test
  void thePluralOfAPartIsAGuess() {
    put("a", "'title':'Digitalkameras'");
    put("b", "'title':'Diverse Uhren'");
    assertThat(ids("'filter':{'title':{'words':'kamera'}}")).containsExactly("a");
    assertThat(ids("'exclude':{'title':{'words':'kamera'}}")).hasSize(2);
    assertThat(ids("'exclude':{'title':{'words':'diver'}}")).hasSize(2);
  }
}
