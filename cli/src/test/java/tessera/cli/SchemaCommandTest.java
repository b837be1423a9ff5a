package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;

class SchemaCommandTest {
  @ParameterizedTest
  @ValueSource(ints = {Analysis.OLDEST_VERSION, Analysis.VERSION})
  void whatIsShownMakesAClusterWithTheSameSchema(int analysis) {
    String answered = Schema.listings().changedBy("{\"analysis\":" + analysis + "}").toJson();
    String shown = SchemaCommand.Show.asFile(Json.read(answered.getBytes(UTF_8)));
    assertThat(Schema.parse(shown, Analysis.VERSION).toJson()).isEqualTo(answered);
  }
}
