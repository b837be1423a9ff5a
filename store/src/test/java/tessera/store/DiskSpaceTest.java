package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.env.FileDisk;
import tessera.store.file.DataDirectory;
import tessera.store.file.DataFile;
import tessera.store.file.Jobs;
import tessera.store.space.DiskSpace;

class DiskSpaceTest {
  private static final int MIB = 1 << 20;

  private FileDisk files;
  private DataDirectory directory;
  private DiskSpace space;

  @BeforeEach
  void leave21MibFree(@TempDir Path home) {
    files = FileDisk.open(home);
    QuotaDisk disk = new QuotaDisk(files);
    directory = new DataDirectory(disk, new Jobs(new SteppedLoop()));
    space = new DiskSpace(disk, MIB);
    space.refresh(true);
    disk.leaveFree(21 * MIB);
    space.refresh(true);
  }

  @AfterEach
  void close() {
    directory.close();
    space.close();
    files.close();
  }

  @Test
  void aLargeMergeLeavesRoomForSmallOnesUntilItsEnd() {
    DataFile output = directory.create("segment-1-1");
    space.reserve(10 * MIB).orElseThrow().isFor(output);
    for (long written = 0; written < 10 * MIB; written += MIB) {
      output.write(written, new byte[MIB]);
      space.refresh(true);
      assertThat(space.isShort()).isFalse();
      assertThat(space.reserve(11 * MIB)).isEmpty();
      space.reserve(10 * MIB).orElseThrow().release();
    }
  }

  @Test
  void aMergeTakesTheLastRoomOnlyOnceWritesHaveStopped() {
    long largestBytes = space.mergeableBytes();
    DiskSpace.Reservation largest = space.reserve(largestBytes).orElseThrow();
    assertThat(space.isShort()).isFalse();

    largest.release();
    space.keepFree(21 * MIB, 0, 0);
    assertThat(space.mergeableBytes()).isGreaterThan(21 * MIB - space.marginBytes());
  }

  @Test
  void theRoomThatAMergeTookSinceTheLastRefreshIsNotGivenToTheNext() {
    DataFile output = directory.create("segment-1-1");
    DiskSpace.Reservation first = space.reserve(10 * MIB).orElseThrow();
    first.isFor(output);
    output.write(0, new byte[2 * MIB]);
    space.refresh(true);
    output.write(2 * MIB, new byte[8 * MIB]);
    space.keepFree(18 * MIB, 2 * MIB, 2 * MIB);
    first.release();
    first.release();

    assertThat(space.isShort()).as("using the headroom stops no write").isFalse();
    assertThat(space.reserve(11 * MIB)).isEmpty();
    assertThat(space.reserve(10 * MIB)).isPresent();
  }
}
