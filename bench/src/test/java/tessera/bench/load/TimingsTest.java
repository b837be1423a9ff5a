package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimingsTest {
  private final long startNanos = System.nanoTime() - SECONDS.toNanos(10);
  private final Timings timings =
      new Timings(new Timings.Window(startNanos, startNanos + SECONDS.toNanos(1)));

  @Test
  void aRefusalIsSlowerThanAnyAnswer() {
    for (int i = 0; i < 100; i++) {
      timings.record(startNanos, i >= 2);
    }
    assertThat(timings.millisAt(50)).isBetween(10_000.0, 100_000.0);
    assertThat(timings.millisAt(99)).isInfinite();
    assertThat(timings.missedPercent()).isEqualTo(2);
  }

  @Test
  void whatWasDueAndNeverSentIsMissedAndTheWarmUpDoesNotCount() {
    for (int i = 0; i < 500; i++) {
      timings.record(startNanos, true);
      timings.record(startNanos - 1, true);
    }
    timings.addUnsent(500);
    assertThat(timings.missedPercent()).isEqualTo(50);
  }
}
