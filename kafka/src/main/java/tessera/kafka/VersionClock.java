package tessera.kafka;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The default versions of one Kafka partition's records: a hybrid logical clock, in nanoseconds.
 *
 * <p>They rise with the offsets, whatever the timestamps are, and otherwise follow the timestamps,
 * which alone order a key's records in two partitions. No reading of the worker's clock goes into
 * one, so a record that is delivered again gets the version that it had.
 */
final class VersionClock {
  /** A timestamp further ahead would put its partition before all others until that time. */
  static final Duration MAX_SKEW = Duration.ofMinutes(5);

  private static final long TICKS_PER_MILLI = 1_000_000;

  /** Keeps equal offsets of two partitions from looking like one record. */
  private static final long PARTITION_STRIDE = 10_007;

  private final long base;
  private final int partition;
  private final long latestMillis;
  private long last;

  VersionClock(long base, int partition, long nowMillis, long last) {
    this.base = base;
    this.partition = partition;
    this.latestMillis = nowMillis + MAX_SKEW.toMillis();
    this.last = last;
  }

  /** The version of the next record, which is also above {@code floor}. */
  long next(long offset, @Nullable Long timestampMillis, long floor) {
    long millis = timestampMillis == null || timestampMillis > latestMillis ? 0 : timestampMillis;
    long ticks = (offset + partition * PARTITION_STRIDE) % TICKS_PER_MILLI;
    // 0.4.0 wrote the offset itself.
    long own = Math.addExact(base, Math.max(offset, millis * TICKS_PER_MILLI + ticks));
    long behindMillis = Math.floorDiv(Math.max(last, floor) - own, TICKS_PER_MILLI) + 1;
    last = Math.addExact(own, Math.max(0, behindMillis) * TICKS_PER_MILLI);
    return last;
  }

  long last() {
    return last;
  }

  /** Whether a record had the stored version while it followed one that has since been removed. */
  static boolean wasRaisedTo(long version, long stored) {
    long raise = stored - version;
    return raise > 0 && raise <= MAX_SKEW.toNanos() && raise % TICKS_PER_MILLI == 0;
  }
}
