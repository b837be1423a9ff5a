package tessera.kafka;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The default versions of one Kafka partition's records: a hybrid logical clock, in nanoseconds.
 *
 * <p>They rise with the offsets, whatever the timestamps are, and otherwise follow the timestamps,
 * which alone order a key's records in two partitions. No reading of the worker's clock goes into
 * one, so a record that is delivered again gets the version that it had.
 */
final class VersionClock {
  /** By default, a broker takes no timestamp that is further ahead. */
  static final Duration MAX_SKEW = Duration.ofHours(1);

  /** A later timestamp is in another unit, and counts as none. */
  static final long LATEST_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private static final long TICKS_PER_MILLI = 1_000_000;

  /** Keeps equal offsets of two partitions from looking like one record. */
  private static final long PARTITION_STRIDE = 10_007;

  private final long base;
  private final int partition;
  private long last;

  VersionClock(long base, int partition, long last) {
    this.base = base;
    this.partition = partition;
    this.last = last;
  }

  /** The version of the next record, which is also above {@code floor}. */
  long next(long offset, @Nullable Long timestampMillis, long floor) {
    long millis = millisOf(timestampMillis);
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

  long lastMillis() {
    return (last - base) / TICKS_PER_MILLI;
  }

  static long millisOf(@Nullable Long timestamp) {
    return timestamp == null || timestamp < 0 || timestamp > LATEST_MILLIS ? 0 : timestamp;
  }

  /** Whether a record had the stored version while it followed one that has since been removed. */
  static boolean wasRaisedTo(long version, long stored) {
    long raise = stored - version;
    return raise > 0 && raise <= MAX_SKEW.toNanos() && raise % TICKS_PER_MILLI == 0;
  }
}
