package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeCopyTest {
  private static final int MIB = 1 << 20;

  @TempDir Path directory;

  @Test
  void aPipeAtTheLimitIsCopiedWhole() throws IOException {
    try (FileChannel copy = PipeCopy.of(new ByteArrayInputStream(new byte[MIB]), directory, MIB)) {
      assertThat(copy.size()).isEqualTo(MIB);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aLongerPipeIsRefusedWithoutBeingReadToItsEnd() {
    var pipe = new ByteArrayInputStream(new byte[3 * MIB]);

    assertThatThrownBy(() -> PipeCopy.of(pipe, directory, MIB).close())
        .hasMessageContainingAll("nothing was imported", directory.toString())
        .cause()
        .hasMessageContaining("over 1 MiB");
    assertThat(pipe.available()).isGreaterThan(MIB);
    assertThat(directory).isEmptyDirectory();
  }
}
