package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReadTest implements DiskRead.File {
  private final SplittableRandom random = new SplittableRandom(1);

  /** It ends within a sector. */
  private final byte[] content = new byte[(2 << 20) + 123];

  private final List<Long> ordinaryReads = new ArrayList<>();
  private Path path;
  private int descriptor;

  @BeforeEach
  void write(@TempDir Path directory) throws IOException {
    random.nextBytes(content);
    path = Files.write(directory.resolve("file"), content);
    descriptor = DirectReads.open(path);
    assumeTrue(descriptor != DirectReads.NO_DESCRIPTOR, "the system has direct reads");
  }

  @AfterEach
  void close() {
    DirectReads.close(descriptor);
  }

  @Test
  void readsAnyRangesInSeveralBatches() {
    List<DiskRead> reads = new ArrayList<>(List.of(range(0, 1), range(content.length - 200, 200)));
    while (reads.size() < 500) {
      int length = 1 + random.nextInt(reads.size() < 250 ? 700 : 100_000);
      reads.add(range(random.nextInt(content.length - length), length));
    }
    readAndCheck(reads);
    assertThat(ordinaryReads).isEmpty();
  }

  @Test
  void whatCannotBeReadDirectlyIsLeftToTheFile() throws IOException {
    readAndCheck(List.of(range(5, 10), range(7, 1 << 20)));
    assertThat(ordinaryReads).containsExactly(7L);

    Files.write(path, Arrays.copyOf(content, 5_000));
    readAndCheck(List.of(range(4_900, 100), range(4_901, 100)));
    assertThat(ordinaryReads).containsExactly(7L, 4_901L);
  }

  @Override
  public void read(long offset, MemorySegment into) {
    ordinaryReads.add(offset);
    MemorySegment.copy(content, (int) offset, into, JAVA_BYTE, 0, (int) into.byteSize());
  }

  @Override
  public int directDescriptor() {
    return descriptor;
  }

  private DiskRead range(int offset, int length) {
    return new DiskRead(this, offset, MemorySegment.ofArray(new byte[length]));
  }

  private void readAndCheck(List<DiskRead> reads) {
    DiskRead.all(reads);
    for (DiskRead read : reads) {
      MemorySegment expected =
          MemorySegment.ofArray(content).asSlice(read.offset(), read.into().byteSize());
      assertThat(read.into().mismatch(expected)).isEqualTo(-1);
    }
  }
}
