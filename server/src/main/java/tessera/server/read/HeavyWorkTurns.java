package tessera.server.read;

/**
 * One piece of heavy work's turns on the {@link HeavyWorkLimiter}. Closing it gives up its core.
 */
final class HeavyWorkTurns implements AutoCloseable {
  private static final long TURN_NANOS = 1_000_000;

  /**
   * Left to itself, the kernel lets a thread run for milliseconds while an event loop that has
   * woken on its core waits. Java's thread priorities do nothing on Linux.
   */
  private static final long YIELD_NANOS = 100_000;

  /**
   * Work queues for a turn as if it had asked later, by as long as it has run. So the newest goes
   * first, and past this bound all take turns evenly, and none starves.
   */
  private static final long MOST_HANDICAP_NANOS = 20_000_000;

  private final HeavyWorkLimiter share;
  private final Runnable check;
  private final long startNanos;
  private final boolean isNew;
  private long waitedNanos;
  private int held;
  private long turnEndNanos;
  private long yieldNanos;

  /**
   * For work that is known to be long, though it comes in pieces.
   *
   * @param check ends a wait for a turn, by throwing
   */
  HeavyWorkTurns(HeavyWorkLimiter share, Runnable check, long nowNanos) {
    this(share, check, nowNanos, 0, /* isNew= */ false);
  }

  private HeavyWorkTurns(
      HeavyWorkLimiter share, Runnable check, long nowNanos, long graceNanos, boolean isNew) {
    this.share = share;
    this.check = check;
    this.isNew = isNew;
    startNanos = nowNanos;
    turnEndNanos = nowNanos + graceNanos;
    yieldNanos = turnEndNanos;
  }

  /** It runs freely within its grace, in case it turns out not to be heavy. */
  static HeavyWorkTurns ofSearch(
      HeavyWorkLimiter share, Runnable check, long nowNanos, long graceNanos, boolean isNew) {
    return new HeavyWorkTurns(share, check, nowNanos, graceNanos, isNew);
  }

  /** The time since it began, less its waits for turns. */
  long workedNanos(long nowNanos) {
    return nowNanos - startNanos - waitedNanos;
  }

  /** Call it often. It waits while others have their turns. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency rests on it.
  void giveWay(long nowNanos) {
    if (nowNanos - yieldNanos < 0) {
      return;
    }
    if (nowNanos - turnEndNanos < 0) {
      Thread.yield();
    } else {
      long handicapNanos =
          isNew ? Math.min(workedNanos(nowNanos), MOST_HANDICAP_NANOS) : MOST_HANDICAP_NANOS;
      int given = held;
      held = 0; // A wait that fails ends with none.
      held = share.takeTurn(given, nowNanos, handicapNanos, check);
      turnEndNanos = System.nanoTime() + TURN_NANOS;
    }
    long resumedNanos = System.nanoTime();
    waitedNanos += resumedNanos - nowNanos;
    yieldNanos = resumedNanos + YIELD_NANOS;
  }

  @Override
  public void close() {
    share.release(held);
    held = 0;
  }
}
