package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;

/** Sort keys, {@code distinct}, {@code offset} and many gets, as they are sent and refused. */
class ResultsPageTest extends ServerFixture {
  @BeforeEach
  void stockShops() {
    service.commit(
        """
        {"put":{"id":"a","seller":"s1","stock":1,"price":5,"popularity":6}}
        {"put":{"id":"b","seller":"s1","stock":1,"price":4,"popularity":5}}
        {"put":{"id":"c","seller":"s2","stock":1,"price":3,"popularity":4}}
        {"put":{"id":"d","stock":0,"price":2,"popularity":3}}
        {"put":{"id":"e","stock":0,"popularity":2}}
        {"put":{"id":7,"seller":["s2","s3"],"price":1,"popularity":1}}
        """);
  }

  @Test
  void aUrlTakesThemAll() throws IOException {
    assertThat(hits("sort=stock:desc,price:asc")).containsExactly("c", "b", "a", "d", "e", "7");
    assertThat(hits("distinct=seller")).containsExactly("a", "c", "d", "e");
    assertThat(hits("distinct=seller&sort=price:asc")).containsExactly("7", "d", "b", "e");
    assertThat(hits("distinct=seller&offset=1&limit=2")).containsExactly("c", "d");
    assertThat(ok(search("distinct=seller&count_distinct=true&limit=0")).get("distinct_total"))
        .hasToString("{\"value\":4,\"exact\":true}");
    assertThat(ok(search("distinct=seller&members=2&limit=1&fields=id")).get("members"))
        .hasToString("[[{\"id\":\"a\"},{\"id\":\"b\"}]]");
    assertThat(hits("offset=10000")).isEmpty();
  }

  @Test
  void aCursorIsPastTheOffsetAndBelongsToItsOrder() throws IOException {
    String first = "sort=stock:desc,price:asc&distinct=seller&offset=1&limit=1";
    String after = "&after=" + ok(search(first)).get("next").stringValue();
    assertThat(hits(first)).containsExactly("b");
    assertThat(hits(first + after)).containsExactly("d");
    assertInvalid(search("sort=stock:desc,price:asc" + after), "another request");
    assertInvalid(search("sort=stock:desc,price:desc&distinct=seller" + after), "another request");
  }

  @Test
  void thePresetStandsForThreeMembersAndEachOverridesIt() throws IOException {
    service.commit(
        """
        {"put":{"id":"long","title":"Large red steel kettle","price":1,"popularity":9}}
        {"put":{"id":"short","title":"Red kettle","price":2,"popularity":9}}
        """);
    String shopper = "q=red+ketle+zebra&preset=shopper";
    String speltOut = "q=red+ketle+zebra&match=most&typos=true&sort=relevance";
    assertThat(hits(shopper)).containsExactly("short", "long");
    assertThat(hits(shopper + "&sort=&match=&scores=true")).containsExactly("short", "long");
    assertThat(hits(shopper + "&sort=price:asc")).containsExactly("long", "short");
    assertThat(hits(shopper + "&match=all")).isEmpty();
    assertThat(hits("q=ketle&preset=shopper")).hasSize(2);
    assertThat(hits("q=ketle&preset=shopper&typos=false")).isEmpty();
    assertThat(hits("q=ketle&preset=")).isEmpty();

    String next = ok(search(shopper + "&limit=1")).get("next").stringValue();
    assertThat(hits(speltOut + "&after=" + next)).containsExactly("long");
    assertInvalid(search("preset=buyer"), "preset: must be \"shopper\"");
  }

  @Test
  void refusalsNameTheMember() throws IOException {
    assertInvalid(search("offset=10001"), "offset: must be an integer from 0 to 10000");
    assertInvalid(search("distinct=title"), "distinct: field \"title\"");
    assertInvalid(search("count_distinct=true"), "count_distinct: needs distinct");
    assertInvalid(search("distinct=colour"), "is not in the schema");
    assertInvalid(search("sort=best_match,price:asc"), "sort: best_match may only be the last");
    assertInvalid(search("sort=price:asc,price:desc"), "is sorted by twice");
    assertInvalid(client.search("{\"sort\":[]}"), "sort: must list 1 to 8 keys");
    assertInvalid(client.gets("{}"), "ids: must be a list");
    assertInvalid(client.gets("{\"ids\":[1.5]}"), "ids: an id must be a string or an integer");
    assertInvalid(client.gets("{\"ids\":[],\"q\":\"a\"}"), "unknown member \"q\"");
    String tooMany = "{\"ids\":[" + "1,".repeat(1_000) + "1]}";
    assertProblem(client.gets(tooMany), 413, "too_large", "ids: may hold up to 1000 ids");
  }

  @Test
  void manyGetsComeInTheOrderAskedFromOneSnapshot() throws IOException {
    service.onIndexUse = () -> service.commit("{\"delete\":{\"id\":\"a\"}}");
    JsonNode answer =
        ok(client.gets("{\"ids\":[\"e\",\"\\\"\",7,\"a\",\"e\"],\"fields\":[\"price\"]}"));
    assertThat(answer.get("snapshot").longValue()).isEqualTo(1);
    assertThat(answer.get("listings"))
        .hasToString(
            "[{\"id\":\"e\"},{\"id\":\"7\",\"price\":1},{\"id\":\"a\",\"price\":5},{\"id\":\"e\"}]");
    assertThat(answer.get("missing")).hasToString("[\"\\\"\"]");
  }

  private List<String> hits(String parameters) throws IOException {
    return ok(search(parameters)).get("hits").findValuesAsString("id");
  }

  private Reply search(String parameters) throws IOException {
    return client.send("GET", "/v1/search?" + parameters, "");
  }
}
