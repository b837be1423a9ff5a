package tessera.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.zookeeper.util.ServiceUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DurableDataTest {
  private static final FileTime LONG_AGO = FileTime.fromMillis(0);

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFailedSyncOfTheDirectoryEndsTheProcess(@TempDir Path data) throws IOException {
    List<Integer> exits = new ArrayList<>();
    var durable = new DurableData(data.toFile());
    ServiceUtils.setSystemExitProcedure(exits::add);
    try {
      // It can be opened, and not synced.
      Files.delete(data.resolve("version-2"));
      Files.createSymbolicLink(data.resolve("version-2"), Path.of("/dev/null"));

      assertThatIOException().isThrownBy(durable::commit);
      assertThatIOException().as("the next commit").isThrownBy(durable::commit);
      assertThat(exits).isNotEmpty();
      exits.clear();
      assertThatIOException().isThrownBy(durable::syncDirectory);
      assertThat(exits).as("after a snapshot or an epoch").isNotEmpty();
    } finally {
      ServiceUtils.setSystemExitProcedure(ServiceUtils.SYSTEM_EXIT);
      durable.close();
    }
  }

  /** Their last sync may have failed, after which only writing them again saves them. */
  @Test
  void theNewestLogsAreWrittenAgainAtTheStart(@TempDir Path data) throws IOException {
    Path files = Files.createDirectory(data.resolve("version-2"));
    byte[] bytes = new byte[1_500_000];
    new Random(1).nextBytes(bytes);
    for (String name : List.of("log.9", "log.f0", "log.100")) {
      Files.setLastModifiedTime(Files.write(files.resolve(name), bytes), LONG_AGO);
    }

    new DurableData(data.toFile()).close();

    for (String name : List.of("log.f0", "log.100")) {
      assertThat(Files.getLastModifiedTime(files.resolve(name))).isGreaterThan(LONG_AGO);
      assertThat(files.resolve(name)).hasBinaryContent(bytes);
    }
  }
}
