package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import tessera.index.Refusal;
import tessera.server.http.ReadQueue;

/**
 * Limits how many searches one gatherer has out among the partitions. The others wait here, and are
 * shed here, before they have cost any partition. Thread-safe.
 *
 * <p>The limit is a congestion window. It shrinks by a part while the busiest node of the row has
 * more asks than it needs, and otherwise grows by one, so the gatherers come to equal shares. See
 * journal/shedding-at-the-gatherer.md.
 */
final class GatherAdmission {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(50);
  private static final double SHRINK = 0.85;

  /** The news is late, so pressure that falls to this part in a step needs no more help. */
  private static final double DRAINING = 0.9;

  private static final double MOST_FOR_BACKLOG = 3;

  /** Under this pressure the row is far from full, and the window grows by a part too. */
  private static final double SLACK = 0.25;

  /** So it does when the row has not been full for this long. */
  private static final long CALM_NANOS = SECONDS.toNanos(2);

  private static final double GROWTH_WITH_SLACK = 1.25;

  /** A window grows past this only while it is used, which bounds the start of a flood. */
  private static final int UNUSED_WINDOW = 32;

  /** This alone holds if the network is full, and not the partitions. */
  private static final int LARGEST_WINDOW = 256;

  /** A request that began any later might pass its deadline when most of its work was done. */
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(4);

  /** Of many partitions, one is often just too slow for a second or two. That passes by itself. */
  private static final long TOLERATED_BACKLOG_NANOS = MILLISECONDS.toNanos(400);

  /** Sooner than on a loop, since its asks are still to come. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(12);

  // A spell that lasts so long, with no such break, is an overload.
  private static final long LONGEST_SPELL_NANOS = MILLISECONDS.toNanos(3500);
  private static final long BREAK_NANOS = SECONDS.toNanos(1);

  private final DoubleSupplier pressure;
  private final LongSupplier clock;
  private final ReadQueue waiting;
  private double window = UNUSED_WINDOW;
  private double lastPressure;
  private int out;
  private int mostOutInStep;
  private long stepNanos;
  private long shrunkNanos;
  private long spellNanos;
  private boolean isAdmitting;

  /**
   * @param pressure over 1 while the row is full
   */
  GatherAdmission(DoubleSupplier pressure, LongSupplier clock) {
    this.pressure = pressure;
    this.clock = clock;
    this.stepNanos = clock.getAsLong();
    this.shrunkNanos = stepNanos;
    this.waiting = new ReadQueue(stepNanos, LATE_NANOS, this::toleratedNanos);
  }

  /** For a request that has so many searches out at a time. */
  synchronized Turn join(int searches) {
    var turn = new Turn(searches, clock.getAsLong());
    if (!waiting.offer(new ReadQueue.Entry(turn.arrivedNanos, turn::begin, turn::shed))) {
      turn.shed();
    }
    admit(turn.arrivedNanos);
    return turn;
  }

  /** Whether a request would have to wait. */
  synchronized boolean isFull() {
    return out >= window;
  }

  /** Whether the row has time for work that may be wasted. */
  boolean hasSlack() {
    return !isFull() && pressure.getAsDouble() < SLACK;
  }

  private long toleratedNanos() {
    return spellNanos > LONGEST_SPELL_NANOS && stepNanos - shrunkNanos <= BREAK_NANOS
        ? 0
        : TOLERATED_BACKLOG_NANOS;
  }

  private void admit(long nowNanos) {
    if (isAdmitting) {
      return;
    }
    isAdmitting = true;
    try {
      resize(nowNanos);
      for (Runnable next; out < window && (next = waiting.take(nowNanos)) != null; ) {
        next.run();
      }
    } finally {
      isAdmitting = false;
    }
  }

  private void resize(long nowNanos) {
    long steps = (nowNanos - stepNanos) / STEP_NANOS;
    if (steps == 0) {
      return;
    }
    double now = pressure.getAsDouble();
    if (now <= 1) {
      boolean hasSlack = now < SLACK || nowNanos - shrunkNanos > CALM_NANOS;
      // The longest backlog gains most, or one gatherer would shed while the others had none.
      double more = 1 + Math.min(MOST_FOR_BACKLOG, waiting.size() / window / 2);
      double grown = (window + steps * more) * (hasSlack ? GROWTH_WITH_SLACK : 1);
      double used = Math.max(2 * mostOutInStep, window - steps);
      window = Math.min(grown, Math.clamp(used, UNUSED_WINDOW, LARGEST_WINDOW));
    } else if (now > DRAINING * lastPressure) {
      window = Math.max(1, Math.min(window, mostOutInStep) * SHRINK);
      spellNanos = nowNanos - shrunkNanos > BREAK_NANOS ? 0 : spellNanos + nowNanos - shrunkNanos;
      shrunkNanos = nowNanos;
    }
    lastPressure = now;
    stepNanos = nowNanos;
    mostOutInStep = out;
  }

  /** One request's place. Close it when the request ends, whether or not it began. */
  final class Turn implements AutoCloseable {
    /** Fails if the request is shed. What depends on it runs under a lock, and must be brief. */
    final CompletableFuture<Turn> begun = new CompletableFuture<>();

    private final int searches;
    private final long arrivedNanos;
    private boolean isOut;

    private Turn(int searches, long arrivedNanos) {
      this.searches = searches;
      this.arrivedNanos = arrivedNanos;
    }

    private void begin() {
      if (clock.getAsLong() - arrivedNanos > LONGEST_WAIT_NANOS) {
        shed();
      } else if (!begun.isDone()) {
        isOut = true;
        out += searches;
        mostOutInStep = Math.max(mostOutInStep, out);
        begun.complete(this);
      }
    }

    private void shed() {
      begun.completeExceptionally(
          Refusal.Code.OVERLOADED.because(
              "the partitions are sent more reads than they can answer"));
    }

    /** Safe to repeat. */
    @Override
    public void close() {
      synchronized (GatherAdmission.this) {
        begun.cancel(false);
        if (isOut) {
          isOut = false;
          out -= searches;
          admit(clock.getAsLong());
        }
      }
    }
  }
}
