package tessera.store.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ElapsedClockTest {
  private static final long MILLI = 1_000_000;
  private static final long HOUR = 3_600_000 * MILLI;

  private final Random random = new Random(1);
  private long monotonic;
  private long lead = 1000 * HOUR;
  private long maxDelay = 1;
  private final ElapsedClock clock =
      new ElapsedClock(this::afterADelay, () -> (afterADelay() + lead) / MILLI * MILLI);

  private long afterADelay() {
    monotonic += random.nextBoolean() ? 0 : random.nextLong(maxDelay);
    return monotonic;
  }

  @Test
  void forwardStepsCountAndBackwardOnesDoNot() {
    lead += HOUR;
    assertThat(clock.nanos()).isEqualTo(HOUR);
    lead -= 5 * HOUR;
    monotonic += MILLI;
    assertThat(clock.nanos()).isEqualTo(HOUR + MILLI);
    lead += HOUR;
    assertThat(clock.nanos()).isEqualTo(2 * HOUR + MILLI);
  }

  @Test
  void manyShortSleepsAddUp() {
    for (int i = 0; i < 1000; i++) {
      lead += MILLI;
      clock.nanos();
    }
    assertThat(clock.nanos()).isBetween(990 * MILLI, 1000 * MILLI);
  }

  @Test
  void delaysBetweenReadingsAreNeverTakenForSteps() {
    maxDelay = 500 * MILLI;
    for (int i = 0; i < 100_000; i++) {
      assertThat(clock.nanos()).isEqualTo(monotonic);
    }
  }
}
