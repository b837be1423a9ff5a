package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.Store;
import tessera.store.config.Tuning;
import tessera.store.env.FileDisk;
import tessera.store.env.ThreadLoop;

/** It is here because the store's own tests have no logger. */
class LostLogTest {
  @Test
  void aStoreThatCannotRecoverItsLogSaysSoAsAnError(@TempDir Path directory) {
    try (FileDisk disk = FileDisk.open(directory)) {
      assertThat(logOfAStart(disk)).doesNotContain("cannot be recovered");
      disk.list().stream().filter(name -> name.startsWith("log-")).forEach(disk::delete);

      assertThat(logOfAStart(disk)).containsPattern("ERROR.* This log cannot be recovered: .*log");
    }
  }

  private static String logOfAStart(FileDisk disk) {
    var log = new ByteArrayOutputStream();
    var closed = new CompletableFuture<Boolean>();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var loop = new ThreadLoop("store", closed::completeExceptionally)) {
      loop.execute(
          () -> {
            Store.open(disk, loop, new SecureRandom(), Tuning.DEFAULT, _ -> {}).close();
            closed.complete(true);
          });
      closed.join();
    } finally {
      System.setErr(usual);
    }
    return log.toString(UTF_8);
  }
}
