package tessera.store.merge;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Keeps apart the records of merges that each retire much of the limit on pinned bytes. A burst of
 * them would pass that limit several times over before the next reclaim and checkpoint.
 */
final class MergeSpacing {
  private static final Duration APART = Duration.ofMillis(500);
  private static final int LIMIT_DIVISOR = 8;

  /** Under a low limit, every merge retires much of it. Only an index's largest are rare. */
  private static final int INDEX_DIVISOR = 16;

  private long largeBytes = Long.MAX_VALUE;
  private OptionalLong lastNanos = OptionalLong.empty();

  void review(long pinnedLimitBytes, long indexBytes) {
    largeBytes = Math.max(pinnedLimitBytes / LIMIT_DIVISOR, indexBytes / INDEX_DIVISOR);
  }

  boolean isTooSoon(long retiredBytes, long nowNanos) {
    return retiredBytes > largeBytes
        && lastNanos.isPresent()
        && nowNanos - lastNanos.getAsLong() < APART.toNanos();
  }

  void noteLogged(long retiredBytes, long nowNanos) {
    if (retiredBytes > largeBytes) {
      lastNanos = OptionalLong.of(nowNanos);
    }
  }
}
