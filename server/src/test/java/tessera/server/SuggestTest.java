package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.client.Query;
import tessera.client.Suggestions;
import tessera.client.Tessera;
import tools.jackson.databind.JsonNode;

class SuggestTest extends ServerFixture {
  @Test
  void theAnswerHasCompletionsAndNoHits() throws IOException {
    stock(3, 0);
    service.commit("{\"put\":{\"id\":\"t\",\"title\":\"red ketchup\",\"brand\":\"Bolt\"}}");

    JsonNode answer = ok(call("GET /v1/suggest?q=red+ket", ""));
    assertThat(answer.propertyNames()).containsExactly("snapshot", "token", "suggestions");
    assertThat(answer.get("suggestions")).isEqualTo(json("[\"red kettle\",\"red ketchup\"]"));
    try (Tessera tessera = Tessera.connect(client.address())) {
      assertThat(tessera.suggest(Query.of("ket").where("brand", "Bolt")).queries())
          .containsExactly("ketchup");
      assertThat(tessera.suggest(Query.of("ketlte re").limit(1)))
          .isEqualTo(new Suggestions(Optional.of("kettle re"), List.of("kettle red")));
    }
  }

  @Test
  void nothingTypedOrFoundGivesNone() throws IOException {
    stock(3, 0);
    for (String body :
        List.of("{}", "{\"q\":\"\"}", "{\"q\":\"zebra\"}", "{\"q\":\"r\",\"limit\":0}")) {
      assertThat(ok(call("POST /v1/suggest", body)).required("suggestions")).as(body).isEmpty();
    }
  }

  @Test
  void aSearchsOtherMembersAreRefused() throws IOException {
    assertInvalid(call("POST /v1/suggest", "{\"q\":\"r\",\"facets\":[\"brand\"]}"), "facets");
    assertInvalid(call("POST /v1/suggest", "{\"q\":\"r\",\"limit\":21}"), "limit");
  }
}
