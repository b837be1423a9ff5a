package tessera.cluster.env;

import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Network.Envelope;
import tessera.store.config.Formats;

/**
 * Keeps out all messages from nodes older than 0.5.0, so that none is ever followed, counted or
 * taken as evidence.
 */
public final class PeerGate {
  public static final String TOO_OLD =
      "a node older than 0.5.0 cannot run beside this one; stop all nodes, and start them on this release";

  private static final Logger LOG = LoggerFactory.getLogger(PeerGate.class);

  private final Consumer<Envelope> receiver;
  private final IntervalTimer complaints;

  public PeerGate(LocalNode self, Consumer<Envelope> receiver) {
    this.receiver = receiver;
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
  }

  public void pass(Envelope envelope) {
    if (envelope.wire() != null && envelope.wire() >= Formats.PREVIOUS.wire()) {
      receiver.accept(envelope);
    } else if (complaints.isDue()) {
      LOG.error("Ignoring {}: {}", envelope.from().name(), TOO_OLD);
    }
  }
}
