package tessera.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.SteppedLoop;
import tessera.store.env.FileDisk;

class FileDeleterTest {
  private static final String NAME = "segment-1";
  private static final long SIZE_BYTES = 10 * FileDeleter.LEAST_STEP_BYTES;

  @TempDir private Path root;
  private final SteppedLoop loop = new SteppedLoop(Long.MAX_VALUE);
  private FileDisk disk;
  private DataDirectory directory;

  @BeforeEach
  void writeALargeFile() throws IOException {
    disk = FileDisk.open(root.resolve("data"));
    directory = new DataDirectory(disk, new Jobs(loop));
    directory.create(NAME).write(SIZE_BYTES - 1, new byte[] {7});
  }

  @AfterEach
  void close() throws IOException {
    directory.close();
    disk.close();
  }

  @Test
  void aLargeFileLosesItsNameAtOnceAndItsRoomByDegrees() {
    try (var watched = disk.open(NAME).orElseThrow()) {
      directory.sweep(Set.of());
      loop.pass(Duration.ofMillis(200));
      assertThat(directory.names()).isEmpty();
      assertThat(directory.usedBytes()).isEqualTo(watched.length()).isEqualTo(SIZE_BYTES / 2);

      loop.pass(Duration.ofSeconds(1));
      assertThat(directory.usedBytes()).isEqualTo(watched.length()).isZero();
    }
  }

  @Test
  void roomThatIsWantedComesBackInOneStep() {
    directory.sweep(Set.of());
    loop.pass(Duration.ZERO);
    directory.setHurried(true);
    assertThat(directory.isSweeping()).isTrue();

    loop.pass(Duration.ofMillis(50));
    assertThat(directory.usedBytes()).isZero();
    assertThat(directory.isSweeping()).isFalse();
  }

  @Test
  void aFileThatSomeoneHasLinkedToStaysWhole() throws IOException {
    Path link = Files.createLink(root.resolve("copy"), root.resolve("data").resolve(NAME));
    directory.sweep(Set.of());
    loop.pass(Duration.ofSeconds(20));
    assertThat(directory.usedBytes()).isZero();
    assertThat(link).hasSize(SIZE_BYTES);
  }

  @Test
  void aFileThatIsStillOpenUnderItsNameStaysWhole() {
    DataFile again = directory.open(NAME);
    directory.sweep(Set.of(again));
    loop.pass(Duration.ofSeconds(20));
    assertThat(again.read(SIZE_BYTES - 1, 1)).containsExactly(7);
  }
}
