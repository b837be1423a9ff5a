package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The advice for a time that is a bare number leads to the right time, or is not given. */
class CountedTimesTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "46380",
        "20260131",
        "2026013109",
        "202601310930",
        "20260131093000",
        "2026",
        "1767225600\nb,1767225600000",
        "1767225600\nb,46380"
      })
  void noUnitIsAdvisedThatWouldMisreadARow(String cells) throws IOException {
    run.of("a.csv", "id,created\na," + cells);
    assertThat(run.operations).isEmpty();
    assertThat(run.said()).contains("like 2026-01-31").doesNotContain("--dates");
  }

  @ParameterizedTest
  @CsvSource({"1767225600, seconds", "1767225600000, millis"})
  void theColumnsUnitIsAdvisedForItAlone(String count, String unit) throws IOException {
    run.of("a.ndjson", "{\"id\":1,\"created\":0}\n{\"id\":2,\"created\":" + count + "}");
    assertThat(run.said()).contains("2026-01-01T00:00:00Z, give --dates created=" + unit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"$numberLong\":\"-86400000\"}", "-86400000"})
  void mongoDbCountsMillisecondsWhateverOtherColumnsDo(String count) throws IOException {
    run.of("a.ndjson", "{\"id\":1,\"created\":{\"$date\":" + count + "}}", "--dates=seconds");
    assertThat(run.listings().toString()).contains("1969-12-31T00:00:00Z");
  }
}
