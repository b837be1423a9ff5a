package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** Booleans and attributes, as files have them. */
class TypesTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
    run.schema =
        Schema.listings()
            .with("{\"gift\": {\"type\": \"boolean\"}, \"specs\": {\"type\": \"attributes\"}}");
  }

  @Test
  void aTableGivesAttributesAsColumnsOrAsAnObject() throws IOException {
    run.of(
        "feed.csv",
        """
        id,gift,Colour,specs,specs.plug
        a,YES,red,,"['EU', 'UK']"
        b,0,blue,"{""size"": 42}",
        c,,,,
        """,
        "--map",
        "Colour=specs.colour");
    assertThat(run.listings())
        .map(JsonNode::toString)
        .containsExactly(
            "{\"id\":\"a\",\"gift\":true,\"specs\":{\"colour\":\"red\",\"plug\":[\"EU\",\"UK\"]}}",
            "{\"id\":\"b\",\"gift\":false,\"specs\":{\"colour\":\"blue\",\"size\":\"42\"}}",
            "{\"id\":\"c\"}");
  }

  @Test
  void jsonKeepsItsBooleansAndGivesAttributesAsText() throws IOException {
    run.of("feed.ndjson", "{\"id\":\"a\",\"gift\":true,\"specs\":{\"l\":1.70,\"lid\":true}}");
    assertThat(run.listings())
        .map(JsonNode::toString)
        .containsExactly(
            "{\"id\":\"a\",\"gift\":true,\"specs\":{\"l\":\"1.70\",\"lid\":\"true\"}}");
  }

  @Test
  void otherValuesAreRejected() throws IOException {
    run.of("feed.csv", "id,gift,specs\na,maybe,\nb,,red\n");
    assertThat(run.listings()).isEmpty();
    assertThat(run.said()).contains("is not true or false", "is not a JSON object");
  }
}
