package tessera.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.store.id.Epoch;

class SeqJumpTest {
  private static final Epoch EARLY = new Epoch(3);

  /** An earlier release's restore took the time in milliseconds for its epoch. */
  @ParameterizedTest
  @ValueSource(longs = {3, 10_000_000_003L, 1_800_000_000_000L})
  void aForcedRecoveryLeavesTheSameRoomAfterAnyEpoch(long recorded) {
    var epoch = new Epoch(recorded);

    assertThat(opening(SeqJump.forcedAfter(epoch)))
        .isEqualTo(opening(epoch) + 10_000_000_000_000L)
        .isLessThan(1L << 53);
  }

  @Test
  void theJumpsOfTheFirstLogFormatAreReplayedAndThenPassed() {
    assertThat(SeqJump.FIXED.openingSeq(EARLY, 5)).isEqualTo((1L << 40) + 5);
    assertThat(opening(SeqJump.forcedAfter(EARLY))).isGreaterThan(9L << 40);
  }

  private static long opening(Epoch epoch) {
    return SeqJump.BY_EPOCH.openingSeq(epoch, 100);
  }
}
