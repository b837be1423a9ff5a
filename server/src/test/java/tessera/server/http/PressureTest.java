package tessera.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PressureTest {
  private static final long MILLI = 1_000_000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long now;
  private final AtomicInteger idleLoops = new AtomicInteger(4);
  private final Pressure pressure = new Pressure(tasks::add, idleLoops, () -> now);

  @Test
  void aBurstIsWorkedOffWhole() {
    assertThat(admittedOf(4_000, MILLI / 10)).isEqualTo(4_000);
    assertThat(admittedOf(10, MILLI / 10)).isEqualTo(10);
    assertThat(admittedOf(4_000, MILLI / 10)).isEqualTo(4_000);
  }

  @Test
  void aStandingQueueIsCutToWhatFitsARoundUntilItHasGone() {
    assertThat(IntStream.range(0, 10).map(_ -> admittedOf(500, MILLI / 10)))
        .containsExactly(500, 500, 500, 500, 500, 50, 50, 50, 50, 50);
    assertThat(admittedOf(40, MILLI / 10)).isEqualTo(40);
    assertThat(admittedOf(500, MILLI / 10)).isEqualTo(500);
  }

  @Test
  void idlenessEndsAnOverload() {
    IntStream.range(0, 10).forEach(_ -> admittedOf(500, MILLI / 10));
    now += 1_000 * MILLI;
    assertThat(admittedOf(500, MILLI / 10)).isEqualTo(500);
  }

  @Test
  void aFewClientsOfASlowMachineAreNeverRefused() {
    assertThat(IntStream.range(0, 10).map(_ -> admittedOf(20, 50 * MILLI))).containsOnly(20);
  }

  @Test
  void onlyARequestThatHasWaitedIsToldOfIdleLoops() {
    pressure.admit();
    now += MILLI;
    assertThat(pressure.spareCores()).isZero();
    pressure.admit();
    assertThat(pressure.spareCores()).isEqualTo(3);
    tasks.remove().run();
    assertThat(pressure.spareCores()).isZero();
    assertThat(idleLoops).hasValue(4);
  }

  /** Runs one round, in which a refusal takes no time. */
  private int admittedOf(int requests, long nanosEach) {
    int admitted = 0;
    for (int i = 0; i < requests; i++) {
      if (pressure.admit()) {
        admitted++;
        now += nanosEach;
      }
    }
    tasks.remove().run();
    return admitted;
  }
}
