package tessera.store.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.store.config.Limits;

class ElapsedClockTest {
  private static final long MILLI = 1_000_000;
  private static final long HOUR = 3_600_000 * MILLI;

  private final Random random = new Random(1);
  private long monotonic;
  private long lead = 1000 * HOUR;
  private long maxDelay = 1;
  private final List<Throwable> exits = new ArrayList<>();
  private final ElapsedClock clock =
      new ElapsedClock(this::afterADelay, () -> (afterADelay() + lead) / MILLI * MILLI, exits::add);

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
  void stepsOfDecadesNeverTakeItBack() {
    for (int i = 0; i < 100; i++) {
      long before = clock.nanos();
      assertThat(fallAndBeSetRight()).isGreaterThan(before + Limits.LONGEST.toNanos());
    }
    assertThat(exits).isEmpty();
  }

  @Test
  void theProcessEndsBeforeItCouldWrap() {
    while (exits.isEmpty()) {
      assertThat(fallAndBeSetRight()).isBetween(1L, Long.MAX_VALUE / 2);
    }
  }

  private long fallAndBeSetRight() {
    long decades = 56 * 365 * 24 * HOUR;
    lead -= decades;
    clock.nanos();
    lead += decades;
    return clock.nanos();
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
