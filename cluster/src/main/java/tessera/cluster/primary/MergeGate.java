package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.env.LocalNode;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.Children;
import tessera.store.part.Blob;
import tessera.store.segment.CatchUpRound;

/**
 * Decides when a merge whose output is being copied ahead may be logged: once a commit set holds
 * the file, and so does every serving replica that is neither silent nor much slower.
 *
 * <p>A replica that lacks the file stops replaying until it has fetched it. But while a merge
 * waits, every node searches its inputs. So the wait is in proportion to the file, and only the
 * large ones are awaited for long. A follower cluster awaits no replica: its whole log waits behind
 * the merge, so the replica would gain nothing.
 */
final class MergeGate {
  /**
   * Replicas get this many times as long as a commit set took, since each level of the tree copies
   * the whole file before the next begins.
   */
  private static final int GRACE_FACTOR = 4;

  /**
   * A commit set says nothing of another's link, so the largest offer also gets the whole seconds
   * that it takes at this rate. Other large ones get half of that: they are too few to leave many
   * segments waiting.
   */
  private static final long SLOW_BYTES_PER_SECOND = 8 << 20;

  /**
   * A round of a merge's late changes waits for replicas for this share of the time that the file
   * before it took. What changes meanwhile is the next round, so they must get shorter.
   */
  private static final double ROUND_SHARE = 0.8;

  /**
   * A replica that changes its parent is in nobody's report for a moment. So an offer that has
   * waited for long must be settled for a while.
   */
  private static final Duration LONG_WAIT = Duration.ofSeconds(10);

  private static final Duration STEADY = Duration.ofSeconds(1);

  private static final Duration STANDBY_GRACE = Duration.ofSeconds(1);
  private static final Duration BUSY = Duration.ofSeconds(2);

  private final LocalNode self;
  private final Children children;
  private final Standbys standbys;
  private final Map<Blob, Long> firstHeldAt = new HashMap<>();
  private final Map<Blob, Long> unsettledAt = new HashMap<>();
  private boolean waitsOvertime;

  MergeGate(LocalNode self, Children children, Standbys standbys) {
    this.self = self;
    this.children = children;
    this.standbys = standbys;
  }

  /**
   * Those of the present offers that may be logged now.
   *
   * @param mindsStandbys whether the slower standby must be kept from falling behind
   * @param patient whether it may then take longer than its grace, while it is busy copying. Merges
   *     then pile up, which slows the writes to what it can take.
   */
  List<Blob> passing(List<Blob> offers, boolean mindsStandbys, boolean patient) {
    waitsOvertime = false;
    firstHeldAt.keySet().retainAll(offers);
    unsettledAt.keySet().retainAll(offers);
    return offers.stream()
        .filter(this::isOnACommitSet)
        .filter(offer -> !(mindsStandbys && isAwaitedByStandby(offer, patient)))
        .filter(offer -> self.follows() || isSettled(offer) || isGraceOver(offer, offers))
        .toList();
  }

  /** Whether, at the last call, a busy standby lacked an offer whose grace was over. */
  boolean waitsOvertime() {
    return waitsOvertime;
  }

  /** A holder that has stopped taking the log would leave commits to one that lacks the file. */
  private boolean isOnACommitSet(Blob offer) {
    Predicate<Child> keepsUp = child -> child.keepsUpWithin(StandbyBackpressure.MOST_BEHIND);
    Predicate<Child> holds = child -> child.report().held().contains(offer);
    return isTrueOfACommitSet(isTrueOfACommitSet(keepsUp) ? holds.and(keepsUp) : holds);
  }

  private boolean isTrueOfACommitSet(Predicate<Child> test) {
    return standbys.reached(test::test).orElse(false);
  }

  private boolean isAwaitedByStandby(Blob offer, boolean patient) {
    // One that trails the log, unless for lack of files, would gain nothing by the wait.
    List<Child> lacking =
        counted()
            .filter(
                child -> child.keepsUpWithin(StandbyBackpressure.MOST_BEHIND) || child.isAtAMerge())
            .filter(child -> child.isCopying(offer))
            .toList();
    if (!self.passed(STANDBY_GRACE, firstHeldAt(offer))) {
      return !lacking.isEmpty();
    }
    boolean overtime = lacking.stream().anyMatch(child -> child.hasCopiedWithin(BUSY));
    waitsOvertime |= overtime;
    return overtime && patient;
  }

  private boolean isSettled(Blob offer) {
    if (!children.haveSettled(offer)) {
      if (self.passed(LONG_WAIT, children.offeredAt(offer))) {
        unsettledAt.put(offer, self.now());
      }
      return false;
    }
    Long since = unsettledAt.get(offer);
    return since == null || self.passed(STEADY, since);
  }

  private boolean isGraceOver(Blob offer, List<Blob> offers) {
    if (CatchUpRound.is(offer)) {
      return isGraceOfRoundOver(offers.subList(0, offers.indexOf(offer) + 1).reversed());
    }
    long offeredAt = children.offeredAt(offer);
    long heldAt = firstHeldAt(offer);
    boolean largest = offers.stream().allMatch(other -> other.lengthBytes() <= offer.lengthBytes());
    Duration slowly = Duration.ofSeconds(offer.lengthBytes() / SLOW_BYTES_PER_SECOND);
    if (!largest) {
      slowly = offer.lengthBytes() < Children.LARGE_BYTES ? Duration.ZERO : slowly.dividedBy(2);
    }
    return self.passed(Duration.ofNanos(GRACE_FACTOR * (heldAt - offeredAt)), heldAt)
        && self.passed(slowly, offeredAt);
  }

  /** Takes a round and the offers before it, newest first. A replica two files behind is left. */
  private boolean isGraceOfRoundOver(List<Blob> files) {
    long offeredAt = children.offeredAt(files.getFirst());
    double graceNanos = ROUND_SHARE * (offeredAt - children.offeredAt(files.get(1)));
    return self.passed(Duration.ofNanos((long) graceNanos), offeredAt)
        || (CatchUpRound.is(files.get(1)) && !children.haveSettled(files.get(2)));
  }

  private long firstHeldAt(Blob offer) {
    return firstHeldAt.computeIfAbsent(offer, _ -> self.now());
  }

  private Stream<Child> counted() {
    return children.all().stream().filter(child -> standbys.counts(child.member()));
  }
}
