package tessera.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private static final int CAPACITY = 128;

  private final AtomicLong clock = new AtomicLong();
  private final AcceptQueue queue = new AcceptQueue(new PauseDetector(clock::get), CAPACITY);

  @Test
  void connectionsAreOldUntilTheQueueHasRunEmpty() {
    clock.addAndGet(Duration.ofSeconds(10).toNanos());
    for (int round = 0; round < 5; round++) {
      assertRound(AcceptQueue.ACCEPTS_PER_ROUND, 0);
      run(PauseDetector.PERIOD);
    }
    assertRound(1, 0);
    run(PauseDetector.PERIOD);
    assertRound(1, 1);
  }

  @Test
  void thoseThatFoundItFullAreAwaitedForAsLongAsThePauseLasted() {
    clock.addAndGet(Duration.ofSeconds(10).toNanos());
    assertRound(CAPACITY, 0);
    run(Duration.ofSeconds(11));
    assertRound(1, 0);
    run(Duration.ofSeconds(2));
    assertRound(1, 1);
  }

  private void assertRound(int connections, int pausesBefore) {
    for (int i = 0; i < connections; i++) {
      assertThat(queue.accept()).isEqualTo(pausesBefore);
    }
    queue.endRound();
  }

  private void run(Duration time) {
    for (long looks = time.dividedBy(PauseDetector.PERIOD); looks > 0; looks--) {
      clock.addAndGet(PauseDetector.PERIOD.toNanos());
      queue.look();
    }
  }
}
