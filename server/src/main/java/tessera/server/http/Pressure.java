package tessera.server.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Whether one event loop is behind, and whether it is sent more than it can answer.
 *
 * <p>Its queue is in the kernel, out of sight. But a loop works in rounds, taking a request from
 * each socket that has one, so a request waits for about as long as a round lasts. One long round
 * is a burst or a pause, and is worked off. When every round has been long for a while the queue is
 * standing, and from then on each round refuses what it did not reach in time.
 */
final class Pressure {
  private static final long BEHIND_NANOS = MICROSECONDS.toNanos(250);
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(5);
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(250);

  /** A round of fewer is long because the machine is slow, and refusing would not mend that. */
  private static final int ALWAYS_ADMITTED = 32;

  private final Executor loop;
  private final AtomicInteger idleLoops;
  private final LongSupplier nanoTime;
  private int requests;
  private long roundStartNanos;
  private long roundEndNanos;
  private long calmNanos;

  /**
   * The loop must run its tasks between rounds.
   *
   * @param idleLoops how many of the server's loops are not in a round
   */
  Pressure(Executor loop, AtomicInteger idleLoops, LongSupplier nanoTime) {
    this.loop = loop;
    this.idleLoops = idleLoops;
    this.nanoTime = nanoTime;
    roundEndNanos = nanoTime.getAsLong();
    calmNanos = roundEndNanos;
  }

  /** Counts a request in this round, and says whether there is time to answer it. */
  boolean admit() {
    long now = nanoTime.getAsLong();
    if (requests++ == 0) {
      startRound(now);
    }
    return requests <= ALWAYS_ADMITTED
        || now - roundStartNanos < ROUND_NANOS
        || roundStartNanos - calmNanos < STANDING_NANOS;
  }

  /** How many loops are idle, if the request last admitted has had to wait, and otherwise 0. */
  int spareCores() {
    boolean behind = requests > 1 && nanoTime.getAsLong() - roundStartNanos > BEHIND_NANOS;
    return behind ? idleLoops.get() : 0;
  }

  private void startRound(long now) {
    idleLoops.decrementAndGet();
    boolean wasIdle = now - roundEndNanos > STANDING_NANOS;
    if (wasIdle || roundEndNanos - roundStartNanos < ROUND_NANOS) {
      calmNanos = now;
    }
    roundStartNanos = now;
    loop.execute(this::endRound);
  }

  private void endRound() {
    idleLoops.incrementAndGet();
    requests = 0;
    roundEndNanos = nanoTime.getAsLong();
  }
}
