package tessera.cluster.env;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.id.Token;

/**
 * Keeps out the messages and asks that were meant for another node. An address passes from node to
 * node, and a host's name may lead to an old one, so arriving here shows nothing.
 */
public final class AddresseeCheck {
  private static final Logger LOG = LoggerFactory.getLogger(AddresseeCheck.class);

  private final LocalNode self;
  private final String peer;
  private final IntervalTimer complaints;

  public AddresseeCheck(LocalNode self) {
    this.self = self;
    this.peer = self.member().peer();
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
  }

  /**
   * Any thread. A node that has joined no cluster yet may be about to join the sender's.
   *
   * @param to null from a release that the {@link PeerGate} keeps out
   */
  public boolean refuses(String sender, long clusterId, @Nullable Addressee to) {
    if (to == null) {
      return false;
    }
    long ownCluster = self.store().identity().clusterId();
    boolean isNamed = to.name().equals(self.name()) && to.peer().equals(peer);
    boolean isInGroup = clusterId == ownCluster && to.group().equals(self.group());
    if (isNamed && (isInGroup || ownCluster == 0)) {
      return false;
    }
    self.loop().execute(() -> complain(sender, clusterId, to));
    return true;
  }

  /** An ask names its history, whose snapshots are the same in a follower and its source. */
  public boolean refusesAsk(Token snapshot, Addressee to) {
    boolean isOwn = self.store().isOfThisCluster(snapshot);
    return refuses(
        "a reader", isOwn ? self.store().identity().clusterId() : snapshot.clusterId(), to);
  }

  private void complain(String sender, long clusterId, Addressee to) {
    if (complaints.isDue()) {
      LOG.warn("Refusing a connection from {}, meant for {} of cluster {}", sender, to, clusterId);
    }
  }
}
