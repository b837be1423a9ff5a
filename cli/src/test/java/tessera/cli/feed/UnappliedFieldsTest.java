package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row with versions of which only a part applies is counted or listed. */
class UnappliedFieldsTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'price':15,'stock':0 | 'price':2 | 'price':15,'stock':1    | 'price':2           | 1 | 0
          'price':15           | 'price':2 | 'price':15,'stock':1    | 'price':2           | 1 | 0
          'price':15,'stock':0 | 'price':2 | 'price':15              | 'price':2           | 1 | 0
          'price':15,'stock':0 | 'price':2 | 'price':15,'stock':1    | 'price':2,'stock':3 | 0 | 1
          'price':15,'stock':0 | 'price':2 | 'stock':0,'price':15.00 | 'price':2           | 0 | 0
          """)
  void theListingIsComparedWithItsRow(
      String row, String versions, String after, String versionsAfter, int rejected, int stale)
      throws IOException {
    run.writer =
        _ -> {
          run.existing.put("a", line(after, versionsAfter));
          return CompletableFuture.completedFuture(ImportRun.APPLIED);
        };
    run.of("a.ndjson", line(row, versions), "--replace");
    assertThat(run.report.rejected()).isEqualTo(rejected);
    assertThat(run.report.stale()).isEqualTo(stale);
    assertThat(run.report.imported()).isEqualTo(1 - rejected);
  }

  @Test
  void theNewerPartIsWrittenAndTheRestIsNamed() throws IOException {
    run.existing.put("a", line("'price':20,'stock':1", ""));
    run.of("a.ndjson", line("'price':15,'stock':0", "'price':2"));
    assertThat(run.operations).hasSize(1);
    assertThat(run.said()).contains("line 1: its \"stock\" did not apply", "--no-versions");
  }

  private static String line(String members, String versions) {
    return "{'id':'a',%s,'tessera:versions':{'whole':1,'fields':{%s}}}"
        .formatted(members, versions)
        .replace('\'', '"');
  }
}
