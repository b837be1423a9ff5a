package tessera.index.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.ShortVector;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** The build runs the tests with this tag again with narrower vectors. */
@Tag("vectors")
class VectorProbeTest {
  private static final int FIRST = 0x7FF0; // The members cross the sign bit of a short.
  private static final int MEMBERS = 200;
  private static final long ODD_OFFSET = 3;

  private final MemorySegment memory = Arena.ofAuto().allocate(1024);

  VectorProbeTest() {
    for (int i = 0; i < MEMBERS; i++) {
      memory.set(ValueLayout.JAVA_CHAR_UNALIGNED, ODD_OFFSET + 2L * i, (char) (FIRST + i));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "tessera.maxVectorBits", matches = ".+")
  void theVectorsAreAsNarrowAsTheBuildAsked() {
    assertThat(ShortVector.SPECIES_PREFERRED.vectorBitSize())
        .isLessThanOrEqualTo(Integer.getInteger("tessera.maxVectorBits"));
  }

  @Test
  void aProbeSeesEachOfItsLanesAndNoMore() {
    for (int lane = 0; lane < MEMBERS; lane++) {
      short value = (short) (FIRST + lane);
      boolean within = lane < VectorProbe.SHORTS;
      assertThat(VectorProbe.hasShort(memory, ODD_OFFSET, value)).isEqualTo(within);
      assertThat(VectorProbe.findShort(memory, ODD_OFFSET, value))
          .isEqualTo(within ? 1L << lane : 0);
    }
  }

  @Test
  void membersAreCountedAsUnsigned() {
    for (int lane = 0; lane < MEMBERS; lane++) {
      assertThat(VectorProbe.countShortsBelow(memory, ODD_OFFSET, (short) (FIRST + lane)))
          .isEqualTo(Math.min(lane, VectorProbe.SHORTS));
    }
  }

  @Test
  void wideningFillsItsLanesFromAnyIndexAndLeavesTheRest() {
    int base = 5 << Short.SIZE;
    for (int from = 0; from + VectorProbe.SHORTS <= 70; from++) {
      int[] expected = new int[70];
      for (int lane = 0; lane < VectorProbe.SHORTS; lane++) {
        expected[from + lane] = base + FIRST + lane;
      }
      int[] into = new int[70];
      VectorProbe.widen(memory, ODD_OFFSET, base, into, from);
      assertThat(into).containsExactly(expected);
    }
  }
}
