package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.SearchProfile;
import tessera.store.id.Token;

/** Logs the searches that ran for long, but never so many that they flood the log. Thread-safe. */
final class SlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(50);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REQUEST_CHARS = 2000;

  private long nextLineNanos = System.nanoTime();
  private int unlogged;

  /** A search that only waited is not the cause of its slowness, and is left out. */
  void record(
      ReadWork work,
      Token snapshot,
      long workedNanos,
      long totalNanos,
      boolean answered,
      SearchProfile profile) {
    if (workedNanos < SLOW_NANOS) {
      return;
    }
    int passedOver = takeLine();
    if (passedOver >= 0) {

      LOG.warn(
          "Slow search, {} after running for {} ms of {} ms in snapshot {}, profile {} ({} others not logged): {}",
          answered ? "answered" : "stopped",
          NANOSECONDS.toMillis(workedNanos),
          NANOSECONDS.toMillis(totalNanos),
          snapshot.seq(),
          profile.toString(),
          passedOver,
          excerptOf(work));
    }
  }

  static String excerptOf(ReadWork work) {
    String request = work.toString();
    return request.length() <= MAX_REQUEST_CHARS
        ? request
        : request.substring(0, MAX_REQUEST_CHARS) + "...";
  }

  /** How many searches have had no line since the last, or -1 if this one is to have none. */
  synchronized int takeLine() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextLineNanos < 0) {
      unlogged++;
      return -1;
    }
    nextLineNanos = nowNanos + INTERVAL_NANOS;
    int passedOver = unlogged;
    unlogged = 0;
    return passedOver;
  }
}
