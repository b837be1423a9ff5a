package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;

/** A search's {@code in}, and synonym rules that name a language. */
class ChosenFieldsTest extends ShopFixture {
  @Override
  Schema schema() {
    return Schema.listings()
        .changedBy(
            json("'fields':{'title':{'type':'text','headline':true,'language':'en'},"
                    + "'titel':{'type':'text','headline':true,'language':'de'}}")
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
    for (String in : List.of("'in':['title']", "'in':['title','brand','titel']")) {
      assertThat(ids("'q':'ketle','typos':true," + in)).containsExactly("b");
      assertThat(ids("'q':'oak kettle','match':'most'," + in)).containsExactly("b", "a");
    }
  }

  @Test
  void stopWordsAndStemsAreThoseOfTheChosenFields() {
    assertThat(ids("'q':'die cast','in':['title']")).containsExactly("b");
    assertThat(ids("'q':'die Handtücher','in':['titel']")).containsExactly("b");
    assertThat(ids("'q':'die Handtücher','in':['title','brand']")).isEmpty();
  }

  @Test
  void aStopWordIsLeftOutBesideACodeInItsLanguage() {
    put("with", "'titel':'Hülle für S24'");
    put("without", "'titel':'Hülle S24'");
    put("english", "'title':'Case S24','titel':'Hülle'");
    for (String more : List.of("", ",'prefix':true", ",'in':['title','titel']")) {
      assertThat(ids("'q':'für s24','highlight':['titel']" + more))
          .containsExactly("with", "without");
    }
  }

  @Test
  void otherFieldsAddNothingToAScore() {
    put("bare", "'titel':'Roter Stuhl','brand':'Acme'");
    put("full", "'title':['Stuhl roter acme','x'],'titel':'Roter Stuhl','brand':'Acme'");
    var scores =
        answer("'q':'stuhl roter','preset':'shopper','scores':true,'in':['titel','brand']")
            .path("scores");
    assertThat(scores).hasSize(2);
    assertThat(scores.get(0)).isEqualTo(scores.get(1));
  }

  @Test
  void onlyTheChosenFieldsAreMarked() {
    String search = "'q':'oak kettle','match':'most','in':['title']";
    assertThat(answer(search + ",'highlight':['title','description']").at("/highlights/0"))
        .isEqualTo(
            json("'title':['Die cast <mark>kettle</mark>'],'description':['leather and oak']"));
  }

  @Test
  void aRuleOfOneLanguageAppliesOnlyInItsFields() {
    catalogue.setSynonyms(
        json("'all':[{'from':'hose','to':'jeans','language':'de'},"
                + "{'from':'hose','to':'pipe','language':'en'}]")
            .path("all"));
    put("german", "'titel':'Jeans'");
    put("english", "'title':'Pipe'");
    put("neither", "'title':'Jeans','titel':'Pipe'");
    assertThat(ids("'q':'hose'")).containsExactly("english", "german");
    assertThat(ids("'q':'hosen','in':['titel','brand']")).containsExactly("german");
    assertThat(ids("'q':'hose','in':['title']")).containsExactly("english");
  }

  /** The segment is large enough for stored lists of starts, and for the caches of matches. */
  @Test
  void searchesOfOtherFieldsShareNothingThatIsKept() {
    catalogue.loadAsOneSegment(
        () -> {
          for (int from : new int[] {0, 9_000}) {
            catalogue.apply(
                IntStream.range(from, from + 9_000)
                    .mapToObj(
                        i ->
                            json(
                                "'put':{'id':'%d','popularity':%d,'%s':'lamp k%d','%s':'shade'}"
                                    .formatted(
                                        i,
                                        i % 97,
                                        i % 3 == 0 ? "titel" : "title",
                                        i,
                                        i % 5 == 0 ? "brand" : "description"))));
          }
        });
    for (String q : List.of("'shade k','prefix':true", "'lamp shaed','preset':'shopper'")) {
      for (String in : List.of("'title','brand'", "'titel','brand'", "'titel','description'")) {
        assertThat(ids("'q':%s,'limit':400,'in':[%s]".formatted(q, in))).hasSize(400);
      }
    }
  }

  @Test
  void onlyASchemaOfSeveralLanguagesIsIndexedByFieldUnasked() {
    assertThat(Schema.listings().toJson()).doesNotContain("index_by_field");
    Schema without = schema().changedBy("{\"index_by_field\":false}");
    assertThat(Schema.parse(schema().toJson()).isIndexedByField()).isTrue();
    assertThat(Schema.parse(without.toJson()).isIndexedByField()).isFalse();
    assertThatThrownBy(() -> schema().changedBy("{\"analysis\":5}"))
        .hasMessageContaining("index_by_field needs analysis 6");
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
