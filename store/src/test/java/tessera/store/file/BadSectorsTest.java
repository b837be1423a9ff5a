package tessera.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;

class BadSectorsTest {
  @Test
  void aFileThatIsBeingCopiedOverGivesZerosPastItsEnd(@TempDir Path directory) throws Exception {
    byte[] whole = new byte[2 * BadSectors.BYTES];
    Arrays.fill(whole, (byte) 7);
    byte[] firstSector = Arrays.copyOf(whole, BadSectors.BYTES);
    try (FileDisk disk = FileDisk.open(directory);
        Disk.File file = disk.create("segment-1-1")) {
      file.write(0, MemorySegment.ofArray(whole));
      Files.write(directory.resolve("segment-1-1"), firstSector);

      assertThat(BadSectors.salvage(file, 0, whole.length))
          .isEqualTo(Arrays.copyOf(firstSector, whole.length));
    }
  }
}
