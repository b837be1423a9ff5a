package tessera.index.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PagePoolTest {
  private record Held(Arena arena, MemorySegment memory, byte filling) {}

  private final PagePool pool = new PagePool(Arena.ofAuto());

  @Test
  void memoryComesZeroedAndIsNeverSharedHoweverThreadsTakeAndFreeIt() {
    IntStream.range(0, 4).parallel().forEach(seed -> churn(new SplittableRandom(seed)));
  }

  @Test
  void freedNeighboursAreGivenOutAgainAsOne() {
    long address;
    try (Arena arena = Arena.ofConfined()) {
      address = pool.allocate(3 << 20, arena).address();
      pool.allocate(1, arena).fill((byte) 1);
    }
    try (Arena arena = Arena.ofConfined()) {
      assertThat(pool.allocate(5 << 20, arena).address()).isEqualTo(address);
    }
  }

  private void churn(SplittableRandom random) {
    List<Held> held = new ArrayList<>();
    for (int step = 0; step < 800 || !held.isEmpty(); step++) {
      if (step < 800) {
        Arena arena = Arena.ofConfined();
        MemorySegment memory = pool.allocate((long) Math.pow(2, random.nextDouble(23)), arena);
        assertFilled(memory, (byte) 0);
        byte filling = (byte) random.nextInt(1, 256);
        held.add(new Held(arena, memory.fill(filling), filling));
      }
      if (step > 100) {
        Held freed = held.remove(random.nextInt(held.size()));
        assertFilled(freed.memory, freed.filling);
        freed.arena.close();
      }
    }
  }

  private static void assertFilled(MemorySegment memory, byte filling) {
    byte[] expected = new byte[(int) memory.byteSize()];
    Arrays.fill(expected, filling);
    assertThat(memory.mismatch(MemorySegment.ofArray(expected))).isEqualTo(-1);
  }
}
