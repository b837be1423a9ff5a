package tessera.server.http;

import java.time.Duration;

/** When a connection's client will have been too slow. */
final class ClientTimeout {
  /** The slowest transfer that is waited for: about 50 kB a second. */
  private static final long NANOS_PER_BYTE = 20_000;

  private final long periodNanos;
  private boolean running;
  private long patienceNanos;
  private long dueNanos;

  /** When {@link #dueNanos} last took account of pauses. */
  private long awakeNanos;

  ClientTimeout(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  long periodNanos() {
    return periodNanos;
  }

  void start(Duration patience) {
    start(patience, 0);
  }

  /** Starts, with further time for this many bytes. */
  void start(Duration patience, int bytes) {
    running = true;
    patienceNanos = patience.toNanos();
    awakeNanos = System.nanoTime();
    dueNanos = awakeNanos + patienceNanos + bytes * NANOS_PER_BYTE;
  }

  /** Bytes that arrive earn time, but never more than the patience: a trickle runs out too. */
  void credit(int bytes) {
    long now = excusePause();
    dueNanos = now + Math.min(patienceNanos, dueNanos - now + bytes * NANOS_PER_BYTE);
  }

  /** The server is the one being waited for. */
  void stop() {
    running = false;
  }

  /** Whether it was started over this long ago, and has had no credit. */
  boolean hasRunFor(Duration time) {
    return running && System.nanoTime() - (dueNanos - patienceNanos) > time.toNanos();
  }

  /** Call it once in each period. */
  boolean hasPassed() {
    return running && excusePause() - dueNanos > 0;
  }

  /**
   * A longer gap between two calls than their period explains is time in which this process stood
   * still, and for which the client is not to blame. Returns the time.
   */
  private long excusePause() {
    long now = System.nanoTime();
    dueNanos += Math.max(0, now - awakeNanos - 2 * periodNanos);
    awakeNanos = now;
    return now;
  }
}
