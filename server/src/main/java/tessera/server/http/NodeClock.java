package tessera.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A clock that only this process has, and that never goes back. It has a name, so a deadline that
 * was reckoned from it cannot be judged by another, as it could be behind a balancer. Thread-safe.
 */
final class NodeClock {
  private static final String READING = "Tessera-Clock";
  static final String DEADLINES = "Tessera-Clock-Deadline";

  private final String prefix = HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12) + "=";
  private final LongSupplier elapsedNanos;
  private final long startNanos;

  NodeClock(LongSupplier elapsedNanos) {
    this.elapsedNanos = elapsedNanos;
    this.startNanos = elapsedNanos.getAsLong();
  }

  long millis() {
    return NANOSECONDS.toMillis(elapsedNanos.getAsLong() - startNanos);
  }

  Response addReadingTo(Response response) {
    return response.withHeader(READING, prefix + millis());
  }

  /** Of a request's {@link #DEADLINES}, the one by this clock. If they lack it, it has passed. */
  long deadlineIn(List<String> deadlines) {
    try {
      return deadlines.stream()
          .filter(deadline -> deadline.startsWith(prefix))
          .mapToLong(deadline -> Long.parseLong(deadline.substring(prefix.length())))
          .min()
          .orElse(deadlines.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE);
    } catch (NumberFormatException e) {
      throw INVALID_REQUEST.because(DEADLINES + ": must be a list of NAME=MILLISECONDS");
    }
  }
}
