package tessera.verify.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The oracle has no oracle, so these answers were worked out from the contract. */
class OracleTest {
  private final Oracle oracle = new Oracle(Schema.listings());

  @BeforeEach
  void load() {
    apply(
        """
        {'put':{'id':'a','title':'Red kettle','price':10,'popularity':1,'tags':['x','y','x']}}
        {'put':{'id':'b','title':'kettle','description':['dark','red'],'price':5.5,'popularity':9}}
        {'put':{'id':'c','title':'kettle','brand':'Red','popularity':1,'tags':'y','stock':null}}
        {'put':{'id':4,'price':10.00,'tags':[],'created':'2024-01-01T02:00:00+02:00'}}
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                                    | bac4
          {'q':'red kettle'}                                    | acb
          {'q':'dark kettle'}                                   | b
          {'q':'?!'}                                            | ``
          {'sort':'price:asc'}                                  | ba4c
          {'sort':'price:desc'}                                 | a4bc
          {'sort':'popularity:asc'}                             | 4acb
          {'filter':{'tags':['x','z']}}                         | a
          {'filter':{'tags':[]}}                                | ``
          {'exclude':{'tags':'y','id':4}}                       | b
          {'filter':{'price':{'gt':5.5,'lte':10}}}              | a4
          {'exclude':{'price':{'gte':0}}}                       | c
          {'filter':{'popularity':0}}                           | 4
          {'filter':{'created':'2024-01-01T00:00:00Z'}}         | 4
          {'filter':{'brand':'red'}}                            | ``
          """)
  void selectsAndOrders(String request, String ids) {
    assertThat(ids(oracle.search(1, json(request)))).isEqualTo(ids);
  }

  @Test
  void facetsCountEachListingOnceAmongTheFirstInRankOrder() {
    String request = "{'facets':['tags'],'count_up_to':%d,'sort':'price:desc'}";
    JsonNode bounded = oracle.search(1, json(request.formatted(2))).answer();
    assertThat(bounded.path("total")).hasToString("{\"value\":2,\"exact\":false}");
    assertThat(bounded.at("/facets/tags"))
        .hasToString("[{\"value\":\"x\",\"count\":1},{\"value\":\"y\",\"count\":1}]");
    JsonNode all = oracle.search(1, json(request.formatted(4))).answer();
    assertThat(all.path("total")).hasToString("{\"value\":4,\"exact\":true}");
    assertThat(all.at("/facets/tags/0")).hasToString("{\"value\":\"y\",\"count\":2}");
  }

  @Test
  void aFullLastPageIsFollowedByAnEmptyOne() {
    JsonNode request = json("{'limit':2}");
    Page second = oracle.search(1, request, oracle.search(1, request).next());
    Page third = oracle.search(1, request, second.next());
    assertThat(List.of(ids(second), ids(third))).containsExactly("c4", "");
    assertThat(third.next()).isNull();
  }

  @Test
  void linesApplyInOrderAndOldSnapshotsStay() {
    List<String> missing =
        apply(
            """
            {'patch':{'id':'a','title':null,'tags':null,'note':12345678901234567890}}
            {'delete':{'id':'b'}}
            {'patch':{'id':'b','price':1}}
            {'delete':{'id':'z'}}
            """);
    assertThat(missing).containsExactly("b", "z");
    assertThat(oracle.get(2, "a").orElseThrow())
        .isEqualTo(json("{'id':'a','price':10,'popularity':1,'note':12345678901234567890}"));
    assertThat(ids(oracle.search(2, json("{'q':'kettle'}")))).isEqualTo("c");
    assertThat(ids(oracle.search(1, json("{'q':'kettle'}")))).isEqualTo("bac");
    assertThat(oracle.get(0, "a")).isEmpty();
  }

  @Test
  void tiesGoByUtf8BytesAndNegativeZeroIsZero() {
    apply("{'put':{'id':'\uD83D\uDE00'}}\n{'put':{'id':'\uFF21','popularity':-0.0}}");
    assertThat(oracle.export(2, json("{'filter':{'popularity':0},'fields':[]}")))
        .containsExactly(idOnly("4"), idOnly("\uFF21"), idOnly("\uD83D\uDE00"));
  }

  @Test
  void aLoadListsEveryHolderOfAWordThatAllShare() {
    String put = "{'put':{'id':'n%d','title':'shared w%d'}}".replace('\'', '"');
    oracle.load(
        IntStream.range(0, 5_000)
            .mapToObj(n -> oracle.prepare(put.formatted(n, n).getBytes(UTF_8))));
    apply("{'put':{'id':'later','title':'shared'}}");

    assertThat(oracle.export(oracle.seq(), json("{'q':'shared'}"))).hasSize(5_001);
    assertThat(ids(oracle.search(oracle.seq(), json("{'q':'w4321'}")))).isEqualTo("n4321");
  }

  @Test
  void anInterruptEndsASearch() {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> oracle.search(oracle.seq(), json("{'q':'kettle'}")))
          .isInstanceOf(CancellationException.class);
    } finally {
      var _ = Thread.interrupted();
    }
  }

  private static ObjectNode idOnly(String id) {
    return Json.object().put("id", id);
  }

  private List<String> apply(String lines) {
    return oracle.apply(lines.replace('\'', '"').getBytes(UTF_8)).missing();
  }

  private static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private static String ids(Page page) {
    return page.answer()
        .path("hits")
        .valueStream()
        .map(hit -> hit.path("id").stringValue())
        .collect(joining());
  }
}
