package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.KeyLimits;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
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
        "{'suggest':5}",
        "{'boosts':[{'filter':{'stock':1},'points':1}]}",
        "{'boosts':[{'field':'stock','from':0,'to':9,'points':1}]}",
        "{'candidates':[{'sort':'stock:asc'}]}",
        "{'a_later_member':1}"
      })
  void whatReadsAnotherFieldIsRefused(String search) {
    assertThatThrownBy(() -> restricted(search, "title", "price", "popularity"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("key");
  }

  @Test
  void theRankFieldCannotBeHidden() {
    assertThatThrownBy(() -> restricted("{}", "title")).hasMessageContaining("popularity");
  }

  @Test
  void aSearchsOwnScopeOnlyNarrowsTheKeys() {
    assertThat(restricted("{'scope':{'price':1},'fields':null}", "price", "popularity"))
        .isEqualTo(
            json("{'scope':{'$and':[{'stock':1},{'price':1}]},'fields':['price','popularity']}"));
  }

  private static JsonNode restricted(String search, String... fields) {
    var limits = new KeyLimits(json("{'stock':1}").asObject(), List.of(fields), null, null);
    ApiKey key = ApiKey.generate("web", Access.SEARCH).limitedTo(limits);
    return KeyRestriction.apply(key, new Search(null, false, json(search)), Schema.listings())
        .members();
  }

  private static JsonNode json(String text) {
    return Json.read(text.replace('\'', '"').getBytes(UTF_8));
  }
}
