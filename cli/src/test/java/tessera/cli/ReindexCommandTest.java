package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.text.Analysis;

class ReindexCommandTest {
  @Test
  void theAnalysisIsNeverLeftToThePrimarysRelease(@TempDir Path directory) throws IOException {
    var command = new ReindexCommand();
    assertThat(command.request().path("analysis").asInt(0)).isEqualTo(Analysis.VERSION);
    command.schemaFile = Files.writeString(directory.resolve("schema"), "{\"analysis\": 2}");
    assertThat(command.request().path("analysis").asInt(0)).isEqualTo(2);
  }
}
