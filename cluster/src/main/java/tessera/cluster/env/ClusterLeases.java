package tessera.cluster.env;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import tessera.cluster.group.Member;
import tessera.store.config.Formats;
import tessera.store.follow.KnownCluster;

/**
 * For how long each other cluster of this history has promised not to be promoted by force. One
 * that is silent may have been, and may be taking writes that this cluster never sees.
 */
public final class ClusterLeases {
  /** How long a node that has just started or woken asks, before it takes silence for an answer. */
  private static final Duration FIRST_ASKING = Duration.ofSeconds(3);

  /** With no more than this left of a lease, all of the grantor's nodes are asked. */
  private static final Duration RENEW_ANYWHERE = Duration.ofMillis(2_500);

  /**
   * On the elapsed clock. {@code peer} is where its grantor is, and {@code reads} what all its
   * nodes read.
   */
  private record Lease(long untilNanos, String peer, Formats reads) {}

  /** What this cluster's nodes all read, by a primary's last survey, and the runs that it found. */
  public record Readers(Formats formats, Set<Member> runs) {}

  private final LocalNode self;
  private final Map<Long, Lease> leases = new HashMap<>();

  /** When all will have had the time to answer. Empty before the first question. */
  private OptionalLong askedAllAtNanos = OptionalLong.empty();

  private long askedAtNanos;
  private Optional<Readers> ownReaders = Optional.empty();

  /** A partition's node does not ask, and so reports its primary's word. */
  private List<Long> silentToThePrimary = List.of();

  ClusterLeases(LocalNode self) {
    this.self = self;
  }

  /** Call it before each round of questions. */
  public void onAsking() {
    long now = self.loop().elapsedNanos();
    if (silent().isEmpty()) {
      askedAllAtNanos = OptionalLong.of(now);
    } else if (askedAllAtNanos.isEmpty() || hasStoodStill(now)) {
      askedAllAtNanos = OptionalLong.of(now + FIRST_ASKING.toNanos());
    }
    askedAtNanos = now;
    leases.values().removeIf(lease -> lease.untilNanos - now <= 0);
  }

  public void grant(long clusterId, String peer, long untilNanos, Formats reads) {
    leases.merge(
        clusterId,
        new Lease(untilNanos, peer, reads),
        (old, next) -> next.untilNanos - old.untilNanos > 0 ? next : old);
  }

  /** The address of the node that gave this cluster's lease, if it answered the last question. */
  public Optional<String> recentGrantorOf(long clusterId) {
    return leaseOf(clusterId, RENEW_ANYWHERE).map(Lease::peer);
  }

  /** The formats that all of that cluster's nodes read, unless it is silent, as one of 0.6.0 is. */
  public Optional<Formats> formatsReadBy(long clusterId) {
    return leaseOf(clusterId, Duration.ZERO).map(Lease::reads);
  }

  /** On the primary, while they read newer formats than the cluster uses. */
  public Optional<Readers> ownReaders() {
    return ownReaders;
  }

  public void setOwnReaders(Optional<Readers> readers) {
    ownReaders = readers;
  }

  private Optional<Lease> leaseOf(long clusterId, Duration leastLeft) {
    return Optional.ofNullable(leases.get(clusterId))
        .filter(lease -> lease.untilNanos - self.loop().elapsedNanos() > leastLeft.toNanos());
  }

  /** The other clusters that were last seen in this history, and have not been removed. */
  public List<KnownCluster> ofThisHistory() {
    return self.store().followers().list().stream()
        .filter(other -> !other.isRemoved() && other.mayBeIn(self.store().historyId()))
        .toList();
  }

  /** The ids of those of them that have no lease. */
  public List<Long> silent() {
    return ofThisHistory().stream()
        .map(KnownCluster::clusterId)
        .filter(
            id ->
                self.group().ordersWrites()
                    ? leaseOf(id, Duration.ZERO).isEmpty()
                    : silentToThePrimary.contains(id))
        .toList();
  }

  public void setSilentToThePrimary(List<Long> clusterIds) {
    silentToThePrimary = clusterIds;
  }

  /** Whether a cluster that can be reached has had the time to say that it has gone on alone. */
  public boolean hasAskedAll() {
    long now = self.loop().elapsedNanos();
    boolean hasWaited =
        askedAllAtNanos.isPresent()
            && !hasStoodStill(now)
            && now - askedAllAtNanos.getAsLong() >= 0;
    return hasWaited || silent().isEmpty();
  }

  private boolean hasStoodStill(long nowNanos) {
    return nowNanos - askedAtNanos > FIRST_ASKING.toNanos();
  }
}
