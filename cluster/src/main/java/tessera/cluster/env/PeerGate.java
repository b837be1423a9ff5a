package tessera.cluster.env;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Message.AskNodeReport;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.group.Member;
import tessera.store.config.Formats;

/**
 * Keeps out all messages from nodes older than 0.3.0, so that none is ever followed, counted or
 * taken as evidence.
 *
 * <p>Most of their messages look like those of 0.3.0. So a run that does not state its wire format
 * is first asked what it reads, and its messages wait for the answer.
 */
public final class PeerGate {
  public static final String TOO_OLD =
      "a node older than 0.3.0 cannot run beside this one; stop all nodes, and start them on this release";

  private static final Logger LOG = LoggerFactory.getLogger(PeerGate.class);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final int MAX_WAITING = 64;

  private final LocalNode self;
  private final Consumer<Envelope> receiver;
  private final IntervalTimer complaints;
  private final Map<String, Member> admittedByAddress = new HashMap<>();
  private final Map<Member, List<Envelope>> waiting = new HashMap<>();

  public PeerGate(LocalNode self, Consumer<Envelope> receiver) {
    this.self = self;
    this.receiver = receiver;
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
  }

  /** Gives the message to the receiver now, later or never. */
  public void pass(Envelope envelope) {
    Member from = envelope.from();
    if (envelope.wire() != null || from.equals(admittedByAddress.get(from.peer()))) {
      receiver.accept(envelope);
    } else if (!(envelope.message() instanceof NodeReport nodeReport)) {
      hold(envelope);
    } else if (nodeReport.reads().newest().log() >= Formats.PREVIOUS.log()) {
      admittedByAddress.put(from.peer(), from);
      List<Envelope> held = waiting.remove(from);
      if (held != null) {
        held.forEach(receiver);
      }
      receiver.accept(envelope);
    } else if (complaints.isDue()) {
      LOG.error("Ignoring {}: {}", from.name(), TOO_OLD);
    }
  }

  private void hold(Envelope envelope) {
    Member from = envelope.from();
    List<Envelope> held = waiting.computeIfAbsent(from, _ -> new ArrayList<>());
    if (held.isEmpty()) {
      self.send(from, new AskNodeReport(self.nextId()));
      self.loop().schedule(PATIENCE, () -> waiting.remove(from));
    }
    if (held.size() < MAX_WAITING) {
      held.add(envelope);
    }
  }
}
