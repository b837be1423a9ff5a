package tessera.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ThreadLocalRandom;

/** The pauses between rounds in which every node failed: growing, and unlike other clients'. */
final class Backoff {
  private static final long MAX_NANOS = MILLISECONDS.toNanos(500);

  private long boundNanos = MILLISECONDS.toNanos(10);

  long nextNanos() {
    boundNanos = Math.min(2 * boundNanos, MAX_NANOS);
    return ThreadLocalRandom.current().nextLong(boundNanos / 2, boundNanos);
  }
}
