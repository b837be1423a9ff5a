package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.cluster.env.Self;
import tessera.cluster.ship.Children;
import tessera.store.Blob;

/**
 * Decides when a merge whose output is being copied ahead may be logged: once a counted standby
 * holds the file, and so does every serving replica that is neither silent nor much slower.
 */
final class MergeGate {
  private static final Duration LEAST_GRACE = Duration.ofSeconds(1);

  /**
   * Replicas get this many times as long as the first standby took: each level of the tree copies
   * the whole file before the next begins, and one that misses it stalls until it has caught up.
   */
  private static final int GRACE_FACTOR = 8;

  /**
   * The first standby says nothing of another's link, so the largest offers also get the time that
   * they take at this rate. Only a few do, or one slow replica could make merges pile up.
   */
  private static final long SLOW_BYTES_PER_SECOND = 8 << 20;

  private static final int MOST_AWAITED_SLOWLY = 3;

  private static final Duration BUSY = Duration.ofSeconds(2);

  private final Self self;
  private final Children children;
  private final Standbys standbys;
  private final Map<Blob, Long> offeredAt = new HashMap<>();
  private final Map<Blob, Long> deadlines = new HashMap<>();
  private boolean waitsOvertime;

  MergeGate(Self self, Children children, Standbys standbys) {
    this.self = self;
    this.children = children;
    this.standbys = standbys;
  }

  /**
   * Those of the present offers that may be logged now.
   *
   * @param patient whether a standby that is busy copying may take longer than its grace. Merges
   *     then pile up, which slows the writes to what it can take.
   */
  List<Blob> passing(List<Blob> offers, boolean patient) {
    waitsOvertime = false;
    offeredAt.keySet().retainAll(offers);
    deadlines.keySet().retainAll(offers);
    return offers.stream()
        .filter(offer -> passes(offer, patient) && !isAwaitedSlowly(offer, offers))
        .toList();
  }

  /** Whether, at the last call, a busy standby lacked an offer whose grace was over. */
  boolean waitsOvertime() {
    return waitsOvertime;
  }

  private boolean passes(Blob offer, boolean patient) {
    long now = self.now();
    long tookNanos = now - offeredAt.computeIfAbsent(offer, _ -> now);
    if (children.all().stream()
        .noneMatch(
            child -> standbys.counts(child.member()) && child.report().held().contains(offer))) {
      return false;
    }
    long deadline =
        deadlines.computeIfAbsent(
            offer, _ -> now + Math.max(LEAST_GRACE.toNanos(), GRACE_FACTOR * tookNanos));
    boolean settled = children.haveSettled(offer);
    boolean overtime = !settled && now >= deadline && isAwaitedByBusyStandby(offer);
    waitsOvertime |= overtime;
    return !(overtime && patient) && (now >= deadline || settled);
  }

  private boolean isAwaitedSlowly(Blob offer, List<Blob> offers) {
    long larger =
        offers.stream().filter(other -> other.lengthBytes() > offer.lengthBytes()).count();
    Duration allowed = Duration.ofSeconds(offer.lengthBytes() / SLOW_BYTES_PER_SECOND);
    return larger < MOST_AWAITED_SLOWLY
        && !children.haveSettled(offer)
        && !self.passed(allowed, offeredAt.getOrDefault(offer, 0L));
  }

  private boolean isAwaitedByBusyStandby(Blob offer) {
    return children.all().stream()
        .filter(child -> standbys.counts(child.member()) && child.hasCopiedWithin(BUSY))
        .anyMatch(child -> !child.report().held().contains(offer));
  }
}
