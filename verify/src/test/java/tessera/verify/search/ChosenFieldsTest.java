package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;

/** A search's {@code in}, and the lists that a schema may add for it and for phrases. */
class ChosenFieldsTest extends ShopFixture {
  @Override
  Schema schema() {
    return Schema.listings()
        .changedBy(
            json("'index_by_field':true,'index_phrases':true,"
                    + "'fields':{'titel':{'type':'text','headline':true,'language':'de'}}")
                .toString());
  }

  @BeforeEach
  void fill() {
    put("a", "'title':'Oak table','brand':'Leather Co','description':'Holds a kettle'");
    put("b", "'title':'Die cast kettle','titel':'Handtuch','description':'leather and oak'");
    put("c", "'title':'Cast kettlebell','description':'ketle'");
  }

  @Test
  void wordsCountOnlyInTheChosenFields() {
    assertThat(ids("'q':'leather oak','in':['title','brand']")).containsExactly("a");
    assertThat(ids("'q':'leather oak','in':['titel','brand','title']")).containsExactly("a");
    assertThat(ids("'q':'leather oak','in':['description']")).containsExactly("b");
    assertThat(ids("'q':'leather oak','in':['title']")).isEmpty();
    assertThat(ids("'q':'kett','prefix':true,'in':['title']")).containsExactly("b", "c");
    assertThat(ids("'q':'cast -leather','preset':'shopper','in':['title']")).contains("b");
  }

  @Test
  void otherFieldsHaveNoSayInTheFallbacks() {
    putMany(10, "x", "'description':'oak ketle'");
    for (String in : new String[] {"'in':['title']", "'in':['title','brand','titel']"}) {
      assertThat(ids("'q':'ketle','typos':true," + in)).containsExactly("b");
      assertThat(ids("'q':'oak kettle','match':'most'," + in)).containsExactly("b", "a");
    }
  }

  @Test
  void stopWordsAndStemsAreThoseOfTheChosenFields() {
    assertThat(ids("'q':'die cast'")).containsExactly("b", "c");
    assertThat(ids("'q':'die cast','in':['title']")).containsExactly("b");
    assertThat(ids("'q':'die Handtücher','in':['titel']")).containsExactly("b");
  }

  @Test
  void onlyTheChosenFieldsAreMarked() {
    assertThat(
            answer(
                    "'q':'oak kettle','match':'most','in':['title'],'highlight':['title','description']")
                .at("/highlights/0"))
        .isEqualTo(
            json("'title':['Die cast <mark>kettle</mark>'],'description':['leather and oak']"));
  }

  @Test
  void allThePairsOfAPhraseDoNotMakeIt() {
    String vast = "w".repeat(70);
    put("apart", "'title':'red oak or oak desk'");
    put("two values", "'title':['red oak','oak desk']");
    put("two fields", "'title':'red oak','description':'oak desk'");
    put("firm", "'title':'Red oak desks " + vast + "'");
    put("loose", "'description':'oak, red oak desk'");
    assertThat(ids(json("'preset':'shopper'").put("q", "\"red oak desk\"")))
        .containsExactly("firm", "loose");
    assertThat(ids("'filter':{'title':{'phrase':'desk " + vast + "'}}")).containsExactly("firm");
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused("'in':[]", "in: must name a field; leave it out to search them all");
    assertRefused("'in':'title'", "in: must be a list of field names");
    assertRefused("'in':['seller']", "in: field \"seller\": is not searched");
    assertThatThrownBy(() -> SearchRequest.parse(json("'in':['title']"), Schema.listings()))
        .hasMessageContainingAll("in: ", "index_by_field");
    assertCursorIsNotShared("'q':'oak','in':['title']", "'q':'oak','in':['brand']");
  }
}
