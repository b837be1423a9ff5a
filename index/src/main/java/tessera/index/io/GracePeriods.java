package tessera.index.io;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells when all the readers that were at work at some moment have finished, so that what only they
 * could reach may be freed. A reader pays two atomic writes. Any thread.
 */
public final class GracePeriods {
  /** The visits that began between two {@linkplain #mark marks}. */
  public static final class Visit {
    private final AtomicInteger open = new AtomicInteger();

    private Visit() {}

    /** Call it once for each {@link #begin}. */
    public void end() {
      open.decrementAndGet();
    }
  }

  private volatile Visit current = new Visit();

  // These two are guarded by this object.
  private final Deque<Visit> earlier = new ArrayDeque<>();
  private long drainedMarks;

  private volatile long lastMark;

  /** A visit must be short, since it keeps memory from being freed. */
  public Visit begin() {
    while (true) {
      Visit visit = current;
      visit.open.incrementAndGet();
      if (visit.equals(current)) {
        return visit;
      }
      visit.end();
    }
  }

  /** Names the present moment, for {@link #haveEnded}. Marks count up from 1. */
  public synchronized long mark() {
    earlier.add(current);
    current = new Visit();
    lastMark = drainedMarks + earlier.size();
    return lastMark;
  }

  public long lastMark() {
    return lastMark;
  }

  /** Whether every visit that began before a mark has ended. */
  public synchronized boolean haveEnded(long mark) {
    while (!earlier.isEmpty() && earlier.getFirst().open.get() == 0) {
      earlier.removeFirst();
      drainedMarks++;
    }
    return drainedMarks >= mark;
  }
}
