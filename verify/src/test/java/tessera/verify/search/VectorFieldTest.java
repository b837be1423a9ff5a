package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tools.jackson.databind.JsonNode;

/** What the manual says of vector fields and of {@code similar}, by example. */
class VectorFieldTest extends ShopFixture {
  private static final String LOOK = "{\"look\": {\"type\": \"vector\", \"dimensions\": 2}}";
  private static final String EAST = "'similar':{'field':'look','vector':[1,0]";

  @Override
  Schema schema() {
    return Schema.listings().with(LOOK);
  }

  @Test
  void aCosineAddsItsPointsAndAListingWithNoVectorGetsNone() {
    put("east", "'title':'rug','look':[0.3,0]");
    put("between", "'title':'rug','look':[1,1]");
    put("west", "'title':'rug','look':[-2,0]");
    put("none", "'title':'rug'");
    JsonNode page = answer("'q':'rug','scores':true," + EAST + ",'limit':0,'points':100}");
    assertThat(page.path("hits").findValuesAsString("id"))
        .containsExactly("east", "between", "none", "west");
    assertThat(page.path("scores").findValuesAsString("similar"))
        .containsExactly("1.000000", "0.707106", "0.000000", "-1.000000");
  }

  @Test
  void theNearestAreChosenAmongThoseThatPassAndFacetsSayThat() {
    putMany(30, "near", "'look':[9,1],'brand':'Acme'");
    putMany(3, "far", "'look':[1,9],'brand':'Bolt'");
    JsonNode page = answer("'filter':{'brand':'Bolt'},'facets':['brand']," + EAST + ",'limit':2}");
    assertThat(page.path("hits").findValuesAsString("id")).containsExactly("far0", "far1");
    assertThat(page.at("/facet_totals/brand")).isEqualTo(json("'value':2,'exact':false"));
    assertThat(ids("'filter':{'brand':'Bolt'}," + EAST + ",'least':0.5}")).isEmpty();
  }

  @Test
  void underDistinctTheNearestAreOfSoManyGroups() {
    putMany(300, "near", "'look':[100,1],'brand':'near'");
    for (int i = 0; i < 40; i++) {
      put("other" + i, "'look':[100,%d],'brand':'b%d'".formatted(5 + i, i));
    }
    String search = "'distinct':'brand','count_distinct':true,'members':3,'limit':3," + EAST;
    assertThat(ids(search + "}")).hasSize(3).startsWith("near0");
    JsonNode page = answer(search + ",'limit':20}");
    assertThat(page.at("/distinct_total/value").intValue()).isEqualTo(20);
    assertThat(page.at("/members/0")).hasSize(3);
  }

  @Test
  void aFacetThatIgnoresItsFilterHasItsOwnNearest() {
    putMany(3, "a", "'look':[9,1],'brand':'Acme','seller':'x'");
    putMany(2, "b", "'look':[9,2],'brand':'Bolt','seller':'x'");
    putMany(4, "c", "'look':[9,3],'brand':'Acme','seller':'y'");
    String search =
        "'facets':[{'field':'brand','ignore_own_filter':true},"
            + "{'field':'seller','ignore_own_filter':true}],%s,'limit':6},".formatted(EAST);
    JsonNode both = answer(search + "'filter':{'brand':'Acme','seller':'x'}");
    assertThat(both.at("/facets/brand").findValuesAsString("count")).containsExactly("3", "2");
    assertThat(both.at("/facets/seller").findValuesAsString("count")).containsExactly("3", "3");
    assertThat(both.at("/total/value").intValue()).isEqualTo(3);
  }

  @Test
  void aListingOutsideTheScopeIsAsGoodAsAbsent() {
    put("hidden", "'look':[1,0],'stock':0");
    put("shown", "'look':[1,1],'stock':1");
    String likeHidden = "'similar':{'field':'look','id':'hidden'}";
    assertThat(ids("'filter':{'stock':1}," + likeHidden)).containsExactly("shown");
    assertThat(answer("'scope':{'stock':1}," + likeHidden))
        .isEqualTo(answer("'scope':{'stock':1},'similar':{'field':'look','id':'absent'}"));
    assertThat(ids("'scope':{'stock':1}," + likeHidden)).isEmpty();
  }

  @Test
  void aPutThatRepeatsItsVectorForANewPriceStaysInPlace() {
    put("a", "'look':[2,1],'price':1");
    put("a", "'look':[0.4,0.2],'price':2");
    assertThat(catalogue.segments()).hasSize(1);
    assertThat(catalogue.snapshot().index().segments().getFirst().patched()).isPositive();
    catalogue.apply(Stream.of(json("'patch':{'id':'a','stock':3}")));
    assertThat(answer("'fields':['look','stock']").at("/hits/0"))
        .isEqualTo(json("'id':'a','stock':3,'look':[127,64]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[1]|but has 1",
        "[1,2,3]|but has 3",
        "[0,0.0]|is all zeros",
        "[1e999,1]|not finite",
        "\"AADAfwAAgD8=\"|not finite",
        "\"AAAA\"|but has 3 bytes",
        "\"no base64\"|must be a list of 2 numbers",
        "[1,\"2\"]|must be a list of 2 numbers",
        "[[1,2]]|must be a list of 2 numbers",
        "{}|must be a list of 2 numbers"
      })
  void whatIsNoVectorIsRefusedInAWriteAndInASearch(String value, String cause) {
    byte[] line = ("{\"put\":{\"id\":\"a\",\"look\":" + value + "}}").getBytes(UTF_8);
    assertThatThrownBy(() -> OperationReader.parse(line, schema()))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("field \"look\"", cause);
    assertThatThrownBy(() -> answer("'similar':{'field':'look','vector':" + value + "}"))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("similar: vector", cause);
  }

  @Test
  void aVectorIsOnlyForSimilar() {
    assertRefused(
        "'similar':{'field':'title','id':1}", "similar: field: \"title\" is not a vector field");
    assertRefused(
        "'similar':{'field':'look'}",
        "similar: must be an object with a field, and either a vector or an id");
    for (String other :
        new String[] {
          "'sort':'look:asc'",
          "'facets':['look']",
          "'distinct':'look'",
          "'filter':{'look':[1,0]}",
          "'filter':{'look':{'words':'a'}}",
          "'highlight':['look']",
          "'sort':'relevance','boosts':[{'field':'look','from':0,'to':1,'points':1}]"
        }) {
      assertThatThrownBy(() -> answer(other))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining("look");
    }
    assertCursorIsNotShared(EAST + "}", "'similar':{'field':'look','vector':[1,1]}");
    assertCursorIsNotShared(
        "'similar':{'field':'look','id':1}", "'similar':{'field':'look','id':2}");
  }

  @Test
  void theFieldWaitsUntilEveryNodeReadsIt() {
    Config config =
        new Config(Schema.listings().changedBy("{\"analysis\":5}").toJson(), Limits.DEFAULT);
    Config mixed = config.withFormats(Formats.OF_FIFTH_RELEASE);
    var reindex = new ConfigChange.Reindex("{\"analysis\":5,\"fields\":" + LOOK + "}");
    for (ConfigChange change : new ConfigChange[] {new ConfigChange.AddFields(LOOK), reindex}) {
      assertThatThrownBy(() -> change.applyTo(mixed, 1))
          .hasMessageContaining("a vector field needs every node");
      assertThat(change.applyTo(config, 1).nextSchema()).contains("vector");
    }
  }
}
