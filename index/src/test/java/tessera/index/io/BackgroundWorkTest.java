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
      assertThat(pausesOf(inBackground)).isPositive();
      assertThat(pausesOf(BackgroundWorkTest::work)).isZero();
    } finally {
      BackgroundWork.setBacklog(false);
    }
    assertThat(pausesOf(inBackground)).isZero();
  }

  @Test
  void aJobThatIsWaitedForNeverPauses() {
    BackgroundWork.setBacklog(true);
    try {
      Runnable urgent =
          () ->
              BackgroundWork.call(
                  () -> {
                    work();
                    return STEPS;
                  },
                  () -> true);
      assertThat(pausesOf(urgent)).isZero();
    } finally {
      BackgroundWork.setBacklog(false);
    }
  }

  @Test
  void jobsThatPauseTogetherPayOnce() {
    var credit = new BackgroundWork.Credit(0);
    credit.earn(30);
    credit.spend(0, 20);
    credit.spend(5, 29);
    credit.spend(10, 25);
    assertThat(credit.isLeft()).isTrue();
    credit.spend(100, 101);
    assertThat(credit.isLeft()).isFalse();
  }

  @Test
  void noAmountOfWorkEarnsALongerPauseThanTheMost() {
    var credit = new BackgroundWork.Credit(0);
    credit.earn(10 * BackgroundWork.Credit.MAX_NANOS);
    credit.spend(0, BackgroundWork.Credit.MAX_NANOS);
    assertThat(credit.isLeft()).isFalse();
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
