package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

class PageRulesTest {
  private static final JsonNode SEARCH =
      json("{'q':'grey sofa','preset':'shopper','limit':3,'highlight':['title']}");
  private static final String ANSWER =
      "{'token':'t','hits':[{'id':'a'},{'id':'b'}],'highlights':[{},{}],"
          + "'total':{'value':2,'exact':true},'facets':{'brand':[{'value':'Acme','count':2}]},"
          + "'facet_totals':{'brand':{'exact':true,'value':2}}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'token':'t'        | 'next':'n'         | a next
          [{},{}]            | [{}]               | highlights
          'total':{'value':2 | 'total':{'value':3 | of the total
          'count':2          | 'count':3          | counts more
          """)
  void aPageThatContradictsItselfIsFound(String right, String wrong, String fault) {
    assertThat(PageRules.faultInShape(SEARCH, json(ANSWER))).isEmpty();
    assertThat(PageRules.faultInShape(SEARCH, json(ANSWER.replace(right, wrong))).orElseThrow())
        .contains(fault);
  }

  @ParameterizedTest
  @CsvSource({"Grey couch, false", "Grey sofas, false", "Grey chair, true"})
  void aHitNeedsEveryWordOrASynonym(String title, boolean isWrong) {
    JsonNode listing = Json.object().put("id", "a").put("title", title);
    JsonNode synonyms = json("[{'words':['sofa','couch']}]");
    assertThat(PageRules.faultInWords(Schema.listings(), synonyms, SEARCH, listing).isPresent())
        .isEqualTo(isWrong);
  }

  @Test
  void twoNodesMayDifferOnlyInTokens() {
    assertThat(PageRules.difference(json(ANSWER), json(ANSWER.replace("'t'", "'u'")))).isEmpty();
    assertThat(PageRules.difference(json(ANSWER), json(ANSWER.replace("'b'", "'c'")))).isPresent();
  }

  private static JsonNode json(String singlyQuoted) {
    return Json.parse(singlyQuoted.replace('\'', '"'));
  }
}
