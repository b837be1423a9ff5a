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

  private final Self self;
  private final Children children;
  private final Standbys standbys;
  private final Map<Blob, Long> offeredAt = new HashMap<>();
  private final Map<Blob, Long> deadlines = new HashMap<>();

  MergeGate(Self self, Children children, Standbys standbys) {
    this.self = self;
    this.children = children;
    this.standbys = standbys;
  }

  /** Those of the present offers that may be logged now. */
  List<Blob> passing(List<Blob> offers) {
    offeredAt.keySet().retainAll(offers);
    deadlines.keySet().retainAll(offers);
    return offers.stream().filter(this::passes).toList();
  }

  private boolean passes(Blob offer) {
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
    return now >= deadline || children.haveSettled(offer);
  }
}
