package tessera.cluster;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The batches that a primary has taken and not yet answered, wherever they wait: to be parsed, to
 * be flushed, or for a standby. A bound in bytes alone would let seconds of short patches pile up.
 */
final class Backlog {
  private static final Duration MAX_WAIT = Duration.ofMillis(250);

  /**
   * About two full flushes. So much is always let in: it keeps the writer busy while others are
   * refused, and one slow batch or a short stall then turns nobody away.
   */
  private static final long ALWAYS_ALLOWED_BYTES = 4 << 20;

  /** Compared by identity. */
  static final class Entry {
    private final long arrivedNanos;
    private final long costBytes;

    private Entry(long arrivedNanos, long costBytes) {
      this.arrivedNanos = arrivedNanos;
      this.costBytes = costBytes;
    }
  }

  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  private long costBytes;

  /** Whether the oldest batch has waited too long, with much more behind it. */
  boolean isStale(long nowNanos) {
    if (costBytes <= ALWAYS_ALLOWED_BYTES) {
      return false;
    }
    Entry oldest = entries.getFirst();
    return costBytes - oldest.costBytes > ALWAYS_ALLOWED_BYTES
        && nowNanos - oldest.arrivedNanos > MAX_WAIT.toNanos();
  }

  Entry add(byte[] body, long nowNanos) {
    Entry entry = new Entry(nowNanos, WriteBudget.costBytes(body));
    entries.add(entry);
    costBytes += entry.costBytes;
    return entry;
  }

  void remove(Entry entry) {
    entries.remove(entry);
    costBytes -= entry.costBytes;
  }
}
