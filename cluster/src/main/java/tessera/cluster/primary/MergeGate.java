package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.cluster.env.Self;
import tessera.cluster.ship.Child;
import tessera.cluster.ship.Children;
import tessera.store.Blob;
import tessera.store.part.Round;

/**
 * Decides when a merge whose output is being copied ahead may be logged: once a counted standby
 * holds the file, and so does every serving replica that is neither silent nor much slower.
 *
 * <p>A replica that lacks the file stops replaying until it has fetched it. But while a merge
 * waits, every node searches its inputs. So the wait is in proportion to the file, and only the
 * large ones are awaited for long.
 */
final class MergeGate {
  /**
   * Replicas get this many times as long as the first standby took, since each level of the tree
   * copies the whole file before the next begins.
   */
  private static final int GRACE_FACTOR = 4;

  /**
   * The first standby says nothing of another's link, so the largest offer also gets the whole
   * seconds that it takes at this rate. Other large ones get half of that: they are too few to
   * leave many segments waiting.
   */
  private static final long SLOW_BYTES_PER_SECOND = 8 << 20;

  /**
   * A round of a merge's late changes gets its time at this rate. No recipe makes it smaller, and
   * it has only the part of a slow link that the log leaves.
   */
  private static final long ROUND_BYTES_PER_MILLI = 2 << 10;

  /**
   * Waiting makes the next round. Once one is over this share of the last, replicas get no grace.
   */
  private static final double SHRUNK = 0.6;

  private static final Duration STANDBY_GRACE = Duration.ofSeconds(1);
  private static final Duration BUSY = Duration.ofSeconds(2);

  private final Self self;
  private final Children children;
  private final Standbys standbys;
  private final Map<Blob, Long> firstHeldAt = new HashMap<>();
  private boolean waitsOvertime;

  MergeGate(Self self, Children children, Standbys standbys) {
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
    return offers.stream()
        .filter(this::isOnAStandby)
        .filter(offer -> !(mindsStandbys && isAwaitedByStandby(offer, patient)))
        .filter(offer -> children.haveSettled(offer) || isGraceOver(offer, offers))
        .toList();
  }

  /** Whether, at the last call, a busy standby lacked an offer whose grace was over. */
  boolean waitsOvertime() {
    return waitsOvertime;
  }

  private boolean isOnAStandby(Blob offer) {
    return counted().anyMatch(child -> child.report().held().contains(offer));
  }

  private boolean isAwaitedByStandby(Blob offer, boolean patient) {
    // One that trails the log, unless for lack of files, would gain nothing by the wait.
    List<Child> lacking =
        counted()
            .filter(child -> child.keepsUpWithin(Stragglers.MOST_BEHIND) || child.isAtAMerge())
            .filter(child -> child.isCopying(offer))
            .toList();
    if (!self.passed(STANDBY_GRACE, firstHeldAt(offer))) {
      return !lacking.isEmpty();
    }
    boolean overtime = lacking.stream().anyMatch(child -> child.hasCopiedWithin(BUSY));
    waitsOvertime |= overtime;
    return overtime && patient;
  }

  private boolean isGraceOver(Blob offer, List<Blob> offers) {
    if (Round.is(offer) && hasLostGround(offers.subList(0, offers.indexOf(offer) + 1))) {
      return true;
    }
    long offeredAt = children.offeredAt(offer);
    long heldAt = firstHeldAt(offer);
    boolean largest = offers.stream().allMatch(other -> other.lengthBytes() <= offer.lengthBytes());
    Duration slowly = Duration.ofSeconds(offer.lengthBytes() / SLOW_BYTES_PER_SECOND);
    if (Round.is(offer)) {
      slowly = Duration.ofMillis(offer.lengthBytes() / ROUND_BYTES_PER_MILLI);
    } else if (!largest) {
      slowly = offer.lengthBytes() < Children.LARGE_BYTES ? Duration.ZERO : slowly.dividedBy(2);
    }
    return self.passed(Duration.ofNanos(GRACE_FACTOR * (heldAt - offeredAt)), heldAt)
        && self.passed(slowly, offeredAt);
  }

  /** Whether any of the rounds with which these offers end has failed to shrink. */
  private static boolean hasLostGround(List<Blob> offers) {
    for (int i = offers.size() - 1; i > 0 && Round.is(offers.get(i - 1)); i--) {
      if (offers.get(i).lengthBytes() > SHRUNK * offers.get(i - 1).lengthBytes()) {
        return true;
      }
    }
    return false;
  }

  private long firstHeldAt(Blob offer) {
    return firstHeldAt.computeIfAbsent(offer, _ -> self.now());
  }

  private Stream<Child> counted() {
    return children.all().stream().filter(child -> standbys.counts(child.member()));
  }
}
