package tessera.cluster.write;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.DirectoryMessage.AskLeader;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.group.Member;

/**
 * Finds out whether this node's own link to the primary works. While it does not, writes go by way
 * of the node from which this one takes the log.
 */
public final class PrimaryRoute {
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(200);
  private static final Duration DOWN_AFTER = Duration.ofSeconds(2);

  private final LocalNode self;
  private final Supplier<Optional<Member>> parent;
  private final IntervalTimer probing;
  private Optional<Member> parentAtTick = Optional.empty();

  /** A primary from which a message is due, and since when. */
  private @Nullable Member awaited;

  private long awaitedSince;

  public PrimaryRoute(LocalNode self, Supplier<Optional<Member>> parent) {
    this.self = self;
    this.parent = parent;
    this.probing = new IntervalTimer(self, BETWEEN_PROBES);
  }

  /** The primary itself, or the node that is to relay a write, or nothing if there is no way. */
  Optional<Member> nextHopTo(Member primary) {
    return relayFor(primary).or(() -> Optional.of(primary)).filter(hop -> !self.isUnreachable(hop));
  }

  void expectWordFrom(Member primary) {
    if (!primary.isForeign() && !primary.equals(awaited) && !primary.name().equals(self.name())) {
      awaited = primary;
      awaitedSince = self.now();
    }
  }

  public void heardFrom(Member node) {
    if (node.equals(awaited)) {
      awaited = null;
    }
  }

  /** A node deep in the tree hears from the primary only when it asks, so it must ask again. */
  void tick() {
    Member primary = self.directory().primary().orElse(null);
    Optional<Member> before = parentAtTick;
    parentAtTick = parent.get();
    if (primary == null) {
      return;
    }
    boolean hasLeftIt = before.equals(Optional.of(primary)) && !parentAtTick.equals(before);
    if (hasLeftIt || self.isUnreachable(primary)) {
      expectWordFrom(primary);
    }
    if ((self.isUnreachable(primary) || isSilentFor(BETWEEN_PROBES, primary)) && probing.isDue()) {
      self.send(
          primary,
          self.group().ordersWrites() ? new AskNodeReport(self.nextId()) : new AskLeader());
    }
  }

  /** Whether it has left a message unanswered for this long, and no other node can be tried. */
  boolean isOutOfReachFor(Duration time, Member primary) {
    return isSilentFor(time, primary) && relayFor(primary).isEmpty();
  }

  private Optional<Member> relayFor(Member primary) {
    return isSilentFor(DOWN_AFTER, primary) ? parent.get() : Optional.empty();
  }

  private boolean isSilentFor(Duration time, Member primary) {
    return primary.equals(awaited) && self.passed(time, awaitedSince);
  }
}
