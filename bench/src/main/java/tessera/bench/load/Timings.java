package tessera.bench.load;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.HdrHistogram.SynchronizedHistogram;

/** How long one kind of request took, from its due time, if that fell in the measured window. */
public final class Timings {
  private static final int SIGNIFICANT_DIGITS = 3;

  /** The part of a run that counts, by {@link System#nanoTime}. */
  public record Window(long startNanos, long endNanos) {
    /** For a run that has no warm-up and no set end. */
    public static Window fromNow() {
      long now = System.nanoTime();
      return new Window(now, now + Long.MAX_VALUE);
    }

    public boolean holds(long nanos) {
      return nanos - startNanos >= 0 && nanos - endNanos < 0;
    }
  }

  /**
   * Of the answers in a short while. The times are of those served, or NaN if none was. Counts can
   * be added up over seconds and drivers, as percentiles cannot.
   */
  public record Recent(
      long refused, long over20Millis, double p50Millis, double p99Millis, double maxMillis) {}

  private final Window window;
  private final Histogram servedNanos = new SynchronizedHistogram(SIGNIFICANT_DIGITS);
  private final Histogram refusedNanos = new SynchronizedHistogram(SIGNIFICANT_DIGITS - 1);
  private final LongAdder everServed = new LongAdder();
  private final Recorder recentNanos = new Recorder(SIGNIFICANT_DIGITS - 1);
  private final LongAdder recentlyRefused = new LongAdder();
  private final Histogram takenNanos = new Histogram(SIGNIFICANT_DIGITS - 1);
  private long takenRefusals;
  private final LongAdder unsent = new LongAdder();

  public Timings(Window window) {
    this.window = window;
  }

  /** The answer has just come. */
  public void record(long dueNanos, boolean served) {
    record(dueNanos, System.nanoTime(), served);
  }

  public void record(long dueNanos, long answeredNanos, boolean served) {
    long nanos = Math.max(0, answeredNanos - dueNanos);
    if (served) {
      everServed.increment();
      recentNanos.recordValue(nanos);
    } else {
      recentlyRefused.increment();
    }
    if (window.holds(dueNanos)) {
      (served ? servedNanos : refusedNanos).recordValue(nanos);
    }
  }

  /** At the end: those that were due in the window, and never sent, are misses too. */
  public void addUnsent(long count) {
    unsent.add(count);
  }

  /** Served so far, in the window or not. */
  public long everServed() {
    return everServed.sum();
  }

  /** Served in the window. */
  public long served() {
    return servedNanos.getTotalCount();
  }

  public long servedWithin(Duration time) {
    return servedNanos.getCountBetweenValues(0, time.toNanos());
  }

  /** The answers since the last call. */
  public Recent takeRecent() {
    Histogram nanos = recentNanos.getIntervalHistogram();
    long refused = recentlyRefused.sumThenReset();
    takenNanos.add(nanos);
    takenRefusals += refused;
    return summarize(nanos, refused);
  }

  /** All that {@link #takeRecent} has given since the last call, as one. On that one's thread. */
  public Recent takeRecentsTogether() {
    Recent together = summarize(takenNanos, takenRefusals);
    takenNanos.reset();
    takenRefusals = 0;
    return together;
  }

  private static Recent summarize(Histogram nanos, long refused) {
    return new Recent(
        refused,
        nanos.getTotalCount() - nanos.getCountBetweenValues(0, Duration.ofMillis(20).toNanos()),
        millisAt(nanos, 50),
        millisAt(nanos, 99),
        millisAt(nanos, 100));
  }

  public double missedPercent() {
    long misses = refusedNanos.getTotalCount() + unsent.sum();
    return 100.0 * (double) misses / (double) (misses + served());
  }

  /** A miss is slower than anything, so this is infinite if the percentile falls among them. */
  public double millisAt(double percentile) {
    if (missedPercent() > 100 - percentile) {
      return Double.POSITIVE_INFINITY;
    }
    return servedMillisAt(percentile * 100 / (100 - missedPercent()));
  }

  public double servedMillisAt(double percentile) {
    return millisAt(servedNanos, percentile);
  }

  public double refusedMillisAt(double percentile) {
    return millisAt(refusedNanos, percentile);
  }

  /** Of those served. */
  public double meanMicros() {
    return servedNanos.getMean() / 1e3;
  }

  public double microsAt(double percentile) {
    return 1e3 * millisAt(percentile);
  }

  private static double millisAt(Histogram nanos, double percentile) {
    return nanos.getTotalCount() == 0 ? Double.NaN : nanos.getValueAtPercentile(percentile) / 1e6;
  }
}
