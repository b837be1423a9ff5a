package tessera.cluster.write;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;
import tessera.store.env.DecayingSum;

/**
 * The batches that a primary has taken and not yet answered, wherever they wait: to be parsed, to
 * be flushed, or for a standby. A bound in bytes alone would let seconds of short patches pile up.
 */
final class WriteBacklog {
  private static final Duration MAX_WAIT = Duration.ofMillis(250);
  private static final Duration CALM_AFTER = Duration.ofSeconds(1);

  /**
   * About two full flushes. So much is always let in: it keeps the writer busy while others are
   * refused, and one slow batch or a short stall then turns nobody away.
   */
  private static final long ALWAYS_ALLOWED_BYTES = 4 << 20;

  /**
   * And so much for each further partition. A round waits for the slowest of them however little it
   * holds, so only large rounds keep them busy.
   */
  private static final long ALLOWED_BYTES_PER_PARTITION = 6 << 20;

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
  private final DecayingSum answeredBytes = new DecayingSum(MAX_WAIT);
  private final IntSupplier partitions;
  private long calmNanos = Long.MIN_VALUE;

  WriteBacklog(IntSupplier partitions) {
    this.partitions = partitions;
  }

  /**
   * Whether to refuse a batch now. A burst is let in until its oldest batch has waited too long.
   * From then on, until there is a calm, only so much is let in as has lately been answered in that
   * time. Going by age alone, a flood would be let in whole each time that the backlog had cleared.
   */
  boolean sheds(long nowNanos) {
    long behindBytes = entries.isEmpty() ? 0 : costBytes - entries.getFirst().costBytes;
    if (behindBytes
        <= ALWAYS_ALLOWED_BYTES + (partitions.getAsInt() - 1) * ALLOWED_BYTES_PER_PARTITION) {
      return false;
    }
    boolean stale = nowNanos - entries.getFirst().arrivedNanos > MAX_WAIT.toNanos();
    if (stale || (nowNanos < calmNanos && behindBytes > answeredBytes.at(nowNanos))) {
      calmNanos = nowNanos + CALM_AFTER.toNanos();
      return true;
    }
    return false;
  }

  Entry add(byte[] body, long nowNanos) {
    Entry entry = new Entry(nowNanos, WriteBudget.costBytes(body));
    entries.add(entry);
    costBytes += entry.costBytes;
    return entry;
  }

  /** Counts a batch again, as the newest, if it has been removed. */
  void restore(Entry entry) {
    if (entries.add(entry)) {
      costBytes += entry.costBytes;
    }
  }

  /** Safe to repeat. */
  void remove(Entry entry, long nowNanos) {
    if (entries.remove(entry)) {
      costBytes -= entry.costBytes;
      answeredBytes.add(entry.costBytes, nowNanos);
    }
  }
}
