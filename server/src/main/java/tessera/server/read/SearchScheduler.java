package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.index.Refusal.Code.OVERLOADED;

import java.util.function.LongPredicate;
import tessera.index.search.answer.Gaps;

/**
 * Chooses the thread for a search. One that looks cheap is tried on the event loop. If it outlasts
 * its slice it starts again among the {@link LongSearches}, where heavy ones go at once. What needs
 * the disk goes to {@link DiskWaits}: the hits that are cold, or the whole search if segments are
 * not loaded.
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

  /** A search that waits for blocks, even hundreds on a cold node, takes no longer than this. */
  private static final long DISK_SLICE_NANOS = MILLISECONDS.toNanos(500);

  /** So many searches of one request share one slice. */
  private static final int SEARCHES_PER_SLICE = 8;

  private final long leastSliceNanos;
  private final ReadLimits limits;
  private final HeavyShare share;
  private final LongSearches longSearches;
  private final DiskWaits disk;
  private final SlowLog slowLog = new SlowLog();

  SearchScheduler(ReadLimits limits, HeavyShare share, DiskWaits disk) {
    this.disk = disk;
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
    } else if (pages.needDisk(read.index())) {
      disk.run(read, _ -> answerFromDisk(read, pages, startNanos));
    } else if (!answerOnLoop(read, pages, startNanos)) {
      longSearches.submit(0, new LongSearch(read, pages, startNanos, LIGHT_NANOS));
    }
  }

  /** This thread may wait for the hits too, so it leaves no gaps. */
  private void answerFromDisk(Read read, Pages pages, long startNanos) {
    long endNanos = System.nanoTime() + DISK_SLICE_NANOS;
    if (!answerWhile(read, pages, new Gaps(), now -> now - endNanos < 0)) {
      longSearches.submit(0, new LongSearch(read, pages, startNanos, 0));
    }
  }

  private boolean answerOnLoop(Read read, Pages pages, long startNanos) {
    Workspace workspace = Workspace.ofThisThread();
    Slice slice = workspace.slice();
    long sliceNanos =
        slice.nanos(leastSliceNanos) * Math.ceilDiv(pages.count(), SEARCHES_PER_SLICE);
    boolean answered =
        answerWhile(read, pages, workspace.leaveGaps(), now -> now - startNanos <= sliceNanos);
    long heldNanos = Math.min(sliceNanos, System.nanoTime() - startNanos);
    slice.record(heldNanos / Math.max(1, pages.count()));
    share.recordShopper(heldNanos);
    return answered;
  }

  /** Answers the read, or returns false once it may not go on at the time given to the test. */
  private boolean answerWhile(Read read, Pages pages, Gaps gaps, LongPredicate mayGoOn) {
    Runnable checkpoint =
        () -> {
          read.check();
          if (!mayGoOn.test(System.nanoTime())) {
            throw new OutOfTime();
          }
        };
    try (Workspace workspace = Workspace.ofThisThread()) {
      disk.send(read, pages.answer(read, workspace, checkpoint), gaps);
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
        Gaps gaps = Workspace.ofThisThread().leaveGaps();
        answered = answerWhile(read, pages, gaps, now -> mayGoOn(slot, turns, now));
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
