package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongPredicate;
import tessera.index.memory.AllocationMeter;
import tessera.index.search.answer.Gaps;
import tessera.index.segment.ColdListing;

/**
 * Chooses the thread for a search. One that looks cheap is tried on the event loop. If it outlasts
 * its slice it starts again among {@link LongSearches}. Heavy ones go at once to others, so that
 * they fill no queue that a shopper needs. What needs the disk goes to {@link DiskWaits}: the hits
 * that are cold, or the whole search if segments are not loaded.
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

  /** Too short a time in which to allocate much. */
  private static final long METER_NANOS = 100_000;

  private final long leastSliceNanos;
  private final HeavyShare share;
  private final SearchMemory memory;
  private final Deadlines deadlines;
  private final LongSearches overrun;
  private final LongSearches heavy;
  private final DiskWaits disk;
  private final SlowLog slowLog = new SlowLog();

  SearchScheduler(
      ReadLimits limits,
      HeavyShare share,
      SearchMemory memory,
      Deadlines deadlines,
      DiskWaits disk) {
    this.leastSliceNanos = limits.loopSlice().toNanos();
    this.share = share;
    this.memory = memory;
    this.deadlines = deadlines;
    this.disk = disk;
    this.overrun = new LongSearches("long searches", limits.threads(), limits.queuedSearches());
    this.heavy = new LongSearches("heavy searches", limits.threads(), limits.queuedSearches());
  }

  /** Call it on an event loop, within {@link Read#run}. */
  void answer(Read read, Pages pages) {
    long startNanos = System.nanoTime();
    if (pages.isHeavy()) {
      new LongSearch(heavy, read, pages, startNanos, 0).submit(0);
    } else if (pages.needDisk(read.index())
        || !DiskWaits.tryWithoutWaiting(() -> tryOnLoop(read, pages, startNanos))) {
      pages.shrink();
      disk.run(read, _ -> tryFromDisk(read, pages, startNanos));
    }
  }

  /** Those that are running or queued off the loop, other than for the disk. */
  int longCount() {
    return overrun.count() + heavy.count();
  }

  /** This thread may wait for the hits too, so it leaves no gaps. */
  private void tryFromDisk(Read read, Pages pages, long startNanos) {
    long endNanos = System.nanoTime() + DISK_SLICE_NANOS;
    if (!answerWhile(read, pages, /* leavesGaps= */ false, now -> now - endNanos < 0)) {
      new LongSearch(overrun, read, pages, startNanos, 0).submit(0);
    }
  }

  private void tryOnLoop(Read read, Pages pages, long startNanos) {
    Slice slice = Workspace.ofThisThread().slice();
    long sliceNanos =
        slice.nanos(leastSliceNanos) * Math.ceilDiv(pages.count(), SEARCHES_PER_SLICE);
    boolean answered =
        answerWhile(read, pages, /* leavesGaps= */ true, now -> now - startNanos <= sliceNanos);
    long heldNanos = Math.min(sliceNanos, System.nanoTime() - startNanos);
    slice.record(heldNanos / Math.max(1, pages.count()));
    share.recordShopper(heldNanos);
    if (!answered) {
      new LongSearch(overrun, read, pages, startNanos, LIGHT_NANOS).submit(0);
    }
  }

  /** Answers the read, or returns false once it may not go on at the time given to the test. */
  private boolean answerWhile(Read read, Pages pages, boolean leavesGaps, LongPredicate mayGoOn) {
    try (Workspace workspace = Workspace.ofThisThread();
        SearchMemory.Account account = memory.open()) {
      Gaps gaps = leavesGaps ? workspace.leaveGaps() : new Gaps();
      var checkpoint = new Checkpoint(read, workspace.answer(), account, mayGoOn);
      disk.send(read, pages.answer(read, workspace, account, checkpoint), gaps);
      return true;
    } catch (OutOfTime e) {
      read.exchange().reserveAnswer(0);
      return false;
    } catch (ColdListing.WouldWait e) {
      read.exchange().reserveAnswer(0);
      throw e;
    }
  }

  @Override
  public void close() {
    heavy.close();
    overrun.close();
  }

  /** Ends one try of a search once nobody wants it, or it has no more time or memory. */
  private static final class Checkpoint implements Runnable {
    private final Read read;
    private final Answer answer;
    private final SearchMemory.Account account;
    private final LongPredicate mayGoOn;
    private final AllocationMeter meter = AllocationMeter.started();
    private long meteredNanos = System.nanoTime();

    Checkpoint(Read read, Answer answer, SearchMemory.Account account, LongPredicate mayGoOn) {
      this.answer = answer;
      this.read = read;
      this.account = account;
      this.mayGoOn = mayGoOn;
    }

    @Override
    public void run() {
      read.check();
      long nowNanos = System.nanoTime();
      if (nowNanos - meteredNanos > METER_NANOS) {
        meteredNanos = nowNanos;
        account.cover(meter.bytes() - answer.largeBytes());
      }
      if (!mayGoOn.test(nowNanos)) {
        throw new OutOfTime();
      }
    }
  }

  /** One try of a search off the loop. */
  private final class LongSearch implements LongSearches.Job {
    private final LongSearches threads;
    private final Read read;
    private final Pages pages;
    private final long startNanos;
    private final long graceNanos;

    LongSearch(LongSearches threads, Read read, Pages pages, long startNanos, long graceNanos) {
      this.threads = threads;
      this.read = read;
      this.pages = pages;
      this.startNanos = startNanos;
      this.graceNanos = graceNanos;
    }

    void submit(int level) {
      pages.shrink();
      deadlines.watch(read);
      read.willQueue(() -> threads.withdraw(level, this));
      threads.submit(level, this);
    }

    @Override
    public void run(LongSearches.Slot slot) {
      read.run(_ -> answerOrRequeue(slot));
    }

    private void answerOrRequeue(LongSearches.Slot slot) {
      var turns =
          Turns.ofSearch(share, read::check, System.nanoTime(), graceNanos, slot.level() == 0);
      boolean answered = false;
      boolean requeued = false;
      try (turns) {
        answered =
            answerWhile(read, pages, /* leavesGaps= */ true, now -> mayGoOn(slot, turns, now));
        if (!answered) {
          new LongSearch(threads, read, pages, startNanos, 0).submit(slot.level() + 1);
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
      deadlines.check(nowNanos - startNanos);
      turns.giveWay(nowNanos);
      return slot.keep(turns.workedNanos(nowNanos));
    }
  }
}
