package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.function.LongPredicate;

/**
 * Chooses the thread for a search. One that looks cheap is tried on the event loop. If it outlasts
 * its slice it starts again among the {@link LongSearches}, where heavy ones go at once.
 */
final class SearchScheduler implements AutoCloseable {
  /** Unwinds a search that may not go on where it is. */
  private static final class OutOfTime extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutOfTime() {
      super(null, null, false, false);
    }
  }

  /** A search that looked light takes no turns until it has run this long. */
  private static final long LIGHT_NANOS = MILLISECONDS.toNanos(10);

  /** So many searches of one request share one slice. */
  private static final int SEARCHES_PER_SLICE = 8;

  private final long leastSliceNanos;
  private final ReadLimits limits;
  private final HeavyShare share;
  private final LongSearches longSearches;
  private final SlowLog slowLog = new SlowLog();

  SearchScheduler(ReadLimits limits, HeavyShare share) {
    this.limits = limits;
    this.leastSliceNanos = limits.loopSlice().toNanos();
    this.share = share;
    this.longSearches = new LongSearches(limits.threads(), limits.queuedSearches());
  }

  /** Call it on an event loop, within {@link Read#run}. */
  void answer(Read read, Pages pages) {
    long startNanos = System.nanoTime();
    if (pages.isHeavy()) {
      longSearches.submit(0, new LongSearch(read, pages, startNanos, 0));
    } else if (!answerOnLoop(read, pages, startNanos)) {
      longSearches.submit(0, new LongSearch(read, pages, startNanos, LIGHT_NANOS));
    }
  }

  private boolean answerOnLoop(Read read, Pages pages, long startNanos) {
    Workspace workspace = Workspace.ofThisThread();
    Slice slice = workspace.slice();
    long sliceNanos =
        slice.nanos(leastSliceNanos) * Math.ceilDiv(pages.count(), SEARCHES_PER_SLICE);
    boolean answered = answerWhile(read, pages, workspace, now -> now - startNanos <= sliceNanos);
    long heldNanos = Math.min(sliceNanos, System.nanoTime() - startNanos);
    slice.record(heldNanos / Math.max(1, pages.count()));
    share.recordShopper(heldNanos);
    return answered;
  }

  /** Answers the read, or returns false once it may not go on at the time given to the test. */
  private static boolean answerWhile(
      Read read, Pages pages, Workspace workspace, LongPredicate mayGoOn) {
    Runnable checkpoint =
        () -> {
          read.check();
          if (!mayGoOn.test(System.nanoTime())) {
            throw new OutOfTime();
          }
        };
    try (workspace) {
      read.answer(pages.answer(read, workspace, checkpoint).toResponse());
      return true;
    } catch (OutOfTime e) {
      read.exchange().reserveAnswer(0);
      return false;
    }
  }

  @Override
  public void close() {
    longSearches.close();
  }

  /** One try of a search off the loop. */
  private final class LongSearch implements LongSearches.Job {
    private final Read read;
    private final Pages pages;
    private final long startNanos;
    private final long graceNanos;

    LongSearch(Read read, Pages pages, long startNanos, long graceNanos) {
      this.read = read;
      this.pages = pages;
      this.startNanos = startNanos;
      this.graceNanos = graceNanos;
    }

    @Override
    public void run(LongSearches.Slot slot) {
      read.run(_ -> answerOrRequeue(slot));
    }

    private void answerOrRequeue(LongSearches.Slot slot) {
      var turns = Turns.ofSearch(share, System.nanoTime(), graceNanos, slot.level() == 0);
      boolean answered = false;
      boolean requeued = false;
      try (turns) {
        answered =
            answerWhile(read, pages, Workspace.ofThisThread(), now -> mayGoOn(slot, turns, now));
        if (!answered) {
          longSearches.submit(slot.level() + 1, new LongSearch(read, pages, startNanos, 0));
          requeued = true;
        }
      } finally {
        if (!requeued) {
          long now = System.nanoTime();
          slowLog.record(pages, read.token(), turns.workedNanos(now), now - startNanos, answered);
        }
      }
    }

    private boolean mayGoOn(LongSearches.Slot slot, Turns turns, long nowNanos) {
      if (nowNanos - startNanos > limits.deadline().toNanos()) {
        throw OVERLOADED.because("the search took over " + limits.deadline().toMillis() + " ms");
      }
      turns.giveWay(nowNanos);
      return slot.keep(turns.workedNanos(nowNanos));
    }
  }
}
