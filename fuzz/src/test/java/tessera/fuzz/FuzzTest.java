package tessera.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FuzzTest {
  @Test
  void everyParserTakesItsSeedsAndSurvivesTheirNeighbours(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Jazzer.Outcome outcome =
        Jazzer.run(List.of(Parser.values()), directory, List.of("-seed=1", "-runs=4000", "corpus"));
    assertThat(outcome.passed()).as(outcome.report()).isTrue();
    assertThat(outcome.report()).startsWith("#4000");
  }
}
