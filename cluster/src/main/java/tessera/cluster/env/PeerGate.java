package tessera.cluster.env;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;
import tessera.store.config.Formats;

/**
 * Keeps out all messages from nodes older than 0.6.0, so that none is ever followed, counted or
 * taken as evidence. Those of 0.6.0 are kept out too while the cluster's formats are older than
 * theirs, since they then work with such nodes.
 */
public final class PeerGate {
  public static final String TOO_OLD =
      "a node older than 0.6.0 cannot run beside this one; stop all nodes, and start them on this release";

  private static final String NOT_RISEN =
      "this node's formats are older than 0.6.0's, so the cluster may have an earlier node; finish the upgrade to 0.6.0, or stop all nodes and start them on this release";

  private static final Logger LOG = LoggerFactory.getLogger(PeerGate.class);

  private final LocalNode self;
  private final BooleanSupplier isServing;
  private final IntervalTimer complaints;

  /** An empty node replays old formats on its way to the cluster's. */
  private boolean hasCaughtUp;

  public PeerGate(LocalNode self, BooleanSupplier isServing) {
    this.self = self;
    this.isServing = isServing;
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.hasCaughtUp = self.store().config().isPresent();
  }

  public boolean admits(Envelope envelope) {
    if (envelope.wire() == null || envelope.wire() < Formats.PREVIOUS.wire()) {
      return refuse(envelope, TOO_OLD);
    }
    boolean isOfAnEarlierRelease = envelope.wire() < self.wire();
    return !(isOfAnEarlierRelease && hasOlderFormats()) || refuse(envelope, NOT_RISEN);
  }

  private boolean hasOlderFormats() {
    hasCaughtUp |= isServing.getAsBoolean();
    return hasCaughtUp
        && self.store()
            .config()
            .filter(own -> !own.formats().hasLog(Formats.SIXTH_LOG))
            .isPresent();
  }

  private boolean refuse(Envelope envelope, String why) {
    if (complaints.isDue()) {
      LOG.error("Ignoring {}: {}", envelope.from().name(), why);
    }
    return false;
  }
}
