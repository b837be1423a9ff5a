package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongPredicate;
import java.util.function.Supplier;
import tessera.cluster.api.Load;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.memory.AllocationMeter;
import tessera.index.search.answer.DeferredHits;
import tessera.index.segment.ColdListing;
import tessera.server.http.HttpLoop;

/**
 * Chooses the thread for a search. One that looks cheap is tried on the event loop. If it outlasts
 * its slice it starts again among {@link LongSearchPool}. Heavy ones go at once to others, so that
 * they fill no queue that a shopper needs. What needs the disk goes to {@link DiskReadPool}: the
 * hits that are cold, or the whole search if segments are not loaded.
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
  static final long LIGHT_NANOS = MILLISECONDS.toNanos(10);

  /** A search that waits for blocks, even hundreds on a cold node, takes no longer than this. */
  private static final long DISK_SLICE_NANOS = MILLISECONDS.toNanos(500);

  /** So many searches of one request share one slice. */
  private static final int SEARCHES_PER_SLICE = 8;

  /** Too short a time in which to allocate much. */
  private static final long METER_NANOS = 100_000;

  /** How long a search may keep its loop from the sockets. */
  private static final long UNATTENDED_NANOS = MILLISECONDS.toNanos(2);

  /** With so many long searches for each of their threads, there is a flood of them. */
  private static final int FLOOD_PER_THREAD = 3;

  /** A brief try gets one part in so many of the least slice. */
  private static final int BRIEF_PART = 4;

  private final long leastSliceNanos;
  private final int floodCount;
  private final HeavyWorkLimiter share;
  private final SearchMemory memory;
  private final ReadDeadlines deadlines;
  private final LongSearchPool overrun;
  private final LongSearchPool heavy;
  private final DiskReadPool disk;
  private final GatheredRead.Shared gathering;
  private final FarCounts farCounts =
      new FarCounts(Runtime.getRuntime().availableProcessors(), System.nanoTime());
  private final SlowLog slowLog = new SlowLog();

  SearchScheduler(
      ReadLimits limits,
      HeavyWorkLimiter share,
      SearchMemory memory,
      ReadDeadlines deadlines,
      DiskReadPool disk,
      Supplier<Load> rowLoad) {
    this.leastSliceNanos = limits.loopSlice().toNanos();
    this.floodCount = FLOOD_PER_THREAD * limits.threads();
    this.share = share;
    this.memory = memory;
    this.deadlines = deadlines;
    this.disk = disk;
    this.overrun = new LongSearchPool("long searches", limits.threads(), limits.queuedSearches());
    this.heavy = new LongSearchPool("heavy searches", limits.threads(), limits.queuedSearches());
    this.gathering =
        new GatheredRead.Shared(
            deadlines,
            memory,
            share,
            overrun,
            heavy,
            new GatherAdmission(() -> rowLoad.get().lightPressure(), System::nanoTime),
            new GatherAdmission(() -> rowLoad.get().pressure(), System::nanoTime));
  }

  /** Call it on an event loop, within {@link PinnedRead#run}. */
  void answer(PinnedRead read, ReadWork work) {
    long startNanos = System.nanoTime();
    if (work.isHeavy()) {
      new LongSearch(heavy, read, work, startNanos, 0).submit(0);
    } else if (work.needDisk(read.index())
        || !DiskReadPool.tryWithoutWaiting(() -> tryOnLoop(read, work, startNanos))) {
      work.shrink();
      disk.run(read, _ -> tryFromDisk(read, work, startNanos));
    }
  }

  /** As {@link #answer}, from all the partitions. */
  void gather(PinnedRead read, GatheredWork work) {
    GatheredRead.start(gathering, read, work);
  }

  /** Those that are running or queued off the loop, other than for the disk. */
  int longCount() {
    return overrun.count() + heavy.count();
  }

  /** This thread may wait for the hits too, so it leaves no gaps. */
  private void tryFromDisk(PinnedRead read, ReadWork work, long startNanos) {
    long endNanos = System.nanoTime() + DISK_SLICE_NANOS;
    if (!answerWhile(read, work, /* leavesGaps= */ false, now -> now - endNanos < 0)) {
      new LongSearch(overrun, read, work, startNanos, 0).submit(0);
    }
  }

  /**
   * In a flood of far counts, those are tried only briefly, and fill no pool that shoppers need.
   */
  private void tryOnLoop(PinnedRead read, ReadWork work, long startNanos) {
    int slices = Math.ceilDiv(work.count(), SEARCHES_PER_SLICE);
    long briefNanos = slices * leastSliceNanos * Math.ceilDiv(work.leastSlices(), 2) / BRIEF_PART;
    if (work.isWantedOnlyIfCheap()) {
      if (!tryFor(briefNanos, read, work, startNanos)) {
        throw Refusal.Code.TOO_LARGE.because("the search did not prove cheap");
      }
    } else if (!work.mayBeCostly()) {
      farCounts.recordOther();
      tryInFull(slices, read, work, startNanos);
    } else if (longCount() < floodCount && farCounts.beginLongTry(startNanos)) {
      try {
        tryInFull(slices, read, work, startNanos);
      } finally {
        farCounts.endLongTry(System.nanoTime() - startNanos - briefNanos);
      }
    } else if (!tryFor(briefNanos, read, work, startNanos)) {
      new LongSearch(heavy, read, work, startNanos, 0).submit(0);
    }
  }

  private void tryInFull(int slices, PinnedRead read, ReadWork work, long startNanos) {
    long sliceNanos = Workspace.ofThisThread().slice().nanos(leastSliceNanos * work.leastSlices());
    if (!tryFor(slices * sliceNanos, read, work, startNanos)) {
      new LongSearch(overrun, read, work, startNanos, LIGHT_NANOS).submit(0);
    }
  }

  private boolean tryFor(long sliceNanos, PinnedRead read, ReadWork work, long startNanos) {
    boolean answered =
        answerWhile(read, work, /* leavesGaps= */ true, new SliceTimer(startNanos, sliceNanos));
    long heldNanos = Math.min(sliceNanos, System.nanoTime() - startNanos);
    Workspace.ofThisThread().slice().record(heldNanos / Math.max(1, work.count()));
    share.recordShopper(heldNanos);
    return answered;
  }

  /** Answers the read, or returns false once it may not go on at the time given to the test. */
  private boolean answerWhile(
      PinnedRead read, ReadWork work, boolean leavesGaps, LongPredicate mayGoOn) {
    return answerWhile(read, work, leavesGaps, SearchProfile.OFF, mayGoOn);
  }

  private boolean answerWhile(
      PinnedRead read,
      ReadWork work,
      boolean leavesGaps,
      SearchProfile profile,
      LongPredicate mayGoOn) {
    try (Workspace workspace = Workspace.ofThisThread();
        SearchMemory.Account account = memory.open()) {
      DeferredHits deferred = leavesGaps ? workspace.leaveDeferred() : new DeferredHits();
      var context = new Attempt(read, workspace.answer(), account, profile, mayGoOn);
      disk.send(read, work.answer(read, workspace, account, context), deferred);
      return true;
    } catch (OutOfTime e) {
      read.requester().reserveAnswer(0);
      return false;
    } catch (ColdListing.WouldWait e) {
      read.requester().reserveAnswer(0);
      throw e;
    }
  }

  @Override
  public void close() {
    heavy.close();
    overrun.close();
  }

  /** Ends one try of a search once nobody wants it, or it has no more time or memory. */
  private static final class Attempt implements SearchContext {
    private final PinnedRead read;
    private final AnswerBuffer answer;
    private final SearchMemory.Account account;
    private final SearchProfile profile;
    private final LongPredicate mayGoOn;
    private final AllocationMeter meter = AllocationMeter.started();
    private long meteredNanos = System.nanoTime();
    private long attendedNanos = meteredNanos;

    Attempt(
        PinnedRead read,
        AnswerBuffer answer,
        SearchMemory.Account account,
        SearchProfile profile,
        LongPredicate mayGoOn) {
      this.answer = answer;
      this.read = read;
      this.account = account;
      this.profile = profile;
      this.mayGoOn = mayGoOn;
    }

    @Override
    public SearchProfile profile() {
      return profile;
    }

    @Override
    public void check() {
      read.check();
      long nowNanos = System.nanoTime();
      if (nowNanos - meteredNanos > METER_NANOS) {
        meteredNanos = nowNanos;
        account.cover(meter.bytes() - answer.largeBytes());
      }
      if (!mayGoOn.test(nowNanos)) {
        throw new OutOfTime();
      }
      if (nowNanos - attendedNanos > UNATTENDED_NANOS) {
        meter.stop();
        HttpLoop.attendSockets();
        meter.start();
        attendedNanos = System.nanoTime();
      }
    }
  }

  /** One try of a search off the loop. */
  private final class LongSearch implements LongSearchPool.Job {
    private final LongSearchPool threads;
    private final PinnedRead read;
    private final ReadWork work;
    private final long startNanos;
    private final long graceNanos;

    LongSearch(
        LongSearchPool threads, PinnedRead read, ReadWork work, long startNanos, long graceNanos) {
      this.threads = threads;
      this.read = read;
      this.work = work;
      this.startNanos = startNanos;
      this.graceNanos = graceNanos;
    }

    void submit(int level) {
      work.shrink();
      deadlines.watch(read);
      read.willQueue(() -> threads.withdraw(level, this));
      threads.submit(level, this);
    }

    @Override
    public void run(LongSearchPool.Slot slot) {
      read.run(_ -> answerOrRequeue(slot));
    }

    private void answerOrRequeue(LongSearchPool.Slot slot) {
      var turns =
          HeavyWorkTurns.ofSearch(
              share, read::check, System.nanoTime(), graceNanos, slot.level() == 0);
      SearchProfile profile = SearchProfile.started();
      boolean answered = false;
      boolean requeued = false;
      try (turns) {
        answered =
            answerWhile(
                read, work, /* leavesGaps= */ true, profile, now -> mayGoOn(slot, turns, now));
        if (!answered) {
          new LongSearch(threads, read, work, startNanos, 0).submit(slot.level() + 1);
          requeued = true;
        }
      } finally {
        if (!requeued) {
          long now = System.nanoTime();
          slowLog.record(
              work, read.token(), turns.workedNanos(now), now - startNanos, answered, profile);
        }
      }
    }

    private boolean mayGoOn(LongSearchPool.Slot slot, HeavyWorkTurns turns, long nowNanos) {
      deadlines.check(nowNanos - startNanos);
      turns.giveWay(nowNanos);
      return slot.keep(turns.workedNanos(nowNanos));
    }
  }
}
