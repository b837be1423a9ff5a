package tessera.verify.search;

import static java.util.Comparator.reverseOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Under {@code relevance} the scores alone order the window, however a listing has the words. */
class ScoreOrderTest extends ShopFixture {
  private static final String SOLD_OUT = "'boosts':[{'filter':{'stock':0},'points':-80}]";

  @ParameterizedTest
  @CsvSource({
    "finished light wall sconce, Vanity Light Wall Sconce With Chrome Finish",
    "stone bird bath, Stone Birdbath",
    "yellow rainjacket, Yellow Rain Jacket"
  })
  void aGuessCostsPointsButNoPlace(String q, String title) {
    put("typed", "'title':'%s','stock':5".formatted(q));
    put("guessed", "'title':'%s','stock':5".formatted(title));
    put("sold-out", "'title':'Oak shelf','description':'Goes with a %s','stock':0".formatted(q));

    JsonNode page = answer("'q':'%s','sort':'relevance','scores':true,".formatted(q) + SOLD_OUT);

    assertThat(page.path("hits").findValuesAsString("id"))
        .containsExactly("typed", "guessed", "sold-out");
    assertThat(page.at("/scores/1/words").doubleValue()).isLessThan(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort':'relevance'",
        "'sort':'relevance','prefix':true",
        "'sort':'relevance','typos':true",
        "'preset':'shopper'",
        "'preset':'shopper','window':4",
        "'preset':'shopper','window':2,'candidates':[{'sort':'stock:desc','limit':4}]",
        "'preset':'shopper','also':[{'id':'fountain','points':120}]",
        "'preset':'shopper','pinned':['lacking','fountain']",
        "'preset':'shopper','distinct':'seller'"
      })
  void scoresNeverRiseFromPageToPage(String members) {
    catalogue.setSynonyms(Json.parse("[{\"words\": [\"stone\", \"granite\"]}]"));
    put("exact", "'title':'Stone bird bath','stock':0,'seller':'a'");
    put("described", "'title':'Bowl','description':'A stone bird bath','stock':0,'seller':'b'");
    put("joined", "'title':'Stone birdbath','stock':5,'seller':'a'");
    put("synonym", "'title':'Granite bird bath','stock':1,'seller':'c'");
    put("both", "'title':'Granite birdbath','stock':7,'seller':'d'");
    put("typo", "'title':'Stoen bird bath','stock':3,'seller':'e'");
    put("lacking", "'title':'Bird bath','stock':9,'seller':'f'");
    put("fountain", "'title':'Fountain','stock':2,'seller':'g'");
    String search = "'q':'stone bird bath','scores':true,%s,%s,".formatted(SOLD_OUT, members);

    List<BigDecimal> scores = new ArrayList<>();
    for (int offset = 0; offset < 8; offset += 2) {
      answer(search + "'limit':2,'offset':" + offset)
          .findValues("score")
          .forEach(score -> scores.add(score.decimalValue()));
    }

    assertThat(scores).hasSizeGreaterThan(3).isSortedAccordingTo(reverseOrder());
  }
}
