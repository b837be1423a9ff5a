package tessera.cluster.env;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;
import tessera.store.round.Proposal;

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
   * @param to null from 0.4.0, which uses one connection for all the nodes that had an address
   */
  public boolean refuses(String sender, long clusterId, @Nullable Addressee to) {
    if (to == null) {
      return false;
    }
    long ownCluster = self.store().clusterId();
    boolean isNamed = to.name().equals(self.name()) && to.peer().equals(peer);
    boolean isInGroup = clusterId == ownCluster && to.group().equals(self.group());
    if (isNamed && (isInGroup || ownCluster == 0)) {
      return false;
    }
    self.loop().execute(() -> complain(sender, clusterId, to));
    return true;
  }

  /**
   * Whether it is a proposal of 0.4.0 that has no lines to show which partition it is for. The
   * primary sends one that was dropped again, with its lines.
   */
  public static boolean isAmbiguous(Envelope envelope) {
    return envelope.to() == null
        && envelope.message() instanceof Message.Propose(Proposal proposal)
        && proposal.entries().stream().allMatch(entry -> entry.lines() == null);
  }

  private void complain(String sender, long clusterId, Addressee to) {
    if (complaints.isDue()) {
      LOG.warn("Refusing a connection from {}, meant for {} of cluster {}", sender, to, clusterId);
    }
  }
}
