package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.HdrHistogram.SynchronizedHistogram;

/** How long one kind of request took, from its due time, if that fell in the measured window. */
final class Timings {
  private static final int SIGNIFICANT_DIGITS = 3;

  /** The part of a run that counts, by {@link System#nanoTime}. */
  record Window(long startNanos, long endNanos) {
    boolean holds(long nanos) {
      return nanos - startNanos >= 0 && nanos - endNanos < 0;
    }
  }

  private final Window window;
  private final Histogram servedMicros = new SynchronizedHistogram(SIGNIFICANT_DIGITS);
  private final Histogram refusedMicros = new SynchronizedHistogram(SIGNIFICANT_DIGITS);
  private final LongAdder everServed = new LongAdder();
  private final Recorder recentMicros = new Recorder(SIGNIFICANT_DIGITS - 1);
  private final LongAdder recentlyRefused = new LongAdder();
  private long unsent;

  Timings(Window window) {
    this.window = window;
  }

  /** The answer has just come. */
  void record(long dueNanos, boolean served) {
    long micros = NANOSECONDS.toMicros(System.nanoTime() - dueNanos);
    if (served) {
      everServed.increment();
      recentMicros.recordValue(micros);
    } else {
      recentlyRefused.increment();
    }
    if (window.holds(dueNanos)) {
      (served ? servedMicros : refusedMicros).recordValue(micros);
    }
  }

  /** At the end: those that were due in the window, and never sent, are misses too. */
  void addUnsent(long count) {
    unsent += count;
  }

  /** Served so far, in the window or not. */
  long everServed() {
    return everServed.sum();
  }

  /** Served in the window. */
  long served() {
    return servedMicros.getTotalCount();
  }

  /** The answers since the last call. */
  Moment.Times takeRecent() {
    Histogram micros = recentMicros.getIntervalHistogram();
    return new Moment.Times(
        recentlyRefused.sumThenReset(),
        millisAt(micros, 50),
        millisAt(micros, 99),
        millisAt(micros, 100));
  }

  double missedPercent() {
    return 100.0 * (double) misses() / (double) (misses() + servedMicros.getTotalCount());
  }

  /** A miss is slower than anything, so this is infinite if the percentile falls among them. */
  double millisAt(double percentile) {
    if (missedPercent() > 100 - percentile) {
      return Double.POSITIVE_INFINITY;
    }
    return servedMillisAt(percentile * 100 / (100 - missedPercent()));
  }

  double servedMillisAt(double percentile) {
    return millisAt(servedMicros, percentile);
  }

  double refusedMillisAt(double percentile) {
    return millisAt(refusedMicros, percentile);
  }

  private long misses() {
    return refusedMicros.getTotalCount() + unsent;
  }

  private static double millisAt(Histogram micros, double percentile) {
    return micros.getTotalCount() == 0 ? Double.NaN : micros.getValueAtPercentile(percentile) / 1e3;
  }
}
