package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Matching changes from that of 0.4.0 at the seq which the rise of the formats takes. */
class UpgradedMatchingTest extends ShopFixture {
  private static final String PHRASE = "{'title':{'phrase':'olive vierge'}}";
  private static final String SCORED = "'q':'olive','sort':'relevance','scores':true";

  @BeforeEach
  @Override
  void openCatalogue(@TempDir Path directory) {
    catalogue = Catalogue.ofPreviousRelease(directory, schema().changedBy("{\"analysis\":4}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'patch':{'id':'a','stock':2},'if':", "'set':{'stock':2},'patch_where':"})
  void readsAndWritesChangeAtOneSeq(String later) {
    put("a", "'title':'Huile d’olive vierge'");
    Snapshot old = catalogue.snapshot();
    assertMatchesAsBefore(old);

    catalogue.raiseFormatsBetween(json("'delete_where':" + PHRASE), json(later + PHRASE));

    assertThat(catalogue.snapshot().token().seq()).isEqualTo(old.token().seq() + 3);
    assertThat(answer("'filter':" + PHRASE).at("/hits/0/stock").asInt()).isEqualTo(2);
    assertThat(answer(SCORED).at("/scores/0/whole_word").asInt()).isOne();
    assertMatchesAsBefore(old);

    catalogue.restart();
    assertThat(ids("'filter':" + PHRASE)).containsExactly("a");
  }

  private static void assertMatchesAsBefore(Snapshot old) {
    assertThat(search(old, "'filter':" + PHRASE).path("hits")).isEmpty();
    assertThat(search(old, SCORED).at("/scores/0").required("whole_word").asInt()).isZero();
  }

  private static JsonNode search(Snapshot snapshot, String members) {
    return Json.parse(new Reader().search(snapshot, json(members), null).json());
  }
}
