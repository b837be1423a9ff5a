package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Which words get typos and how many are given up. A synonym counts as the word itself. */
class WhenTyposCountTest extends ShopFixture {
  @ParameterizedTest
  @CsvSource({
    "pants, pants, title, trousers, Small plants",
    "pants, pants, description, trousers, Small plants",
    "blue pants, pants, title, trousers, Blue plants",
    "blue pants, pants, title, trousers, Blue mug",
    "media cabinet, media cabinet, title, sideboard, Medic cabinet"
  })
  void tenMatchesByASynonymRuleOutNearOnes(
      String q, String from, String field, String to, String stray) {
    rules("'words':['%s','%s']".formatted(from, to));
    putMany(9, "right", "'%s':'Blue %s'".formatted(field, to));
    put("stray", "'title':'%s'".formatted(stray));
    String search = "'q':'%s','preset':'shopper','sort':'price:asc'".formatted(q);
    assertThat(ids(search)).contains("stray");

    put("tenth", "'%s':'Blue %s'".formatted(field, to));

    assertThat(ids(search)).hasSize(10).doesNotContain("stray");
    assertThat(ids(search + ",'synonyms':false")).contains("stray");
  }

  @Test
  void aWordThatListingsHaveByASynonymIsNotUnknown() {
    rules("'words':['sofa','couch']");
    put("stray", "'title':'Soft toy'");
    assertThat(ids("'q':'sofa','typos':true")).containsExactly("stray");

    put("right", "'title':'Couch'");

    assertThat(ids("'q':'sofa','typos':true")).containsExactly("right");
  }

  @ParameterizedTest
  @CsvSource({"title, all", "description, all", "title, most", "description, most"})
  void aWordThatARuleAnswersHasNoTyposInARareQuery(String field, String match) {
    rules("'words':['pants','trousers']", "'words':['plants','greenery']");
    putMany(9, "blue", "'%s':'Blue trousers'".formatted(field));
    put("typo", "'title':'Red plants'");
    put("typo-of-synonym", "'title':'Red trousels'");
    put("synonym-of-typo", "'title':'Red greenery'");
    String search = "'q':'red pants','typos':true,'match':'%s'".formatted(match);
    assertThat(lackedBy("typo", search)).isEmpty();

    put("tenth", "'%s':'Blue trousers'".formatted(field));

    for (String id : List.of("typo", "typo-of-synonym", "synonym-of-typo")) {
      assertThat(lackedBy(id, search)).as(id).containsExactly("pants");
    }
  }

  @Test
  void underMostAWordThatTenHeadlinesHaveHasNoTypos() {
    putMany(9, "t", "'title':'Tablet','seller':'them'");
    putMany(20, "d", "'title':'Case','description':'For a tablet'");
    put("table", "'title':'Walnut table','seller':'me'");
    String search = "'q':'wallnut tablet','preset':'shopper'";
    assertThat(lackedBy("table", search)).isEmpty();

    put("tenth", "'title':'Tablets','seller':'them'");

    assertThat(lackedBy("table", search)).containsExactly("tablet");
    assertThat(lackedBy("table", search + ",'filter':{'seller':'me'}")).containsExactly("tablet");
    assertThat(lackedBy("table", search + ",'scope':{'seller':'me'}")).isEmpty();
    assertThat(ids(search + ",'match':'all'")).containsExactly("table");

    catalogue.apply(Stream.of(json("'delete':{'id':'t0'}")));
    assertThat(lackedBy("table", search)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          99  | red oak bar cart lid     | ``            | 100
          100 | red oak bar cart lid     | ``            | 100
          100 | red oak bar cart lid     | ,'window':300 | 101
          100 | red oak bar cart lid top | ``            | 101
          """)
  void fiveWordsAreGivenUpOnlyUntilAHundredMatch(int near, String q, String members, int total) {
    putMany(near, "near", "'title':'Red oak bar cart top'");
    put("far", "'title':'Red hat'");

    JsonNode answer = answer("'preset':'shopper','q':'%s'%s".formatted(q, members));

    assertThat(answer.at("/total/value").intValue()).isEqualTo(total);
  }

  private List<String> lackedBy(String id, String search) {
    return answer(search + ",'explain':['%s']".formatted(id))
        .findValue("missing_words")
        .valueStream()
        .map(JsonNode::stringValue)
        .toList();
  }

  private void rules(String... rules) {
    catalogue.setSynonyms(
        Json.object().arrayNode().addAll(List.of(rules).stream().map(ShopFixture::json).toList()));
  }
}
