package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlabArenaTest {
  @Test
  void allocationsOfEverySizeAreZeroedAlignedAndApart() {
    Random random = new Random(1);
    try (Arena arena = new SlabArena()) {
      List<MemorySegment> all = new ArrayList<>();
      for (int i = 0; i < 400; i++) {
        int sizeBytes = random.nextInt(1 << random.nextInt(21));
        MemorySegment memory = arena.allocate(sizeBytes, Long.BYTES);
        assertThat(memory.address() % Long.BYTES).isZero();
        assertThat(memory.mismatch(filled(sizeBytes, 0))).isEqualTo(-1);
        all.add(memory.fill((byte) (i | 1)));
      }
      for (int i = 0; i < all.size(); i++) {
        assertThat(all.get(i).mismatch(filled(all.get(i).byteSize(), i | 1))).isEqualTo(-1);
      }
    }
  }

  @Test
  void closingEndsEveryAllocation() {
    Arena arena = new SlabArena();
    List<MemorySegment> all =
        List.of(arena.allocate(1), arena.allocate(9 << 20), HugePages.allocate(9 << 20, arena));
    arena.close();
    for (MemorySegment memory : all) {
      assertThatThrownBy(() -> memory.get(JAVA_BYTE, 0)).isInstanceOf(IllegalStateException.class);
    }
  }

  private static MemorySegment filled(long sizeBytes, int value) {
    return MemorySegment.ofArray(new byte[(int) sizeBytes]).fill((byte) value);
  }
}
