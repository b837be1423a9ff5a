package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.env.FileDisk;
import tessera.store.file.DataFile;
import tessera.store.file.Directory;
import tessera.store.file.Jobs;
import tessera.store.file.Room;

class RoomTest {
  private static final int MIB = 1 << 20;

  @Test
  void aLargeMergeLeavesRoomForSmallOnesUntilItsEnd(@TempDir Path home) {
    try (FileDisk files = FileDisk.open(home)) {
      QuotaDisk disk = new QuotaDisk(files);
      Directory directory = new Directory(disk, new Jobs(new SteppedLoop()));
      Room room = new Room(disk, MIB);
      room.refresh(true);
      disk.leaveFree(21 * MIB);
      room.refresh(true);

      DataFile output = directory.create("segment-1-1");
      room.reserve(10 * MIB).orElseThrow().isFor(output);
      for (long written = 0; written < 10 * MIB; written += MIB) {
        output.write(written, new byte[MIB]);
        room.refresh(true);
        assertThat(room.isShort()).isFalse();
        assertThat(room.reserve(11 * MIB)).isEmpty();
        room.reserve(10 * MIB).orElseThrow().release();
      }
      directory.close();
      room.close();
    }
  }
}
