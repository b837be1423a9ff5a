package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tools.jackson.databind.JsonNode;

class SearchJsonTest {
  private static final List<String> BODIES =
      List.of(
          """
          {"q":"red kettle","typos":true,"prefix":false,"limit":24,"offset":0,"after":null,
           "filter":{"stock":{"gt":0},"brand":["a]","{b"]} , "fields" : ["title","price"]}""",
          """
          {"q":"caf\\u00e9 \\"thé","count_up_to":12345678901,"window":1.50,"facets":[{"x":2}]}""",
          "{\"scope\":" + "[".repeat(99) + "]".repeat(99) + "}",
          "{\"a\":1,\"a0\":\"\",\"sort\":[]}");

  private static final byte[] SIGNS = "\"\\{}[],: \n\t\0\1770a1-.té".getBytes(UTF_8);

  @Test
  void itGivesJacksonsTreeOrRefusalWhateverIsChanged() {
    var random = new SplittableRandom(1);
    int valid = 0;
    for (int turn = 0; turn < 20_000; turn++) {
      byte[] body = BODIES.get(turn % BODIES.size()).getBytes(UTF_8);
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        body = changed(body, random);
      }
      Object expected = outcomeOf(body, Json::read);
      for (int sent = 0; sent < 3; sent++) {
        assertThat(outcomeOf(body, SearchJson::read))
            .as(new String(body, UTF_8))
            .isEqualTo(expected);
      }
      valid += expected instanceof String ? 0 : 1;
    }
    assertThat(valid).isBetween(6_000, 14_000);
  }

  @Test
  void whatRecursIsReadOnce() {
    Schema schema = Schema.listings();
    String body = "{\"facets\":[\"brand\"]}";
    assertThat(parsedOften(body, schema).facets.orElseThrow())
        .isSameAs(parsedOften(body, schema).facets.orElseThrow());
  }

  @Test
  void butAgainUnderAnotherSchemaNameOrDefault() {
    Schema schema = Schema.listings();
    var _ = parsedOften("{\"facets\":[\"brand\"]}", schema);
    assertThat(parsedOften("{\"facets\":[\"brand\"],\"facet_limit\":3}", schema).facetLimit)
        .isEqualTo(3);

    String filter = "{\"brand\":\"a\"}";
    var _ = parsedOften("{\"filter\":" + filter + "}", schema);
    assertThat(parsedOften("{\"fields\":[\"brand\"],\"facets\":[\"brand\"]}", schema).facets.get())
        .hasSize(1);

    Schema other = Schema.parse(schema.toJson().replace("\"brand\"", "\"maker\""));
    assertThatThrownBy(() -> parsedOften("{\"filter\":" + filter + "}", other))
        .hasMessageContaining("is not in the schema");
  }

  private static SearchRequest parsedOften(String body, Schema schema) {
    var _ = SearchJson.read(body.getBytes(UTF_8));
    var _ = SearchRequest.parse(SearchJson.read(body.getBytes(UTF_8)), schema);
    return SearchRequest.parse(SearchJson.read(body.getBytes(UTF_8)), schema);
  }

  /** A tree with its text, which shows the order of its members, or else the refusal. */
  private static Object outcomeOf(byte[] body, Function<byte[], JsonNode> reader) {
    try {
      JsonNode tree = reader.apply(body);
      return List.of(tree, tree.toString());
    } catch (Refusal refusal) {
      return refusal.code() + refusal.detail();
    }
  }

  /** Inserts, replaces or deletes a byte. */
  private static byte[] changed(byte[] body, SplittableRandom random) {
    int at = random.nextInt(body.length);
    int kind = random.nextInt(3);
    var out = new ByteArrayOutputStream();
    out.write(body, 0, at);
    if (kind < 2) {
      out.write(SIGNS[random.nextInt(SIGNS.length)]);
    }
    int rest = kind == 0 ? at : at + 1;
    out.write(body, rest, body.length - rest);
    return out.toByteArray();
  }
}
