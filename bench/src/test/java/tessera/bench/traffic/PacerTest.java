package tessera.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacerTest {
  private final Driver clock = new Driver(List.of(), Duration.ofSeconds(1));

  @Test
  void aTaskStartsWithoutWaitingForThoseBefore() throws Exception {
    CountDownLatch allStarted = new CountDownLatch(20);
    Pacer.Task awaitTheRest =
        (_, _) -> {
          allStarted.countDown();
          allStarted.await();
        };
    new Pacer(clock, 1000, 20, 20, awaitTheRest).join();
    assertThat(allStarted.getCount()).isZero();
  }

  @Test
  void aTaskThatStartsLateKeepsItsDueTime() throws Exception {
    long[] dueNanos = new long[3];
    Pacer.Task slow =
        (number, due) -> {
          dueNanos[(int) number] = due;
          Thread.sleep(50);
        };
    new Pacer(clock, 1000, 3, 1, slow).join();
    assertThat(dueNanos[2] - dueNanos[0]).isEqualTo(2_000_000);
  }

  @Test
  void aFailedTaskEndsTheRunAndIsReported() {
    Pacer.Task fail =
        (_, _) -> {
          throw new IllegalArgumentException("planted");
        };
    assertThatThrownBy(new Pacer(clock, 1000, Long.MAX_VALUE, 1, fail)::join).hasMessage("planted");
  }
}
