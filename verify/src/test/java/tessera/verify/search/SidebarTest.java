package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** Facets that choose their own ranges, list part of a tree, or count products. */
class SidebarTest extends ShopFixture {
  @Override
  Schema schema() {
    return Schema.listings().with("{\"specs\":{\"type\":\"attributes\"}}");
  }

  @BeforeEach
  void fill() {
    putMany(
        3, "a", "'seller':'shirt-a','price':12.5,'category':'Men/Shirts','specs':{'colour':'red'}");
    putMany(
        3,
        "b",
        "'seller':'shirt-b','price':20,'category':'Men/Polos','specs':{'colour':['red','rose']}");
    putMany(2, "c", "'price':79.99,'category':'Women/Tops','specs':{'colour':'blue'}");
  }

  @Test
  void bucketsAreRoundAndEndAtTheBounds() {
    assertThat(answer("'facets':[{'field':'price','buckets':5}]").path("facets"))
        .isEqualTo(
            json(
                "'price':[{'value':{'gte':12.50,'lt':20.00},'count':3},{'value':{'gte':20.00,'lt':40.00},'count':3},"
                    + "{'value':{'gte':40.00,'lt':60.00},'count':0},{'value':{'gte':60.00,'lte':79.99},'count':2}]"));
    assertThat(answer("'facets':[{'field':'stock','buckets':5}]").at("/facets/stock")).isEmpty();
  }

  @Test
  void eachFacetHasItsOwnPrefixAndLimit() {
    JsonNode facets =
        answer(
                "'facet_limit':1,'facets':[{'field':'category','prefix':'Men/','limit':5},"
                    + "{'field':'specs.colour','prefix':'ro'},'seller']")
            .path("facets");
    assertThat(facets.findValuesAsString("value"))
        .containsExactly("Men/Polos", "Men/Shirts", "rose", "shirt-a");
  }

  @Test
  void aDepthLeavesOutTheLevelsBelow() {
    put(
        "d",
        "'category':['Men','Men/Polos','Men/Polos/Slim'],'specs':{'room':['A > B','A > B > C']}");
    assertThat(valuesOf("'field':'category','depth':1")).containsExactly("Men");
    assertThat(valuesOf("'field':'category','prefix':'Men/','depth':1"))
        .containsExactly("Men/Polos", "Men/Shirts");
    assertThat(valuesOf("'field':'category','prefix':'Men/P','depth':2"))
        .containsExactly("Men/Polos", "Men/Polos/Slim");
    assertThat(valuesOf("'field':'specs.room','depth':2,'separator':' > '"))
        .containsExactly("A > B");
    assertRefused(
        "'facets':[{'field':'category','depth':1,'separator':''}]",
        "facets: separator: must not be empty");
  }

  @Test
  void aSearchAmongValuesGoesByTheStartsOfTheirWords() {
    put("d", "'tags':['Brand 1','BRAND 12','Brand 21','Le Créuset','L’Oréal','Firebrand','無印良品']");
    assertThat(valuesOf("'field':'tags','q':'brand 1'")).containsExactly("BRAND 12", "Brand 1");
    assertThat(valuesOf("'field':'tags','q':'CREU le'")).containsExactly("Le Créuset");
    assertThat(valuesOf("'field':'tags','q':'lore'")).containsExactly("L’Oréal");
    assertThat(valuesOf("'field':'tags','q':'良品'")).containsExactly("無印良品");
    assertThat(valuesOf("'field':'specs.colour','q':'R'")).containsExactly("red", "rose");
    assertThat(valuesOf("'field':'specs.colour','q':'col'")).isEmpty();
    assertThat(valuesOf("'field':'specs','q':'COL'")).containsExactly("colour");
    assertThat(valuesOf("'field':'tags','q':' '")).hasSize(7);
  }

  private List<String> valuesOf(String facet) {
    return answer("'facets':[{" + facet + "}]").path("facets").findValuesAsString("value");
  }

  /** So many searches earn the segments their rows, which hold attributes and sets of values. */
  @Test
  void countsStayRightHoweverOftenTheyAreAskedFor() {
    putMany(2, "d", "'category':['Men','Men/Polos'],'specs':{'size':'M','colour':['red','blue']}");
    String sidebar = "'facets':['specs','specs.colour','specs.size','category','seller']";
    JsonNode first = answer(sidebar);
    Snapshot snapshot = catalogue.snapshot();
    for (int i = 0; i < 200; i++) {
      assertThat(Json.parse(new Reader().search(snapshot, json(sidebar), null).json()))
          .isEqualTo(first);
    }
  }

  @Test
  void variantsCountOnce() {
    assertThat(
            answer("'distinct':'seller','facets':[{'field':'specs.colour','distinct':true}]")
                .path("facets"))
        .isEqualTo(
            json(
                "'specs.colour':[{'value':'blue','count':2},{'value':'red','count':2},{'value':'rose','count':1}]"));
  }

  @Test
  void refusalsNameTheCure() {
    assertRefused(
        "'facets':[{'field':'created','buckets':5}]",
        "facets: buckets: field \"created\": is not a decimal or an integer; another number or a time needs ranges");
    assertRefused(
        "'facets':[{'field':'price','buckets':3}]",
        "facets: buckets: must be an integer from 4 to 100");
    assertRefused(
        "'facets':[{'field':'price','buckets':5,'ranges':[1]}]",
        "facets: give buckets or ranges, not both");
    assertRefused(
        "'facets':[{'field':'brand','distinct':true}]",
        "facets: distinct: needs the search's own distinct, whose values it counts");
  }
}
