package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeMemoryTest {
  @Test
  void aPlainViewOfAMappingKeepsEveryCheck(@TempDir Path folder) throws IOException {
    MemorySegment view;
    try (var file = FileChannel.open(Files.write(folder.resolve("file"), new byte[] {1, 2, 3}));
        Arena arena = Arena.ofConfined()) {
      view = NativeMemory.plain(file.map(FileChannel.MapMode.READ_ONLY, 1, 2, arena));

      assertThat(view).hasSameClassAs(arena.allocate(1));
      assertThat(view.toArray(JAVA_BYTE)).containsExactly(2, 3);
      assertThat(view.isReadOnly()).isTrue();
      assertThatThrownBy(() -> view.get(JAVA_BYTE, 2))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
    assertThatThrownBy(() -> view.get(JAVA_BYTE, 0)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void memoryOnTheHeapStaysAsItIs() {
    MemorySegment heap = MemorySegment.ofArray(new byte[1]);

    assertThat(NativeMemory.of(heap)).isSameAs(heap);
    assertThat(NativeMemory.plain(heap)).isSameAs(heap);
  }
}
