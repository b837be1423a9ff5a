package tessera.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Whether one queue of reads is sent more than it can answer, and which of them to refuse.
 *
 * <p>A pause or a burst makes a long queue too, but that one shrinks, and all of it is answered.
 * Shedding starts only when every read has waited too long for several windows, and the queue is no
 * shorter than it was. It ends soon after the last refusal. Not thread-safe.
 */
final class LoadShedder {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** A window is late if no read in it waited less than this. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(20);

  private static final int LATE_WINDOWS_IF_GROWING = 4;
  private static final int LATE_WINDOWS_AT_MOST = 20;

  /** While shedding, a read is let in if it can expect to wait less than this. */
  private static final long EXPECTED_WAIT_NANOS = MILLISECONDS.toNanos(15);

  /** While shedding, one that was let in is still refused if it has waited this long. */
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(100);

  private static final long CALM_NANOS = MILLISECONDS.toNanos(250);

  /** So soon after a refusal, a backlog is the same overload, and is not tolerated. */
  private static final long RELAPSE_NANOS = MILLISECONDS.toNanos(2000);

  /** A queue of so few is late because the machine is slow, and refusing would not repair that. */
  private static final int SHORT_QUEUE = 8;

  /** The shortest that the queue was in each of the last late windows, as a ring. */
  private final int[] shortestOfLate = new int[LATE_WINDOWS_IF_GROWING];

  private final LongSupplier toleratedNanos;
  private long tolerated = SHORT_QUEUE;
  private long windowStartNanos;
  private boolean late;
  private int shortest;
  private int answered;
  private int lateWindows;

  private boolean shedding;
  private long lastRefusalNanos;
  private long room = SHORT_QUEUE;

  LoadShedder(long nowNanos) {
    this(nowNanos, () -> 0);
  }

  /** A queue that can be answered within {@code toleratedNanos} does not start the shedding. */
  LoadShedder(long nowNanos, LongSupplier toleratedNanos) {
    this.toleratedNanos = toleratedNanos;
    lastRefusalNanos = nowNanos - RELAPSE_NANOS;
    windowStartNanos = nowNanos;
  }

  /** Whether a read may join a queue that holds so many. */
  boolean admits(int queued, long nowNanos) {
    advanceTo(nowNanos);
    return !refusesIf(queued >= room, nowNanos);
  }

  /** Whether to answer the read whose turn has come, with so many behind it. */
  boolean answers(long waitedNanos, int queued, long nowNanos) {
    advanceTo(nowNanos);
    if (refusesIf(waitedNanos > LONGEST_WAIT_NANOS && queued + 1 >= SHORT_QUEUE, nowNanos)) {
      return false;
    }
    answered++;
    late &= waitedNanos >= LATE_NANOS && queued >= tolerated;
    shortest = Math.min(shortest, queued);
    return true;
  }

  private boolean refusesIf(boolean excess, long nowNanos) {
    if (!shedding || !excess) {
      return false;
    }
    lastRefusalNanos = nowNanos;
    return true;
  }

  private void advanceTo(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    room = nextRoom(elapsedNanos);
    tolerated = nextTolerated(elapsedNanos, nowNanos);
    // A few reads that are being passed wait long in a short queue, so the mean must be long too.
    boolean isMeanLate = answered > 0 && shortest * elapsedNanos >= answered * LATE_NANOS;
    lateWindows = late && isMeanLate ? lateWindows + 1 : 0;
    shortestOfLate[lateWindows % shortestOfLate.length] = shortest;
    if (isStanding()) {
      shedding = true;
      lastRefusalNanos = nowNanos;
    } else if (nowNanos - lastRefusalNanos > CALM_NANOS) {
      shedding = false;
    }
    windowStartNanos = nowNanos;
    late = true;
    shortest = Integer.MAX_VALUE;
    answered = 0;
  }

  private long nextTolerated(long elapsedNanos, long nowNanos) {
    long nanos = toleratedNanos.getAsLong();
    if (nanos == 0 || nowNanos - lastRefusalNanos < RELAPSE_NANOS) {
      return SHORT_QUEUE;
    }
    // It falls slowly, since the pace is at its lowest just when the backlog grows.
    long byPace = answered * nanos / elapsedNanos;
    return Math.max(SHORT_QUEUE, Math.max(byPace, tolerated - Math.ceilDiv(tolerated, 32)));
  }

  private long nextRoom(long elapsedNanos) {
    long byPace = Math.max(SHORT_QUEUE, answered * EXPECTED_WAIT_NANOS / elapsedNanos);
    // Reads that come in clumps can empty a queue that has refused some. Its pace was then set by
    // its room, and to follow that pace would shrink both without end.
    boolean tooSmall = shedding && shortest == 0 && lastRefusalNanos - windowStartNanos > 0;
    return tooSmall ? Math.max(byPace, room + room / 4) : byPace;
  }

  private boolean isStanding() {
    int earliest = shortestOfLate[(lateWindows + 1) % shortestOfLate.length];
    return lateWindows >= LATE_WINDOWS_AT_MOST
        || (lateWindows >= LATE_WINDOWS_IF_GROWING && shortest >= earliest);
  }
}
