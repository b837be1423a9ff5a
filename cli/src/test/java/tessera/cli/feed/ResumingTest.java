package tessera.cli.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Operation;

/** An import that goes on skips only what is done, and knows what was rejected before. */
class ResumingTest {
  private static final String ROWS = "id\na\nb\nc\nd\n";

  @TempDir Path directory;

  @Test
  void theSameBytesGoOnWhereTheyStoppedAlsoFromAPipe() throws Exception {
    ImportRun run = from(stoppedAt("c", "0", ROWS));
    pipe(run, ROWS);
    assertThat(run.operations).extracting(Operation::id).containsExactly("c", "d");
    assertThat(run.report.firstRejectedEarlier()).isZero();
  }

  @Test
  void noRowIsSkippedOfAnInputInAnotherOrder() throws IOException {
    ImportRun run = from(stoppedAt("c", "0", ROWS));
    run.of("a.csv", "id\nc\nd\na\nb\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("c", "d", "a", "b");
    assertThat(run.said()).contains("no row is skipped");
  }

  @Test
  void aLineAloneSkipsNothingOfAPipe() throws Exception {
    ImportRun run = from("4");
    pipe(run, ROWS);
    assertThat(run.operations).hasSize(4);
  }

  @Test
  void aRejectionIsHandedOnThoughALaterOptionWouldHaveSparedTheRow() throws IOException {
    String rows = "id;price\na;1\nb;1.200\nc;2\nd;3\n";
    String first = stoppedAt("c", "0", rows);
    ImportRun run = from(stoppedAt("d", first, rows, "--decimal=comma"));
    run.of("a.csv", rows, "--decimal=comma");
    assertThat(run.operations).extracting(Operation::id).containsExactly("d");
    assertThat(run.report.firstRejectedEarlier()).isEqualTo(3);
  }

  @Test
  void aLineAloneFindsTheInvalidRowsBeforeIt() throws IOException {
    ImportRun run = from("4");
    run.of("a.csv", "id,price\na,1\nb,on request\nc,2\n");
    assertThat(run.operations).extracting(Operation::id).containsExactly("c");
    assertThat(run.report.firstRejectedEarlier()).isEqualTo(3);
  }

  private ImportRun from(String line) {
    var run = new ImportRun(directory);
    run.fromLine = line;
    return run;
  }

  private String stoppedAt(String id, String line, String rows, String... options)
      throws IOException {
    ImportRun run = from(line);
    run.writer =
        put ->
            put.id().equals(id)
                ? failedFuture(new IOException())
                : completedFuture(ImportRun.APPLIED);
    run.of("a.csv", rows, options);
    return run.report.resumePoint().orElseThrow().toString();
  }

  private void pipe(ImportRun run, String rows) throws Exception {
    Path pipe = directory.resolve("pipe.csv");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var writing = new FutureTask<>(() -> Files.writeString(pipe, rows));
    Thread.ofPlatform().daemon().start(writing);
    run.of(pipe);
    writing.get();
  }
}
