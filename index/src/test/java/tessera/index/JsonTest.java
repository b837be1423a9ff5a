package tessera.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void aNameIsNotKeptForLaterRequests() {
    byte[] json = "{\"carton_size_120x250x310_mm\":1}".getBytes(UTF_8);

    assertThat(Json.read(json).propertyNames().iterator().next())
        .isNotSameAs(Json.read(json).propertyNames().iterator().next());
  }

  @Test
  void bytesThatAreNotUtf8AreRefused() {
    assertThatThrownBy(() -> Json.read("{\"q\":\"café\"}".getBytes(ISO_8859_1)))
        .isInstanceOf(Refusal.class)
        .hasMessage("not valid JSON: byte 10 is not valid UTF-8");
  }
}
