package tessera.store.env;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private Path directory;
  private FileDisk disk;

  @BeforeEach
  void open(@TempDir Path parent) {
    directory = parent.resolve("not/yet/there");
    disk = FileDisk.open(directory);
  }

  @AfterEach
  void close() {
    disk.close();
  }

  private static MemorySegment bytes(int count) {
    byte[] bytes = new byte[count];
    new Random(count).nextBytes(bytes);
    return MemorySegment.ofArray(bytes);
  }

  @Test
  void writingBackChangesNoByteEvenPastFourGibibytes() {
    long offset = 5L << 30;
    MemorySegment read = MemorySegment.ofArray(new byte[100_000]);
    try (Disk.File file = disk.create("large")) {
      file.write(offset, bytes(100_000));
      file.writeBack(offset, offset + 200_000);
      file.sync();
      file.read(offset, read);
      assertThat(file.length()).isEqualTo(offset + 100_000);
    }
    assertThat(read.mismatch(bytes(100_000))).isEqualTo(-1);
  }

  @Test
  void aCopyOutlastsItsFilesAndAnEarlierTryThatWasCutShort() throws IOException {
    byte[] log = new byte[100_001];
    log[3] = log[70_000] = 1;
    Files.write(directory.resolve("log"), log);
    Files.writeString(directory.resolve("part"), "listings");
    Files.writeString(directory.resolve("gone"), "garbage");
    disk.beginCopy("kept", List.of("gone"), List.of("log"));
    assertThat(disk.subdirectories()).doesNotContain("kept");

    Disk.Copy copy = disk.beginCopy("kept", List.of("part"), List.of("log"));
    assertThat(disk.hasOneLink("part")).isFalse();
    disk.delete("part");
    copy.finish();
    Files.writeString(directory.resolve("log"), "changed");

    assertThat(disk.subdirectories()).containsExactly("kept");
    assertThat(directory.resolve("kept").toFile().list()).containsExactlyInAnyOrder("log", "part");
    assertThat(directory.resolve("kept/log")).hasBinaryContent(log);
    assertThat(directory.resolve("kept/part")).hasContent("listings");
  }

  @Test
  void aCopyThatFailsLeavesNothing() {
    assertThatThrownBy(() -> disk.beginCopy("kept", List.of("absent"), List.of()))
        .isInstanceOf(IOException.class);
    assertThat(disk.subdirectories()).isEmpty();
  }

  @Test
  void anyKindOfMemoryIsWrittenAndReadBackPastTwoGib() {
    long offset = 3L << 30;
    MemorySegment written = bytes(1_000_000);
    try (Disk.File file = disk.create("a");
        Arena arena = Arena.ofConfined()) {
      file.write(offset, written);
      MemorySegment offHeap = arena.allocate(1_000_000);
      file.read(offset, offHeap);
      file.write(1, offHeap);
      MemorySegment longs = MemorySegment.ofArray(new long[125_000]);
      file.read(1, longs);
      assertThat(longs.mismatch(written)).isEqualTo(-1);
      assertThat(file.map(arena).asSlice(offset).mismatch(written)).isEqualTo(-1);
      assertThatThrownBy(() -> file.read(offset + 1, longs))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void aMappingShowsLaterWritesAndOutlivesItsName() {
    try (Disk.File file = disk.create("a");
        Arena arena = Arena.ofConfined()) {
      file.setLength(10_000);
      MemorySegment mapped = file.map(arena);
      assertThat(mapped.toArray(JAVA_BYTE)).hasSize(10_000).containsOnly(0);
      file.write(0, bytes(10_000));
      disk.create("a").close();
      disk.delete("a");
      assertThat(mapped.mismatch(bytes(10_000))).isEqualTo(-1);
    }
  }

  @Test
  void namesComeAndGo() {
    disk.create("b").close();
    disk.create("a").close();
    disk.create("c").close();
    disk.rename("c", "b");
    disk.delete("absent");
    disk.syncDirectory();
    assertThat(disk.open("c")).isEmpty();
    assertThat(disk.list()).containsExactly("a", "b");
    assertThatThrownBy(() -> disk.create("../a")).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aPendingInterruptNeitherClosesTheFileNorIsLost() {
    try (Disk.File file = disk.create("a")) {
      Thread.currentThread().interrupt();
      file.write(0, bytes(10));
      file.sync();
      assertThat(Thread.interrupted()).isTrue();
      assertThat(file.length()).isEqualTo(10);
    }
  }

  @Test
  void aDirectoryHasOneHolderAtATime() {
    assertThatThrownBy(() -> FileDisk.open(directory)).isInstanceOf(UncheckedIOException.class);
    disk.close();
    disk = FileDisk.open(directory);
    assertThat(disk.freeBytes()).isPositive();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void lackOfRoomHasItsOwnException() throws Exception {
    Files.createSymbolicLink(directory.resolve("full"), Path.of("/dev/full"));
    try (Disk.File file = disk.open("full").orElseThrow()) {
      assertThatThrownBy(() -> file.write(0, bytes(1))).isInstanceOf(DiskFullException.class);
    }
  }
}
