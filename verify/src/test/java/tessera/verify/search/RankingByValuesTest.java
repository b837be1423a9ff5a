package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Ramps, candidates, and the listings that another engine has found. */
class RankingByValuesTest extends ShopFixture {
  private static final String FRESH =
      "'q':'chair','sort':'relevance','scores':true,'limit':40,'boosts':[{'field':'created',"
          + "'from':'2026-01-01T00:00:00Z','to':'2026-01-04T00:00:00Z','points':100}]";

  private static final String RAMP = "'sort':'relevance','boosts':[{'points':1,'from':1,%s}]";

  @BeforeEach
  void fill() {
    putMany(150, "old", "'title':'oak chair','popularity':1,'stock':1");
    put("new", "'title':'oak chair','created':'2026-01-03T00:00:00Z','stock':1");
    put("seat", "'title':'stool','brand':'Acme','stock':1");
  }

  @Test
  void aNewListingComesFirstOnlyAsACandidate() {
    assertThat(ids(FRESH)).doesNotContain("new");
    JsonNode answer = answer(FRESH + ",'candidates':[{'sort':'created:desc','limit':5}]");
    assertThat(answer.at("/hits/0/id").stringValue()).isEqualTo("new");
    assertThat(answer.at("/scores/0/boosts").doubleValue()).isEqualTo(66.6);
  }

  @Test
  void namedListingsAreMatchesLikeAnyOther() {
    put("gone", "'title':'bench','stock':1");
    put("sold", "'title':'bench','stock':0");
    catalogue.apply(Stream.of(json("'delete':{'id':'gone'}")));
    JsonNode answer =
        answer(
            "'q':'chair','preset':'shopper','filter':{'stock':1},'facets':['brand'],'also':["
                + "{'id':'gone','points':900},{'id':'sold','points':900},{'id':'seat','points':800},"
                + "{'id':'new','points':50}]");
    assertThat(answer.path("hits").findValuesAsString("id")).startsWith("seat", "new", "old0");
    assertThat(answer.at("/total/value").intValue()).isEqualTo(152);
    assertThat(answer.at("/facets/brand/0/count").intValue()).isOne();
    assertThat(answer.path("fallback").booleanValue()).isFalse();
  }

  @Test
  void namedListingsDoNotRuleOutTypos() {
    ObjectNode search = json("'q':'stoool','typos':true");
    IntStream.range(0, 20)
        .forEach(n -> search.withArrayProperty("also").addObject().put("id", "old" + n));
    assertThat(answer(search).path("hits").findValuesAsString("id")).startsWith("seat", "old0");
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused(
        RAMP.formatted("'field':'price'"),
        "boosts: boost 1: a ramp needs field, from, to and points");
    assertRefused(
        RAMP.formatted("'field':'price','to':1.0"), "boosts: boost 1: from and to must differ");
    assertRefused(
        RAMP.formatted("'field':'brand','to':2"),
        "boosts: boost 1: field \"brand\": is not a number or a time; boost it with a filter");
    assertRefused("'candidates':[]", "candidates: needs \"sort\": \"relevance\"");
    assertRefused(
        "'sort':'relevance','candidates':[{'limit':901},{}]",
        "candidates: their limits may add up to 1000");
    assertRefused("'also':['a']", "also: must be a list of objects with an id, and perhaps points");
    assertCursorIsNotShared(FRESH, FRESH + ",'candidates':[{}]");
    assertCursorIsNotShared(FRESH, FRESH.replace("-04", "-05"));
    assertCursorIsNotShared("'also':[{'id':1}]", "'also':[{'id':2}]");
  }
}
