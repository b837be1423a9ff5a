package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Under {@code distinct}, a product counts once however many variants it has. */
class VariantsTest extends ShopFixture {
  private static final String SHOPPER =
      "'preset':'shopper','distinct':'product','fields':['product'],";

  @Override
  Schema schema() {
    return Schema.listings().with("{\"product\":{\"type\":\"keyword\"}}");
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 10, 400})
  void aMisspeltProductsSizesLeaveTyposOn(int sizes) {
    putMany(sizes, "sock", "'product':'sock','title':'Addidas style socks'");
    putMany(12, "shoe", "'title':'Adidas sneakers'");
    assertThat(products(SHOPPER + "'q':'addidas'")).isEqualTo(13);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void aProductsSizesLeaveTheTyposOfASynonymOn(int sizes) {
    catalogue.setSynonyms(Json.parse("[{\"from\":\"trainers\",\"to\":\"sneakers\"}]"));
    putMany(sizes, "right", "'product':'right','title':'Sneakers'");
    put("slip", "'product':'slip','title':'Snaekers'");
    assertThat(products(SHOPPER + "'q':'trainers'")).isEqualTo(2);
  }

  @Test
  void tenProductsOrAThousandListingsRuleOutTypos() {
    putMany(12, "shoe", "'title':'Adidas sneakers, Nike style'");
    putMany(1_000, "sock", "'product':'sock','title':'Addidas socks'");
    for (int product = 0; product < 10; product++) {
      putMany(3, "cap" + product + "-", "'product':'cap%d','title':'Nikee cap'".formatted(product));
    }
    assertThat(products(SHOPPER + "'q':'addidas'")).isEqualTo(1);
    assertThat(products(SHOPPER + "'q':'nikee'")).isEqualTo(10);
  }

  @Test
  void wordsAreGivenUpUntilEnoughProductsMatch() {
    putMany(30, "a", "'product':'a','title':'Oak corner desk'");
    putMany(30, "b", "'product':'b','title':'Oak desk'");
    putMany(30, "c", "'product':'c','title':'Desk'");
    assertThat(products(SHOPPER + "'q':'oak corner desk','window':20")).isEqualTo(3);
  }

  @Test
  void variantsCrowdNoProductOutOfTheWindow() {
    for (int belt = 1; belt <= 4; belt++) {
      putMany(
          150,
          "belt" + belt + "-",
          "'product':'belt%d','title':'Belt for summer dress with buckle','popularity':9%1$d"
              .formatted(belt));
    }
    putMany(30, "dress", "'product':'dress','title':'Summer dress','popularity':50");
    assertThat(answer(SHOPPER + "'q':'summer dress'").path("hits").findValuesAsString("product"))
        .containsExactly("dress", "belt4", "belt3", "belt2", "belt1");
    assertThat(answer(SHOPPER + "'q':'summer dress','window':2,'limit':2").has("next")).isTrue();
  }

  @Test
  void aHitIsShownIfTheOneThatStoodForItIsLeftOut() {
    putMany(2, "a", "'product':'a','title':'Desk','popularity':9");
    put("both", "'product':['b','c'],'title':'Desk','popularity':8");
    put("b", "'product':'b','title':'Desk','popularity':7");
    put("c", "'product':'c','title':'Lamp'");
    assertThat(ids("'q':'desk','sort':'relevance','distinct':'product','window':2,'pinned':['c']"))
        .containsExactly("c", "a0", "b");
  }

  @Test
  void productsAreCountedPastTenThousand() {
    for (int from = 0; from < 20_100; from += 6_700) {
      catalogue.apply(
          IntStream.range(from, from + 6_700)
              .mapToObj(
                  n ->
                      RandomChanges.operation(
                          "put",
                          json("'id':'v%d','product':'p%d','brand':'Acme'".formatted(n, n / 2)))));
    }
    JsonNode answer =
        answer(
            "'distinct':'product','count_distinct':true,'count_up_to':'all','limit':0,"
                + "'facets':[{'field':'brand','distinct':true}]");
    assertThat(answer.path("distinct_total")).isEqualTo(json("'value':10050,'exact':true"));
    assertThat(answer.at("/facets/brand/0/count").asInt()).isEqualTo(10_050);
  }

  @Test
  void membersAreTheFirstMatchesOfEachHitsGroup() {
    putMany(300, "many", "'product':'many','title':'Shirt','price':5,'stock':1");
    for (int size = 1; size <= 4; size++) {
      put(
          "few" + size,
          "'product':'few','title':'Shirt','price':%d,'stock':%d".formatted(20 - size, 4 - size));
    }
    put("alone", "'title':'Shirt','price':30,'stock':1");
    JsonNode answer =
        answer(
            "'q':'shirt','filter':{'stock':{'gt':0}},'sort':'price:asc','distinct':'product','members':2");
    assertThat(answer.path("members").valueStream().map(own -> own.findValuesAsString("id")))
        .containsExactly(List.of("many0", "many1"), List.of("few3", "few2"), List.of("alone"));
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused("'members':3", "members: needs distinct");
    assertRefused(
        "'distinct':'product','members':11,'limit':1000", "members: times limit may come to 10000");
  }

  private int products(String members) {
    return answer(members + ",'count_distinct':true").at("/distinct_total/value").asInt();
  }
}
