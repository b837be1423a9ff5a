package tessera.server.read;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.secrets.ApiKey;
import tessera.server.http.Exchange;
import tessera.server.http.Response;

/** What is noted of clients' searches as they are answered. Thread-safe. */
public final class SearchLog {
  public static final Duration USUAL_THRESHOLD = Duration.ofMillis(250);
  private static final Logger LOG = LoggerFactory.getLogger(SearchLog.class);
  private static final Pattern TRACEPARENT =
      Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");

  private final LongAdder unmatched = new LongAdder();
  private final LongAdder shared = new LongAdder();
  private final SlowLog lines = new SlowLog();
  private volatile long thresholdNanos = USUAL_THRESHOLD.toNanos();

  public void setThreshold(Duration threshold) {
    thresholdNanos = threshold.toNanos();
  }

  /** How many searches have matched nothing. */
  public long unmatched() {
    return unmatched.sum();
  }

  /** How many requests were given the answer of an identical one. */
  public long shared() {
    return shared.sum();
  }

  void recordShared(int unmatchedCount) {
    shared.increment();
    unmatched.add(unmatchedCount);
  }

  void record(Exchange exchange, Pages pages, String code, long elapsedNanos) {
    if (pages.unmatched() > 0 && code.equals(Response.OK)) {
      unmatched.add(pages.unmatched());
    }
    int passedOver = elapsedNanos < thresholdNanos ? -1 : lines.takeLine();
    if (passedOver >= 0) {
      ApiKey key = exchange.key();
      LOG.warn(
          "Slow request, {} after {} ms, key {}, traceparent {} ({} others not logged): {}",
          code,
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
          key == null ? "-" : key.name(),
          exchange.headers("traceparent").stream()
              .filter(TRACEPARENT.asMatchPredicate())
              .findFirst()
              .orElse("-"),
          passedOver,
          SlowLog.excerptOf(pages));
    }
  }
}
