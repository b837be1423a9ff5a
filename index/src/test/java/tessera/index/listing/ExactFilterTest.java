package tessera.index.listing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.schema.Schema;

class ExactFilterTest {
  /** The key is stored, so nothing may change it. */
  @Test
  void aKeyIsTheDigestOfOneSpelling() {
    String filter = "{\"stock\": 3.0, \"brand\": [\"\\u00e9\\\"\\ud83d\\ude00\"]}";

    assertThat(ExactAlternatives.in(List.of(Json.MAPPER.readTree(filter)), Schema.listings()))
        .singleElement()
        .extracting(exact -> HexFormat.of().formatHex(exact.key()))
        .isEqualTo("ff524b2b91c99f14b5bc62641e11572277");
  }
}
