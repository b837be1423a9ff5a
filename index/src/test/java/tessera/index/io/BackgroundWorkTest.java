package tessera.index.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundWorkTest {
  private static final int STEPS = 20;

  @Test
  @Timeout(60)
  void onlyABackgroundJobPausesAndOnlyWhileReadsAreQueuedYetItEnds() {
    Runnable inBackground = () -> BackgroundWork.run(BackgroundWorkTest::work);
    BackgroundWork.setBacklog(true);
    try {
      assertThat(pausesOf(inBackground)).isGreaterThanOrEqualTo(STEPS - 1);
      assertThat(pausesOf(BackgroundWorkTest::work)).isZero();
    } finally {
      BackgroundWork.setBacklog(false);
    }
    assertThat(pausesOf(inBackground)).isZero();
  }

  private static void work() {
    for (int step = 0; step < STEPS; step++) {
      for (long start = System.nanoTime(); System.nanoTime() - start < 500_000; ) {
        Thread.onSpinWait();
      }
      BackgroundWork.giveWay();
    }
  }

  private static long pausesOf(Runnable job) {
    long before = waits();
    job.run();
    return waits() - before;
  }

  private static long waits() {
    return ManagementFactory.getThreadMXBean()
        .getThreadInfo(Thread.currentThread().threadId())
        .getWaitedCount();
  }
}
