package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * What the long tries of searches that count far may take of the shoppers' threads: a quarter of
 * their time, and half of them at once. Where most searches count far, those are the shoppers, and
 * have no limit. Thread-safe. See journal/facet-floods.md.
 */
final class FarCounts {
  private static final int PART_OF_TIME = 4;
  private static final long MOST_OWED_NANOS_A_CORE = MILLISECONDS.toNanos(20);

  /** So many far counts are remembered, with the other searches between them. */
  private static final int REMEMBERED = 128;

  private final int cores;
  private final LongAdder newOthers = new LongAdder();
  private double others = REMEMBERED;
  private int running;
  private long owedNanos;
  private long owedAtNanos;

  FarCounts(int cores, long nowNanos) {
    this.cores = cores;
    this.owedAtNanos = nowNanos;
  }

  void recordOther() {
    newOthers.increment();
  }

  /** Whether one may have a long try, which must then be ended. */
  synchronized boolean beginLongTry(long nowNanos) {
    others += newOthers.sumThenReset() - others / REMEMBERED;
    long elapsedNanos = Math.max(0, nowNanos - owedAtNanos);
    owedNanos = Math.max(0, owedNanos - elapsedNanos * cores / PART_OF_TIME);
    owedAtNanos += elapsedNanos;
    boolean may =
        3 * others < REMEMBERED
            || (2 * running < cores && owedNanos < cores * MOST_OWED_NANOS_A_CORE);
    running += may ? 1 : 0;
    return may;
  }

  /**
   * @param excessNanos by which it outlasted a brief try
   */
  synchronized void endLongTry(long excessNanos) {
    running--;
    owedNanos = Math.min(owedNanos + Math.max(0, excessNanos), 2 * MOST_OWED_NANOS_A_CORE * cores);
  }
}
