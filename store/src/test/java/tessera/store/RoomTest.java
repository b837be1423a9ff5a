package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.env.FileDisk;
import tessera.store.file.DataFile;
import tessera.store.file.Directory;
import tessera.store.file.Jobs;
import tessera.store.file.Room;

class RoomTest {
  private static final int MIB = 1 << 20;

  private FileDisk files;
  private Directory directory;
  private Room room;

  @BeforeEach
  void leave21MibFree(@TempDir Path home) {
    files = FileDisk.open(home);
    QuotaDisk disk = new QuotaDisk(files);
    directory = new Directory(disk, new Jobs(new SteppedLoop()));
    room = new Room(disk, MIB);
    room.refresh(true);
    disk.leaveFree(21 * MIB);
    room.refresh(true);
  }

  @AfterEach
  void close() {
    directory.close();
    room.close();
    files.close();
  }

  @Test
  void aLargeMergeLeavesRoomForSmallOnesUntilItsEnd() {
    DataFile output = directory.create("segment-1-1");
    room.reserve(10 * MIB).orElseThrow().isFor(output);
    for (long written = 0; written < 10 * MIB; written += MIB) {
      output.write(written, new byte[MIB]);
      room.refresh(true);
      assertThat(room.isShort()).isFalse();
      assertThat(room.reserve(11 * MIB)).isEmpty();
      room.reserve(10 * MIB).orElseThrow().release();
    }
  }

  @Test
  void aMergeTakesTheLastRoomOnlyOnceWritesHaveStopped() {
    long largestBytes = room.mergeableBytes();
    Room.Reservation largest = room.reserve(largestBytes).orElseThrow();
    assertThat(room.isShort()).isFalse();

    largest.release();
    room.keepFree(21 * MIB, 0, 0);
    assertThat(room.mergeableBytes()).isGreaterThan(21 * MIB - room.marginBytes());
  }

  @Test
  void theRoomThatAMergeTookSinceTheLastRefreshIsNotGivenToTheNext() {
    DataFile output = directory.create("segment-1-1");
    Room.Reservation first = room.reserve(10 * MIB).orElseThrow();
    first.isFor(output);
    output.write(0, new byte[2 * MIB]);
    room.refresh(true);
    output.write(2 * MIB, new byte[8 * MIB]);
    room.keepFree(18 * MIB, 2 * MIB, 2 * MIB);
    first.release();
    first.release();

    assertThat(room.isShort()).as("using the headroom stops no write").isFalse();
    assertThat(room.reserve(11 * MIB)).isEmpty();
    assertThat(room.reserve(10 * MIB)).isPresent();
  }
}
