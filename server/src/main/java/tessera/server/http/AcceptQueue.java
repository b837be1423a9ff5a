package tessera.server.http;

import java.time.Duration;

/**
 * Tells which new connections a pause may have held up: those in the kernel's queue, and those that
 * found it full and come when TCP tries again. Belongs to the accepting thread.
 */
final class AcceptQueue {
  /** Each is an open file before it can be turned away. */
  static final int ACCEPTS_PER_ROUND = 16;

  /** TCP doubles its wait, so the next try comes within the time already waited and one second. */
  private static final Duration RETRY_MARGIN = Duration.ofSeconds(2);

  /** Linux gives a connection up after a wait of this length. */
  private static final Duration LONGEST_RETRY = Duration.ofSeconds(64);

  private final PauseDetector pauses;
  private final int capacity;
  private int pausesAtLook;

  /** The pauses whose connections have all been taken. */
  private int pausesCleared;

  private int acceptedSincePause;
  private int acceptedInRound;

  /** Whether the last round since the last look may have left connections in the queue. */
  private boolean isBacklogged;

  AcceptQueue(PauseDetector pauses, int capacity) {
    this.pauses = pauses;
    this.capacity = capacity;
  }

  /** Counts a connection, and returns how many pauses are sure to have come before it. */
  int accept() {
    acceptedInRound++;
    if (pauses.count() != pausesCleared) {
      acceptedSincePause = Math.min(acceptedSincePause + 1, capacity);
    }
    return pausesCleared;
  }

  void endRound() {
    isBacklogged = acceptedInRound >= ACCEPTS_PER_ROUND;
    acceptedInRound = 0;
  }

  /** Call it at intervals, with a poll of the listening socket between any two calls. */
  void look() {
    int count = pauses.count();
    if (count == pausesAtLook && !isBacklogged && !awaitsRetries()) {
      pausesCleared = count;
      acceptedSincePause = 0;
    }
    pausesAtLook = count;
    isBacklogged = false;
  }

  private boolean awaitsRetries() {
    long waitNanos = Math.min(pauses.lastLengthNanos(), LONGEST_RETRY.toNanos());
    return acceptedSincePause == capacity
        && pauses.nanosSinceLast() < waitNanos + RETRY_MARGIN.toNanos();
  }
}
