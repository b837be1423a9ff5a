package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a caller builds says all that the caller said, and no more. */
class RequestsTest {
  record Changes(@Nullable String id, @Nullable String title, @Nullable Integer stock) {}

  @Test
  void aRecordsNullMembersAreLeftOutOfAPatch() {
    assertThat(Operation.patch("a", new Changes("a", null, 2)))
        .hasToString("{\"patch\":{\"id\":\"a\",\"stock\":2}}");
    assertThat(Operation.patch("a", new Changes(null, null, 2)))
        .hasToString("{\"patch\":{\"id\":\"a\",\"stock\":2}}");
  }

  @Test
  void aGetSaysThatItHasNoBodyForVarnishToDrop() {
    assertThat(Request.get("/v1/config?fresh=true").headers())
        .containsEntry("Tessera-Proxy-Safe", "bodies");
  }

  @Test
  void aPathHoldsOnlyAnIdThatNoProxyCanDecodeOrTidy() {
    assertThat(Request.listing("SKU-1_a.b", Map.of()).target()).isEqualTo("/v1/listings/SKU-1_a.b");
    assertThat(Stream.of("a%41", "a b", "a?", "a#b", "a;b", "a\\b", "a+b", "é", "a/b", ".", ".."))
        .map(id -> Request.listing(id, Map.of()).target())
        .allMatch(target -> target.startsWith("/v1/listings/?id="));
  }

  @Test
  void aFieldIsRemovedOnlyByName() {
    String removal = "{\"patch\":{\"id\":\"a\",\"title\":null}}";
    assertThat(Operation.patch("a", Collections.singletonMap("title", null))).hasToString(removal);
    assertThat(Operation.remove("a", "title")).hasToString(removal);
  }

  @Test
  void aSecondCallNeverDropsTheFirst() {
    assertThatThrownBy(() -> Query.all().ascending("price").descending("created"))
        .hasMessageContaining("one sort");
    assertThatThrownBy(() -> Query.all().part(0, 2).part(1, 2)).hasMessageContaining("one part");
    assertThatThrownBy(() -> Range.below(5).andBelow(9)).hasMessageContaining("upper bound");
    assertThat(Query.all().fields("title").fields("price"))
        .hasToString("{\"fields\":[\"title\",\"price\"]}");
  }

  @Test
  void operationsTakeFiltersAndAmounts() {
    Filter seller = Filter.where("seller", "é");
    Operation sale = Operation.add("a", "stock", -1).onlyIf(Filter.where("stock", Range.above(0)));
    assertThat(
            Stream.of(
                    sale,
                    Operation.deleteWhere(seller).version(3),
                    Operation.patchWhere(seller, Map.of("stock", 0)).andAdd("price", 1))
                .map(operation -> operation.toString().replace('"', '\'')))
        .containsExactly(
            "{'patch':{'id':'a'},'add':{'stock':-1},'if':{'$and':[{'stock':[{'gt':0}]}]}}",
            "{'delete_where':{'seller':['é']},'version':3}",
            "{'patch_where':{'seller':['é']},'set':{'stock':0},'add':{'price':1}}");
    assertThat(sale.isBulk()).isFalse();
    assertThat(Operation.deleteWhere(seller).isBulk()).isTrue();
  }

  @Test
  void aSecondStoredValueOfOneMemberDoesNotReplaceTheFirst() {
    Operation guarded = Operation.delete("a").onlyIfStored(Map.of("seller", "s42"));
    assertThatThrownBy(() -> guarded.onlyIfStored(Map.of("seller", "s7")))
        .hasMessageContaining("another value of seller");
    assertThat(guarded.onlyIfStored(Map.of("seller", "s42", "stock", 1)).toString())
        .contains("{\"seller\":\"s42\",\"stock\":1}");
  }

  @Test
  void nestedFiltersAddUp() {
    Query query =
        Query.all()
            .where(Filter.or(Filter.where("gift", true), Filter.not(Filter.exists("brand"))))
            .where("seller", "s1")
            .where(Filter.and(Filter.hasAll("tags", "a", "b")));
    assertThat(query.toString().replace('"', '\''))
        .isEqualTo(
            "{'filter':{'$and':[{'$or':[{'gift':[true]},{'$not':{'brand':{'exists':true}}}]},"
                + "{'$and':[{'tags':{'all':['a','b']}}]}],'seller':['s1']}}");
  }

  @Test
  void aBatchIsBoundedByItsLines() {
    var backlog = new OperationQueue(1);
    Versions versions = Versions.parse("{\"whole\":1,\"fields\":{\"a\":2,\"b\":3}}");
    for (int n = 0; n < 15_000; n++) {
      var unused = backlog.add(Operation.restore(Collections.singletonMap("id", n), versions));
    }
    assertThat(backlog.takeBatch()).hasSize(10_000);
  }
}
