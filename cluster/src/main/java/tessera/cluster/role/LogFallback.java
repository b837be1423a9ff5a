package tessera.cluster.role;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.id.LogId;

/**
 * Makes a forced recovery that fails cost no log. A node that must replace its own for one, by a
 * salvage or by a copy, keeps it until that recovery has listed its group, and otherwise goes back
 * to it. Meanwhile it reports the log that it keeps, and answers no fence.
 */
public final class LogFallback {
  private static final Logger LOG = LoggerFactory.getLogger(LogFallback.class);

  /** A recovery that is under way invites each such node several times in this. */
  private static final Duration UNINVITED = Duration.ofSeconds(8);

  private sealed interface Cause {}

  /** This node's own request, and the nodes that have been asked for the lost pieces. */
  private record Salvage(Future<?> request, Set<String> asked) implements Cause {}

  private record Copy(Member leader) implements Cause {}

  private final LocalNode self;
  private final CoordinatorClient coordination;
  private final RoleTransitions transitions;
  private final IntervalTimer rereading;
  private @Nullable Cause cause;
  private long invitedAt;

  public LogFallback(LocalNode self, CoordinatorClient coordination, RoleTransitions transitions) {
    this.self = self;
    this.coordination = coordination;
    this.transitions = transitions;
    this.rereading = new IntervalTimer(self, Duration.ofSeconds(1));
  }

  /** Whether this node keeps a log beside the one that it works on. */
  public boolean isKept() {
    return self.store().hasFallback();
  }

  /** Whether it keeps one for another node's recovery. */
  public boolean isKeptForAnother() {
    return isKept() && cause instanceof Copy;
  }

  /** Salvages the log, for as long as the request is under way. Gives whether it did. */
  public boolean salvage(Set<String> mayGiveUp, Set<String> asked, Future<?> request) {
    cause = new Salvage(request, Set.copyOf(asked));
    boolean switched = self.store().salvage(mayGiveUp);
    if (switched) {
      transitions.repaired();
    }
    return switched;
  }

  /** To be called before the log is replaced. It is kept if a forced recovery is under way. */
  public void keepIfForced() {
    Optional<Member> leader = self.roster().forcer();
    if (leader.isPresent() && !isKept()) {
      cause = new Copy(leader.get());
      invitedAt = self.now();
      self.store().keepFallback();
      LOG.warn("Keeping this log until the recovery by {} has succeeded", leader.get().name());
    }
  }

  /** Whether this node has salvaged its log without having asked that one, which has data. */
  public boolean hasOverlooked(Member node, NodeReport nodeReport) {
    return isKept()
        && cause instanceof Salvage salvage
        && !salvage.asked().contains(node.name())
        && !nodeReport.log().last().equals(LogId.START);
  }

  public void onInvite(Member from) {
    if (new Copy(from).equals(cause)) {
      invitedAt = self.now();
    }
  }

  /** Must run before the primary of a new roster can commit. */
  public void onRoster() {
    if (isKept() && self.roster().members().stream().limit(1).anyMatch(leader()::equals)) {
      self.store().dropFallback();
    }
  }

  public void tick() {
    if (!isKept()) {
      return;
    }
    Optional<String> candidate =
        Optional.of(self.roster()).map(Roster::candidate).map(Member::name);
    if (!candidate.equals(Optional.of(leader().name()))
        || (cause instanceof Salvage salvage && salvage.request().isDone())) {
      transitions.fallBack();
    } else if (isForsaken() && rereading.isDue()) {
      // The group may have been listed just before its primary fell silent.
      coordination.read(
          read -> {
            if (read.isPresent() && isForsaken()) {
              transitions.fallBack();
            }
          });
    }
  }

  private boolean isForsaken() {
    return isKeptForAnother() && self.passed(UNINVITED, invitedAt);
  }

  private Member leader() {
    return cause instanceof Copy copy ? copy.leader() : self.member();
  }
}
