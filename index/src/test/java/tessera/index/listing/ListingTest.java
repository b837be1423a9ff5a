package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;

class ListingTest {
  @Test
  void valuesComeBackAsGiven() {
    String json =
        "{\"id\":\"a\",\"title\":\"x\",\"tags\":[\"a\", \"b\"],\"price\":17.50,\"stock\":3,\"created\":\"2020-01-01T00:00:00Z\",\"a\":true,\"z\":{\"k\":1e5}}";
    var put =
        (Operation.Put)
            Operations.parse(("\n {\"put\": " + json + "}").getBytes(UTF_8), Schema.listings())
                .getFirst();
    assertThat(put.listing()).hasToString(json);
    assertThat(put.listing().number(Schema.listings().field("price").orElseThrow())).hasValue(1750);
  }
}
