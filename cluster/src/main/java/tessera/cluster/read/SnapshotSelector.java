package tessera.cluster.read;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.LocalNode;
import tessera.cluster.fresh.LatestTokenQueries;
import tessera.cluster.fresh.ReadPoint;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.read.Snapshots;

/** Gives a read its snapshot, after any wait that its terms ask for, or refuses it. */
public final class SnapshotSelector {
  private static final int MOST_WAITING = 50_000;

  /** The longest that a timer is set for, so that few which have been overtaken are pending. */
  private static final long LONGEST_TIMER_NANOS = Duration.ofMillis(100).toNanos();

  /** Within this time a snapshot that is closing has been reclaimed, or is open again. */
  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(2);

  /** A follower's fresh read asks the source first, which may be on the other side of the world. */
  private static final Duration SOURCE_ROUND_TRIP = Duration.ofSeconds(1);

  private static final long NO_TIMER = Long.MAX_VALUE;

  private final LocalNode self;
  private final ReadPoint point;
  private final LatestTokenQueries latest;
  private final long startNanos;

  /**
   * They share one timer. The loop cannot cancel one, so a waiter's own would keep it, and the
   * snapshot that it was given, on the heap for all of its patience.
   */
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(waiter -> waiter.dueNanos)
              .thenComparingLong(waiter -> waiter.number));

  private long entered;
  private long timerNanos = NO_TIMER;

  /** The newest snapshot before the store last started over. Reads never go back behind it. */
  private volatile long floorSeq;

  public SnapshotSelector(LocalNode self, ReadPoint point, LatestTokenQueries latest) {
    this.self = self;
    this.point = point;
    this.latest = latest;
    this.startNanos = self.loop().nanos();
  }

  /** Any thread. Cancelling the result ends the wait. */
  public CompletableFuture<Snapshot> read(ReadConsistency terms) {
    try {
      requireServing(terms);
      if (!terms.fresh() && hasReached(terms) && !isClosing(terms)) {
        return CompletableFuture.completedFuture(pin(terms));
      }
    } catch (Refusal refusal) {
      // While the loop swaps in a copy there are no snapshots, and only it can tell whether one is
      // gone for good.
      if (terms.at().isEmpty() || !refusal.code().retryable()) {
        return CompletableFuture.failedFuture(refusal);
      }
    }
    Waiter waiter = new Waiter(terms);
    self.loop().execute(waiter::enter);
    var _ =
        waiter.result.whenComplete(
            (_, failure) -> {
              if (failure instanceof CancellationException) {
                self.loop().execute(() -> waiters.remove(waiter));
              }
            });
    return waiter.result;
  }

  /** Call it after each commit. */
  public void wake() {
    List.copyOf(waiters).forEach(Waiter::attempt);
  }

  /** Call it before the store gives up its snapshots. */
  public void rememberFloor() {
    // Such a log may be an ancestor's, whose seqs say nothing of this cluster's.
    boolean superseded = self.roster().forcedIn().isAfter(self.store().log().committed().epoch());
    if (self.store().config().isPresent() && !self.holdsOnlyASalvage() && !superseded) {
      floorSeq = Math.max(floorSeq, self.store().snapshots().newestSeq());
    }
  }

  /** Call it when the node moves to a new cluster. */
  public void forgetFloor() {
    floorSeq = 0;
    point.forgetSeqs();
  }

  private long nowNanos() {
    return self.loop().nanos() - startNanos;
  }

  private void setTimer() {
    if (waiters.isEmpty() || timerNanos <= waiters.first().dueNanos) {
      return;
    }
    long now = nowNanos();
    long due = Math.clamp(waiters.first().dueNanos, now, now + LONGEST_TIMER_NANOS);
    timerNanos = due;
    self.loop().schedule(Duration.ofNanos(due - now), () -> onTimer(due));
  }

  private void onTimer(long due) {
    if (due == timerNanos) {
      timerNanos = NO_TIMER;
      while (!waiters.isEmpty() && waiters.first().dueNanos <= nowNanos()) {
        waiters.first().timeOut();
      }
      setTimer();
    }
  }

  private void requireServing(ReadConsistency terms) {
    if (terms.at().isPresent() ? point.servesNamedSnapshots() : point.isServing()) {
      return;
    }
    // However far behind this node is, a snapshot that it knows reclaimed is gone everywhere.
    if (terms.at().isPresent() && isOfOwnHistory(terms)) {
      self.store().snapshots().requireUnreclaimed(terms.at().getAsLong());
    }
    throw lagging();
  }

  private boolean isOfOwnHistory(ReadConsistency terms) {
    try {
      return terms.tokens().stream().allMatch(self.store().snapshots()::reached);
    } catch (Refusal ofAnother) {
      return false;
    }
  }

  private Refusal lagging() {
    return Code.LAGGING.because(
        "node "
            + self.name()
            + " cannot show that it is within the lag limit"
            + point.obstacle().map(why -> ": " + why).orElse(""));
  }

  private boolean hasReached(ReadConsistency terms) {
    Snapshots snapshots = self.store().snapshots();
    if (!snapshots.ancestors().isEmpty() && terms.hasBareSeq()) {
      throw Code.INVALID_REQUEST.because(
          "at: must be the token that a read returned. This cluster was made from another, in which the same number may name other listings");
    }
    for (Token token : terms.tokens()) {
      if (!snapshots.reached(token) || token.seq() > point.seqLimit()) {
        return false;
      }
    }
    return terms.at().isEmpty()
        || terms.at().getAsLong() <= Math.min(snapshots.readableSeq(), point.seqLimit());
  }

  private boolean isClosing(ReadConsistency terms) {
    return terms.at().isPresent() && self.store().snapshots().isClosing(terms.at().getAsLong());
  }

  private Snapshot pin(ReadConsistency terms) {
    Snapshots snapshots = self.store().snapshots();
    if (terms.at().isPresent()) {
      return snapshots.at(terms.at().getAsLong());
    }
    long limit = point.seqLimit();
    Snapshot newest = limit == ReadPoint.NO_LIMIT ? snapshots.newest() : pinCommon(limit);
    if (newest.token().seq() < floorSeq) {
      newest.close();
      throw lagging();
    }
    return newest;
  }

  /** Its client did not name it, and would not try again if told that it has expired. */
  private Snapshot pinCommon(long seq) {
    Snapshots snapshots = self.store().snapshots();
    try {
      Snapshot common = snapshots.at(seq);
      if (!snapshots.isClosing(seq)) {
        return common;
      }
      // That was a use, which opens it again if it is still kept.
      common.close();
      throw Code.LAGGING.because("the lease of snapshot " + seq + " is ending");
    } catch (Refusal gone) {
      throw Code.LAGGING.because("the partitions have no snapshot in common: " + gone.detail());
    }
  }

  private final class Waiter {
    private final CompletableFuture<Snapshot> result = new CompletableFuture<>();
    private ReadConsistency terms;
    private LogPosition awaited = LogPosition.START;
    private long awaitedRound;
    private long dueNanos;
    private long number;

    Waiter(ReadConsistency terms) {
      this.terms = terms;
    }

    void enter() {
      try {
        requireServing(terms);
        if (isClosing(terms)) {
          // This is reported as a use, which opens the snapshot again if it is still kept.
          pin(terms).close();
        }
      } catch (Refusal refusal) {
        refuse(refusal);
        return;
      }
      if (waiters.size() >= MOST_WAITING) {
        refuse(Code.OVERLOADED.because("too many reads are waiting for writes"));
        return;
      }
      dueNanos = nowNanos() + terms.patience().toNanos();
      if (terms.fresh() && self.follows()) {
        dueNanos += SOURCE_ROUND_TRIP.toNanos();
      }
      if (isClosing(terms)) {
        dueNanos = Math.max(dueNanos, nowNanos() + CLOSING_PATIENCE.toNanos());
      }
      number = ++entered;
      waiters.add(this);
      setTimer();
      if (terms.fresh()) {
        latest.find(
            found -> {
              if (terms.wholeLog() && found.round() != null) {
                awaitedRound = found.round();
              } else if (terms.wholeLog()) {
                awaited = found.committed();
              }
              terms = terms.freshAsOf(found.token());
              attempt();
            });
      } else {
        attempt();
      }
      Epoch reached = self.store().log().committed().epoch();
      if (waiters.contains(this) && hasTokenAfter(reached)) {
        latest.find(found -> refuseIfOfAnotherHistory(found.token()));
      }
    }

    private boolean hasTokenAfter(Epoch epoch) {
      return terms.tokens().stream().anyMatch(token -> token.epoch().leapsFrom(epoch));
    }

    /** The latest token follows all that this history has issued. A restore may have gone back. */
    private void refuseIfOfAnotherHistory(Token newest) {
      if (hasTokenAfter(newest.epoch()) && !self.follows()) {
        refuse(Code.WRITE_LOST.because("the token is of a history that was given up"));
      }
    }

    void attempt() {
      try {
        if (!terms.fresh() && waiters.contains(this) && hasAllAwaited() && !isClosing(terms)) {
          requireServing(terms);
          Snapshot snapshot = pin(terms);
          waiters.remove(this);
          if (!result.complete(snapshot)) {
            snapshot.close();
          }
        }
      } catch (Refusal refusal) {
        refuse(refusal);
      }
    }

    private boolean hasAllAwaited() {
      return hasReached(terms)
          && !awaited.isAfter(self.store().log().committed().position())
          && awaitedRound <= self.store().rounds().committed();
    }

    private void timeOut() {
      if (isClosing(terms)) {
        refuse(
            Code.TOO_STALE.because(
                "node " + self.name() + " cannot tell whether the snapshot's lease has ended"));
        return;
      }
      refuse(
          Code.TOO_STALE.because(
              "node "
                  + self.name()
                  + " did not reach the writes asked for within "
                  + terms.patience().toMillis()
                  + " ms"));
    }

    private void refuse(Refusal refusal) {
      waiters.remove(this);
      result.completeExceptionally(refusal);
    }
  }
}
