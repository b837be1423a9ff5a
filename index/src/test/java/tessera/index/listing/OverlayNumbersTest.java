package tessera.index.listing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

class OverlayNumbersTest {
  @Test
  void aNumberThatStartsWithAVectorsMarkIsStillANumber() {
    Schema schema = Schema.listings();
    Field price = schema.field("price").orElseThrow();
    Overlay later = Overlay.setting(price, "3.00", schema);
    assertThat(later.since(Overlay.setting(price, "2.65", schema)).bytes())
        .isEqualTo(later.bytes());
  }
}
