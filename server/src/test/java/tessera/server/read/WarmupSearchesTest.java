package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Similar;
import tools.jackson.databind.JsonNode;

class WarmupSearchesTest {
  private static final Schema SCHEMA =
      Schema.listings().with("{\"look\": {\"type\": \"vector\", \"dimensions\": 8}}");

  @Test
  void aVectorFieldIsSearchedByVectorsAndByIds() throws IOException {
    List<Similar> sent = new ArrayList<>();
    SelfClient client =
        new SelfClient() {
          @Override
          public Optional<JsonNode> search(JsonNode search) {
            SearchRequest.parse(search, SCHEMA).query.similar().ifPresent(sent::add);
            return Optional.of(
                Json.read("{\"hits\": [{\"id\": \"a\", \"title\": \"lamp\"}]}".getBytes(UTF_8)));
          }

          @Override
          public void get(String id) {}

          @Override
          public void close() {}
        };
    WarmupSearches shopper = new WarmupSearches(client, SCHEMA.fields());
    for (int i = 0; i < 500; i++) {
      shopper.runOne();
    }
    assertThat(sent).anyMatch(each -> each.vector != null).anyMatch(each -> each.source != null);
  }
}
