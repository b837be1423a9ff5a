package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.verify.oracle.Json;

/** Which words get typos, and that a synonym counts for that as the word itself does. */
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

  private void rules(String... rules) {
    catalogue.setSynonyms(
        Json.object().arrayNode().addAll(List.of(rules).stream().map(ShopFixture::json).toList()));
  }
}
