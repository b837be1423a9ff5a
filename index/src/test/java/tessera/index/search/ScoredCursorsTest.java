package tessera.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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

  @Test
  void soDoesAnUpgrade() {
    Schema before = SCHEMA.matchingAsPreviousRelease();
    assertThat(meaning("'q':'kettle'", before)).isNotEqualTo(meaning("'q':'kettle'", SCHEMA));
    assertThat(meaning("'q':''", before)).isEqualTo(meaning("'q':''", SCHEMA));
  }

  @ParameterizedTest
  @CsvSource({"kettle,, true", "kamera, de, false", "猫碗,, false"})
  void anUpgradeEndsOneByBestMatchIfItsWordsMayMatchOtherwise(
      String q, @Nullable String language, boolean goesOn) {
    Schema after =
        language == null
            ? SCHEMA
            : SCHEMA.with("{\"text\":{\"type\":\"text\",\"language\":\"%s\"}}".formatted(language));
    JsonNode body = Json.MAPPER.createObjectNode().put("q", q);
    assertThat(meaning(body, after.matchingAsPreviousRelease()) == meaning(body, after))
        .isEqualTo(goesOn);
  }

  private static long meaning(String members, Schema schema) {
    byte[] body = ("{'sort':'relevance'," + members + "}").replace('\'', '"').getBytes(UTF_8);
    return meaning(Json.read(body), schema);
  }

  private static long meaning(JsonNode body, Schema schema) {
    return SearchRequest.parse(body, schema).meaningIn(new IndexView(schema, List.of()));
  }
}
