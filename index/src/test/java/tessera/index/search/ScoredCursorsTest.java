package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

/** A cursor goes on only where unchanged listings keep their scores. */
class ScoredCursorsTest {
  private static final Schema SCHEMA = Schema.listings();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'q':'kettle'                                     | 'brand':{'type':'text','headline':true} | false
          'q':'kettle'                                     | 'price':{'type':'integer'}              | true
          'q':''                                           | 'brand':{'type':'text','headline':true} | true
          'boosts':[{'filter':{'price':{}},'points':5}]    | 'price':{'type':'integer'}              | false
          'candidates':[{'sort':'price:asc'}]              | 'price':{'type':'integer'}              | false
          """)
  void aReindexEndsItIfItChangesScores(String members, String field, boolean goesOn) {
    Schema next = SCHEMA.changedBy(("{'fields':{" + field + "}}").replace('\'', '"'));
    assertThat(meaning(members, next) == meaning(members, SCHEMA)).isEqualTo(goesOn);
  }

  private static long meaning(String members, Schema schema) {
    byte[] body = ("{'sort':'relevance'," + members + "}").replace('\'', '"').getBytes(UTF_8);
    return meaning(Json.read(body), schema);
  }

  private static long meaning(JsonNode body, Schema schema) {
    return SearchRequest.parse(body, schema).meaningIn(new IndexView(schema, List.of()));
  }
}
