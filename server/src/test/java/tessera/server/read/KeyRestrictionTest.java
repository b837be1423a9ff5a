package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.KeyLimits;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.Order;
import tessera.index.search.request.Scopes;
import tessera.index.search.request.SearchRequest;
import tools.jackson.databind.JsonNode;

class KeyRestrictionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'fields':['stock']}",
        "{'fields':['price.cost']}",
        "{'sort':['price:asc','stock:desc']}",
        "{'distinct':'seller'}",
        "{'exclude':{'$not':{'$or':[{'stock':1}]}}}",
        "{'scope':{'stock':1}}",
        "{'facets':['seller']}",
        "{'facets':[{'field':'stock','ranges':[{}]}]}",
        "{'highlight':['description']}",
        "{'q':'kettle'}",
        "{'q':'kettle','in':['title','brand']}",
        "{'q':'kettle','in':null}",
        "{'facets':[{'field':'seller','q':'a'}]}",
        "{'suggest':5}",
        "{'boosts':[{'filter':{'stock':1},'points':1}]}",
        "{'boosts':[{'field':'stock','from':0,'to':9,'points':1}]}",
        "{'candidates':[{'sort':'stock:asc'}]}",
        "{'similar':{'field':'look','id':'a'}}",
        "{'score':'price + log(stock)'}",
        "{'score':'exists(`stock`)'}",
        "{'score':'models.m(price, if(0, stock, 1))'}",
        "{'score':'`rank`'}",
        "{'boosts':[{'field':'seller','values':{'a':1}}]}",
        "{'spread':{'field':'seller','max':1}}",
        "{'candidates':[{'filter':{'stock':1},'positions':[1]}]}",
        "{'a_later_member':1}",
        "{'rules':[{'stock':1}]}"
      })
  void whatReadsAnotherFieldIsRefused(String search) {
    assertThatThrownBy(() -> restricted(search, "title", "price", "popularity"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("key");
  }

  @Test
  void aRankingMayUseTheKeysFields() {
    String search =
        "{'score':'relevance * rank - params.stock * price','params':{'stock':1},'rules':false,"
            + "'boosts':[{'field':'brand','values':{'stock':1},'candidates':2}],"
            + "'spread':{'field':'brand','max':1,'per':5,'depth':9},"
            + "'candidates':[{'positions':[1]}],'pinned':[{'id':'a','position':2}]}";
    assertThat(parsed(restricted(search, "brand", "price", "popularity")).composition).isPresent();
  }

  @Test
  void onlyTheFieldsThatASearchChoosesMustBeTheKeys() {
    String search = "{'q':'kettle','suggest':5,'in':['title','brand']}";
    assertThat(parsed(restricted(search, "title", "brand", "popularity")).query.searched().fields)
        .hasSize(2);
    String facets = "{'facets':[{'field':'brand','q':'ac','depth':1,'separator':'>'}]}";
    assertThat(parsed(restricted(facets, "brand", "popularity")).facets).isPresent();
  }

  @Test
  void theRankFieldCannotBeHidden() {
    assertThatThrownBy(() -> restricted("{}", "title")).hasMessageContaining("popularity");
  }

  @Test
  void aSearchsOwnScopeOnlyNarrowsTheKeys() {
    JsonNode search = restricted("{'scope':{'price':1},'fields':null}", "price", "popularity");
    assertThat(search.path("fields")).isEqualTo(json("['price','popularity']"));
    assertThat(parsed(search).fingerprint())
        .isEqualTo(parsed(json("{'scope':{'$and':[{'stock':1},{'price':1}]}}")).fingerprint())
        .isNotEqualTo(parsed(json("{'scope':{'price':1}}")).fingerprint());
  }

  @Test
  void theKeysScopeTakesNothingFromTheLimitsOfTheSearchsOwn() {
    assertLimit(10_000, count -> "{'price':[" + "1,".repeat(count - 1) + "1]}");
    assertLimit(500, count -> "{'$or':[" + "{'price':1},".repeat(count - 1) + "{'price':1}]}");
    assertLimit(16, depth -> "{'$not':".repeat(depth) + "{'price':1}" + "}".repeat(depth));
  }

  @Test
  void theKeysCircleIsNoSecondCentre() {
    Schema schema = Schema.listings().with("{\"place\":{\"type\":\"point\"}}");
    JsonNode ofKey = json("{'place':{'near':[48,11],'km':100}}");
    var search = json("{'sort':'place:asc'}").asObject();
    search.set("scope", Scopes.join(ofKey, json("{'place':{'near':[49,12],'km':5}}")));
    JsonNode alone = json("{'sort':'place:asc','scope':{'place':{'near':[49,12],'km':5}}}");

    assertThat(centreOf(search, schema)).isEqualTo(centreOf(alone, schema));
  }

  private static long centreOf(JsonNode search, Schema schema) {
    return ((Order.ByValue) SearchRequest.parse(search, schema).sort.getFirst()).around().centre;
  }

  @Test
  void aKeysVectorFieldIsSearchedButNotSentUnasked() {
    Schema schema = Schema.listings().with("{\"look\":{\"type\":\"vector\",\"dimensions\":2}}");
    var limits =
        new KeyLimits(json("{'stock':1}").asObject(), List.of("popularity", "look"), null, null);
    ApiKey key = ApiKey.generate("web", Access.SEARCH).limitedTo(limits);
    var search =
        new Search(null, false, false, json("{'similar':{'field':'look','id':'a','limit':5}}"));
    JsonNode members = KeyRestriction.apply(key, search, schema).members();
    assertThat(members.path("fields")).isEqualTo(json("['popularity']"));
    assertThat(
            SearchRequest.parse(members, schema)
                .query
                .similar()
                .orElseThrow()
                .source
                .scope()
                .isScoped())
        .isTrue();
  }

  @Test
  void noClientCanSendTwoScopes() {
    JsonNode two = json("{'scope':[{'stock':1},{'price':1}]}");
    assertThatThrownBy(
            () ->
                KeyRestriction.apply(null, new Search(null, false, false, two), Schema.listings()))
        .hasMessageContaining("scope: must be an object");
    assertThatThrownBy(() -> ExportRequest.parse(two, Schema.listings()))
        .hasMessageContaining("scope: must be an object");
  }

  private static void assertLimit(int limit, IntFunction<String> scope) {
    IntConsumer read =
        size -> parsed(restricted("{'scope':" + scope.apply(size) + "}", "price", "popularity"));
    read.accept(limit);
    assertThatThrownBy(() -> read.accept(limit + 1)).hasMessageContaining("up to " + limit);
  }

  private static SearchRequest parsed(JsonNode search) {
    return SearchRequest.parse(search, Schema.listings());
  }

  private static JsonNode restricted(String search, String... fields) {
    var limits = new KeyLimits(json("{'stock':1}").asObject(), List.of(fields), null, null);
    ApiKey key = ApiKey.generate("web", Access.SEARCH).limitedTo(limits);
    return KeyRestriction.apply(
            key, new Search(null, false, false, json(search)), Schema.listings())
        .members();
  }

  private static JsonNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(UTF_8));
  }
}
