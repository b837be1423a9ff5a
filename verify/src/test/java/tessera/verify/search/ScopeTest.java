package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** No listing outside a search's scope has any say in its answer. */
class ScopeTest extends ShopFixture {
  private static final String MINE = "{'seller':'me'}";

  @Test
  void typosAreCountedWithinIt() {
    put("a", "'title':'ottoman','seller':'me'");
    putMany(10, "other", "'title':'otoman'");
    assertThat(ids("'q':'otoman','typos':true,'filter':" + MINE)).isEmpty();
    assertThat(ids("'q':'otoman','typos':true,'scope':" + MINE)).containsExactly("a");
  }

  @Test
  void aWordThatOnlyOthersHaveIsUnknown() {
    put("a", "'title':'nike headphones','seller':'me'");
    put("b", "'title':'nkie haedphones'");
    assertThat(ids("'q':'nkie','typos':true,'scope':" + MINE)).containsExactly("a");
    assertThat(ids("'q':'haedph','prefix':true,'typos':true,'scope':" + MINE)).containsExactly("a");
  }

  @Test
  void soIsASynonymThatOnlyOthersHave() {
    put("a", "'title':'coutch','seller':'me'");
    putMany(10, "other", "'title':'couch'");
    catalogue.setSynonyms(json("'rules':[{'words':['sofa','couch']}]").path("rules"));
    assertThat(ids("'q':'sofa','typos':true,'filter':" + MINE)).isEmpty();
    assertThat(ids("'q':'sofa','typos':true,'scope':" + MINE)).containsExactly("a");
  }

  @Test
  void wordsAreGivenUpWithinItButNotWithinAFilter() {
    put("a", "'title':'oak chair','seller':'me','stock':1");
    putMany(10, "other", "'title':'oak table'");
    String search = "'q':'oak table','match':'most','filter':{'stock':1},'scope':" + MINE;
    assertThat(ids(search)).containsExactly("a");
    putMany(10, "own", "'title':'oak table','seller':'me'");
    assertThat(ids(search)).isEmpty();
  }

  @Test
  void nothingShowsAListingOutsideIt() {
    put("a", "'title':'lamp','seller':'me'");
    put("hidden-1", "'title':'lamp','seller':'you'");
    JsonNode answer =
        answer(
            "'pinned':['hidden-1'],'explain':['hidden-1'],'filter':{'seller':['me','you']},"
                + "'facets':[{'field':'seller','ignore_own_filter':true}],'scope':"
                + MINE);
    assertThat(answer.path("hits").findValuesAsString("id")).containsExactly("a");
    assertThat(answer.at("/explanations/0/exists").booleanValue()).isFalse();
    assertThat(answer.at("/facets/seller").findValuesAsString("value")).containsExactly("me");
    assertThat(ids("'q':'hidden-1','scope':" + MINE)).isEmpty();
  }

  @Test
  void itIsPartOfTheRequest() {
    assertCursorIsNotShared("'scope':" + MINE, "'filter':" + MINE);
    assertRefused("'scope':{'shop':1}", "scope: field \"shop\": is not in the schema");
  }
}
