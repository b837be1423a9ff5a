package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;

class NumeralTest {
  private static final Schema SCHEMA = Schema.listings();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"price\":17.50",
        "\"price\":17.5",
        "\"price\":1700",
        "\"price\":-0.05",
        "\"price\":0.00,\"stock\":0",
        "\"stock\":-9223372036854775808,\"price\":92233720368547758.07"
      })
  void givesTheListingThatThePatchWould(String members) {
    for (String price : List.of("1", "1." + "0".repeat(300))) {
      Listing listing = listing("\"title\":\"t\",\"price\":" + price + ",\"stock\":12,\"x\":[]");
      BytesRefBuilder stored = new BytesRefBuilder();
      stored.copyBytes(new BytesRef(listing.stored()));

      numerals(members).orElseThrow().forEach(numeral -> numeral.writeInto(stored));

      assertThat(stored.toBytesRef().bytes).isEqualTo(listing.patched(patch(members)).stored());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"price\":17.500",
        "\"price\":1e2",
        "\"price\":1.5E1",
        "\"price\":-0",
        "\"price\":-0.00",
        "\"price\":null",
        "\"stock\":3.0",
        "\"popularity\":3",
        "\"created\":\"2026-01-01T00:00:00Z\"",
        "\"price\":1,\"title\":\"t\"",
        "\"price\":1,\"other\":2"
      })
  void leavesEverythingElseToReindexing(String members) {
    assertThat(numerals(members)).isEmpty();
  }

  @Test
  void numeralsDoNotCountTowardsBeingLarge() {
    String almost = "\"title\":\"" + "t".repeat(Operations.MAX_LISTING_BYTES / 8 - 100);

    assertThat(listing(almost + "\",\"price\":1." + "0".repeat(900)).isLarge()).isFalse();
    assertThat(listing(almost + "t".repeat(200) + "\",\"price\":1").isLarge()).isTrue();
  }

  private static Optional<List<Numeral>> numerals(String members) {
    return Numeral.allOf(patch(members), SCHEMA);
  }

  private static Listing listing(String members) {
    return ((Operation.Put) parse("put", members)).listing();
  }

  private static Operation.Patch patch(String members) {
    return (Operation.Patch) parse("patch", members);
  }

  private static Operation parse(String verb, String members) {
    String line = "{\"%s\":{\"id\":\"a\",%s}}".formatted(verb, members);
    return Operations.parse(line.getBytes(UTF_8), SCHEMA).getFirst();
  }
}
