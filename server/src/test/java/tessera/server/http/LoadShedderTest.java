package tessera.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One loop and its queue, in simulated time, under arrivals at random. */
class LoadShedderTest {
  private static final long MILLI = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LoadShedder shedder = new LoadShedder(0);
  private final Queue<Long> queue = new ArrayDeque<>();
  private long searchNanos = 100_000;
  private long now;
  private long nextArrival;
  private int inTime;
  private int late;
  private int refusedAtOnce;
  private int refusedLater;

  @ParameterizedTest
  @CsvSource({"0.5, 150", "0.5, 1500", "0.8, 300", "0.9, 150"})
  void aPauseIsWorkedOffWithNoRefusal(double load, int pauseMillis) {
    run(load, 1000);
    for (int i = 0; i < 10; i++) {
      now += pauseMillis * MILLI;
      run(load, 4000);
    }
    assertThat(late).isPositive();
    assertThat(refusedAtOnce + refusedLater).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.48, 2000", "0.6, 200"})
  void aRushOfDoubleTheRateRefusesNothing(double load, int rushMillis) {
    for (int i = 0; i < 10; i++) {
      run(load, 2000);
      run(2 * load, rushMillis);
    }
    assertThat(refusedAtOnce + refusedLater).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1.1, 50000", "2, 50000", "5, 50000", "2, 800000", "5, 800000"})
  void theExcessIsRefusedAtOnceAndTheRestAnsweredInTime(double load, long nanosEach) {
    searchNanos = nanosEach;
    run(0.5, 1000);
    run(load, 1000);
    inTime = late = refusedAtOnce = refusedLater = 0;
    run(load, 5000);
    assertThat((double) inTime).isGreaterThan(0.97 * 5000 * MILLI / (double) searchNanos);
    assertThat(late + refusedLater).isZero();
    assertThat(refusedAtOnce).isPositive();

    run(0.7, 1000);
    refusedAtOnce = 0;
    now += 100 * MILLI;
    run(0.7, 1000);
    assertThat(refusedAtOnce + refusedLater).as("a pause, a second after it has ended").isZero();
  }

  @Test
  void anExcessThatComesInClumpsStillKeepsTheLoopBusy() {
    run(3, 1000);
    inTime = 0;
    for (int clump = 0; clump < 200; clump++) {
      long end = now + 30 * MILLI;
      for (int i = 0; i < 1000; i++) {
        arrive();
      }
      while (now < end && !queue.isEmpty()) {
        answerOne();
      }
      now = Math.max(now, end);
    }
    assertThat(inTime).as("of the 60,000 that there was time for").isGreaterThan(40_000);
  }

  @ParameterizedTest
  @CsvSource({"8, 50000000", "150, 100000"})
  void aFewClientsOrAShortWaitIsNeverRefused(int clients, long nanosEach) {
    searchNanos = nanosEach;
    for (int i = 0; i < 100_000; i++) {
      while (queue.size() + refusedAtOnce < clients) {
        arrive();
      }
      answerOne();
    }
    assertThat(refusedAtOnce + refusedLater).isZero();
  }

  /** The load is a share of capacity. What arrived in a pause is first seen when that ends. */
  private void run(double load, int millis) {
    for (long end = now + millis * MILLI; now < end; ) {
      while (nextArrival <= now) {
        arrive();
        nextArrival += (long) (random.nextExponential() * (double) searchNanos / load);
      }
      if (queue.isEmpty()) {
        now = nextArrival;
      } else {
        answerOne();
      }
    }
  }

  private void arrive() {
    if (shedder.admits(queue.size(), now)) {
      queue.add(now);
    } else {
      refusedAtOnce++;
    }
  }

  private void answerOne() {
    long waitedNanos = now - queue.remove();
    if (!shedder.answers(waitedNanos, queue.size(), now)) {
      refusedLater++;
      return;
    }
    now += searchNanos;
    if (waitedNanos + searchNanos <= 50 * MILLI) {
      inTime++;
    } else {
      late++;
    }
  }
}
