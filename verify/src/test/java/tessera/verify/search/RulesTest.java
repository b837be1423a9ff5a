package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.SearchContext;
import tessera.index.search.Searcher;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Which searches set off a stored rule, and what else must know of it. */
class RulesTest extends ShopFixture {
  @ParameterizedTest(name = "{0} {1}, by {2}: {3}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          q        | galaxy s24+    | Galaxy S 24+                | true
          q        | galaxy s24+    | galaxy s24                  | false
          contains | galaxy s24     | galaxy s24+ case            | false
          contains | c++            | C++ primer                  | true
          contains | c++            | vitamin c                   | false
          contains | c#             | c++ primer                  | false
          contains | c              | c++ primer                  | false
          q        | a+             | a-                          | false
          q        | ab-            | ab                          | false
          contains | 65"            | tv 65” oled                 | true
          contains | 65"            | 65 w charger                | false
          contains | tv 65          | tv 65" oled                 | true
          contains | 50%            | 50 % off                    | true
          contains | 50%            | 50 cm                       | false
          contains | under $50      | gifts under 50$             | true
          contains | under $50      | under 50 kg                 | false
          contains | >5kg           | <5kg                        | false
          q        | lens -2.50     | lens −2.50                  | true
          q        | lens -2.50     | lens +2.50                  | false
          q        | lens -2.50     | lens 2.50                   | false
          q        | wd 40          | WD-40                       | true
          contains | h&m            | H&M dresses                 | true
          contains | m              | H&M dresses                 | false
          q        | black decker   | Black+Decker                | true
          q        | 1/2" pipe      | 1-1/2" pipe                 | false
          q        | mens shoe      | Men's shoes                 | true
          contains | faux leather   | sofa -"faux leather"        | false
          contains | faux leather   | sofa -“faux leather”        | false
          contains | faux leather   | sofa -„faux leather“        | false
          contains | leather        | sofa\u3000-leather          | false
          q        | sofa           | sofa -leather               | true
          q        | kettle         | -NEW- kettle                | false
          contains | stühle         | Gartentisch und -stühle     | true
          q        | เครื่องปรับอากาศ  | เครื่องปรับอากาศ               | true
          contains | ワイヤレスイヤホンケース | 黒いワイヤレスイヤホンケース | true
          """)
  void aRuleReadsWordsAsTheSearchDoes(String member, String text, String q, boolean applies) {
    storePinningRule(member, text);
    assertThat(isSetOffBy(json("'preset':'shopper'").put("q", q))).isEqualTo(applies);
  }

  @Test
  void withNoPresetAHyphenIsText() {
    storePinningRule("q", "kettle");
    assertThat(isSetOffBy(json("'q':'kettle -steel'"))).isFalse();
    storePinningRule("contains", "steel");
    assertThat(isSetOffBy(json("'q':'kettle -steel'"))).isTrue();
  }

  @Test
  void theCutEndOfALongQuerySetsOffNothing() {
    storePinningRule("contains", "kettle");
    assertThat(isSetOffBy(json("").put("q", "oak" + " ".repeat(991) + "kettlebell"))).isFalse();
    String phrase = " -\"steel kettle\"";
    assertThat(isSetOffBy(json("'preset':'shopper'").put("q", "oak" + " ".repeat(982) + phrase)))
        .isFalse();
  }

  @Test
  void anExplanationNamesTheRule() {
    put("a", "'title':'kettle','price':90,'stock':0");
    catalogue.setRanking(
        json(
            "'rules':{'sale':{'q':'kettle','filter':{'price':{'lt':50}}},"
                + "'known':{'q':'kettle','filter':{'stock':0}}}"));
    assertThat(
            answer("'q':'kettle','explain':['a'],'filter':{'$and':[{'stock':0}],'stock':1}")
                .at("/explanations/0/failed_filters"))
        .extracting(JsonNode::stringValue)
        .containsExactly("stock", "$rules.sale");
  }

  @Test
  void aSuggestionPassesTheRulesThatItSetsOff() {
    put("a", "'title':'kettle','stock':0,'price':1");
    put("b", "'title':'ketchup','stock':0,'price':1");
    put("c", "'title':'kettlebell','stock':5,'price':1");
    catalogue.setRanking(
        json("'rules':{'r':{'q':['kettle','kettlebell'],'filter':{'stock':{'gt':0}}}}"));
    String search = "'q':'ket','prefix':true,'suggest':5";
    assertThat(suggestionsIn(answer(search))).containsExactly("ketchup", "kettlebell");
    assertThat(suggestionsIn(answer(search + ",'rules':false"))).hasSize(3);

    assertThat(suggestionsWithKey(search, "'title','stock'")).hasSize(2);
    assertThat(suggestionsWithKey(search, "'title','price'")).containsExactly("ketchup");
    assertThatThrownBy(() -> answer(search + ",'$key_fields':[]"))
        .hasStackTraceContaining("unknown member \"$key_fields\"");
  }

  private List<String> suggestionsWithKey(String search, String fields) {
    IndexView view = catalogue.snapshot().index();
    var request = SearchRequest.parse(json(search + ",'$key_fields':[" + fields + "]"), view);
    BytesRefBuilder out = new BytesRefBuilder();
    var _ = new Searcher().search(view, request, null, SearchContext.UNLIMITED, out);
    return suggestionsIn(Json.parse("{" + out.get().utf8ToString() + "}"));
  }

  private static List<String> suggestionsIn(JsonNode answer) {
    return answer.path("suggestions").valueStream().map(JsonNode::stringValue).toList();
  }

  private void storePinningRule(String member, String text) {
    put("offer", "'title':'offer'");
    ObjectNode stored = json("'rules':{'r':{'pinned':['offer']}}");
    stored.withObject("/rules/r").put(member, text);
    catalogue.setRanking(stored);
  }

  private boolean isSetOffBy(ObjectNode search) {
    return answer(search).path("hits").findValuesAsString("id").contains("offer");
  }
}
