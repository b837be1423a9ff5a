package tessera.cluster.primary;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import tessera.cluster.env.HeartbeatMessage.LeasedSeqs;
import tessera.cluster.env.LocalNode;
import tessera.store.id.LogPosition;
import tessera.store.read.Snapshots;

/**
 * Ends the leases of old states in two steps. What no node has reported within one lease is
 * <i>closing</i>, and nodes begin no further read of it. It may be reclaimed once the reads that
 * they began before they knew have had time to be reported.
 *
 * <p>A node that falls silent serves reads until the lag limit, and may never report them. So what
 * was open then is kept for that time and a lease. It closes as usual, or one silence after another
 * would keep it for ever.
 *
 * <p>With partitions a use in any group keeps a state open, and none is reclaimed past the {@link
 * PinHorizon}.
 */
final class PinLeases {
  /** Allows for the news to go down the tree and a report to come up, one heartbeat a level. */
  private static final Duration ROUND_TRIP = Duration.ofSeconds(1);

  private static final LogPosition NOTHING = new LogPosition(Long.MAX_VALUE);

  private record Lease(LogPosition position, long heardAt) {}

  private final LocalNode self;
  private final Window used = new Window();
  private final Window open = new Window();
  private final Window openAtSilence = new Window();
  private final Window inDoubt = new Window();

  /** The oldest position that a silent node may still begin to read. */
  private LogPosition servedUnheard = NOTHING;

  private LogPosition closingBefore = LogPosition.START;
  private LeasedSeqs ofOwnGroup = new LeasedSeqs(0, 0, 0);
  private long usedAnywhereSeq;
  private long horizonSeq;

  /**
   * A new primary has not heard what is in use, so it begins with a lease on everything. Nor does
   * it know who has fallen silent, as the last primary may have.
   */
  PinLeases(LocalNode self) {
    this.self = self;
    report(LogPosition.START);
    if (self.store().config().isPresent()) {
      openAtSilence.add(LogPosition.START);
    }
  }

  void report(LogPosition oldestUsed) {
    used.add(oldestUsed);
  }

  /**
   * Gives the oldest position that must be kept, and moves {@link #closingBefore}.
   *
   * @param silence whether a node has fallen silent since the last call
   */
  LogPosition advance(Duration lease, boolean silence) {
    // It has been in force until now, even if this node has stood still.
    open.add(closingBefore);
    LogPosition leased = used.oldestWithin(lease);
    closingBefore = noLaterThan(usedAnywhereSeq, leased);
    LogPosition readable = open.oldestWithin(ROUND_TRIP).min(closingBefore);
    openAtSilence.add(silence ? readable : NOTHING);
    inDoubt.add(servedUnheard);
    servedUnheard = openAtSilence.oldestWithin(maxLag());
    LogPosition kept =
        readable.min(servedUnheard).min(inDoubt.oldestWithin(lease.plus(ROUND_TRIP)));
    Snapshots snapshots = self.store().snapshots();
    ofOwnGroup = new LeasedSeqs(snapshots.seqAt(leased), snapshots.seqAt(kept), horizonSeq);
    return noLaterThan(horizonSeq, kept);
  }

  LeasedSeqs ofOwnGroup() {
    return ofOwnGroup;
  }

  /** Takes the primary's word on all the groups. */
  void hear(LeasedSeqs ofAllGroups) {
    usedAnywhereSeq = ofAllGroups.used();
    horizonSeq = Math.max(horizonSeq, ofAllGroups.horizon());
  }

  /** Not a pending limit, which a silent node may not have heard of. */
  private Duration maxLag() {
    return self.store().config().orElseThrow().limits().maxLag();
  }

  private LogPosition noLaterThan(long seq, LogPosition own) {
    return self.group().isPartitioned() ? own.min(self.store().snapshots().positionOf(seq)) : own;
  }

  LogPosition closingBefore() {
    return horizonSeq == 0
        ? closingBefore
        : closingBefore.max(self.store().snapshots().positionOf(horizonSeq));
  }

  private final class Window {
    /** Rising in position and time: a lease is dropped once a later one holds at least as much. */
    private final Deque<Lease> leases = new ArrayDeque<>();

    void add(LogPosition position) {
      while (!leases.isEmpty() && !position.isAfter(leases.getLast().position())) {
        leases.removeLast();
      }
      leases.addLast(new Lease(position, self.now()));
    }

    LogPosition oldestWithin(Duration time) {
      while (leases.size() > 1 && self.passed(time, leases.getFirst().heardAt())) {
        leases.removeFirst();
      }
      return leases.getFirst().position();
    }
  }
}
