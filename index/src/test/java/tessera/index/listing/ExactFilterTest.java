package tessera.index.listing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.schema.Schema;

class ExactFilterTest {
  /** The key is stored, so no release of the JSON library may change it. */
  @Test
  void aKeyIsTheDigestOfOneSpelling() {
    String filter = "{\"stock\": 3.0, \"brand\": [\"\\u00e9\\\"\\ud83d\\ude00\"]}";

    assertThat(ExactFilter.allIn(Json.MAPPER.readTree(filter), Schema.listings()))
        .singleElement()
        .extracting(exact -> HexFormat.of().formatHex(exact.key()))
        .isEqualTo("ffabffad010431df9cfc8d375fbbd16827");
  }
}
