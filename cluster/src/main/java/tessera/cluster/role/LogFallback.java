package tessera.cluster.role;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.id.LogId;
import tessera.store.log.LogReach;

/**
 * Keeps a log that the node is replacing until the replacement is sure, and otherwise goes back to
 * it. Meanwhile the node reports the log that it keeps, and answers no fence.
 *
 * <p>For a forced recovery, by a salvage or by a copy, that is until the recovery has listed its
 * group. And any log is kept until the copy goes as far, since its source may yet prove damaged.
 */
public final class LogFallback {
  private static final Logger LOG = LoggerFactory.getLogger(LogFallback.class);

  /** A recovery that is under way invites each such node several times in this. */
  private static final Duration UNINVITED = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofSeconds(2);

  private sealed interface Cause {}

  /** This node's own request, and the nodes that have been asked for the lost pieces. */
  private record Salvage(Future<?> request, Set<String> asked) implements Cause {}

  private record Copy(Member leader) implements Cause {}

  /** The log is of no use as it is, and the others seem to have all that it had. */
  private record SetAside(boolean holdsOnlyASalvage) implements Cause {}

  private final LocalNode self;
  private final NodePoller poller;
  private final CoordinatorClient coordination;
  private final RoleTransitions transitions;
  private final IntervalTimer rereading;
  private @Nullable Cause cause;

  private long invitedAt;
  private boolean hasDiverged;

  public LogFallback(
      LocalNode self,
      CoordinatorClient coordination,
      NodePoller poller,
      RoleTransitions transitions) {
    this.poller = poller;
    this.self = self;
    this.coordination = coordination;
    this.transitions = transitions;
    this.rereading = new IntervalTimer(self, Duration.ofSeconds(1));
  }

  /** Whether this node keeps a log beside the one that it works on. */
  public boolean isKept() {
    return self.store().recovery().hasFallback();
  }

  /** Whether it keeps one for another node's recovery. */
  public boolean isKeptForAnother() {
    return isKept() && cause instanceof Copy;
  }

  /** Salvages the log, for as long as the request is under way. Gives whether it did. */
  public boolean salvage(
      Set<String> mayGiveUp, boolean isNewCluster, Set<String> asked, Future<?> request) {
    cause = new Salvage(request, Set.copyOf(asked));
    boolean switched = self.store().recovery().salvage(mayGiveUp, isNewCluster);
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
      self.store().recovery().keepFallback();
      LOG.warn("Keeping this log until the recovery by {} has succeeded", leader.get().name());
    }
  }

  /** Starts again with an empty log, and keeps the present one for as long as it may be needed. */
  public void replaceLog(String reason) {
    keepIfForced();
    if (!isKept()) {
      setAside();
    }
    transitions.startOver(reason);
  }

  /** Whether a copy has lacked a record that this log knows to be committed. */
  public boolean hasDiverged() {
    return hasDiverged && !wasGivenUp(self.store().recovery().reach().committed());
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
    if (isKept()
        && !(cause instanceof SetAside)
        && self.roster().members().stream().limit(1).anyMatch(leader()::equals)) {
      if (cause instanceof Copy
          && self.roster().forcedIn().isAfter(self.store().log().last().epoch())) {
        setAside();
      } else {
        self.store().recovery().dropFallback();
      }
    }
  }

  public void tick() {
    if (!isKept()) {
      return;
    }
    if (cause instanceof SetAside setAside) {
      watchCopy(setAside);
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

  private void setAside() {
    cause = new SetAside(self.holdsOnlyASalvage());

    self.store().recovery().setLogAside();
  }

  private void watchCopy(SetAside setAside) {
    Store store = self.store();
    LogReach kept = store.recovery().reach();
    if (self.roster().forcer().isPresent()) {
      transitions.fallBack();
    } else if (!kept.isCoveredBy(store.log().last()) || store.log().last().equals(LogId.START)) {
      if (rereading.isDue()) {
        Member asker = self.member();
        poller.ask(
            self.others().toList(), POLL, nodeReports -> fallBackIfNeeded(asker, nodeReports));
      }
    } else if (store.log().contains(kept.committed())
        || wasGivenUp(kept.committed())
        || setAside.holdsOnlyASalvage()) {
      store.log().syncNow();
      store.recovery().dropFallback();
      LOG.info("The copy has reached {}, so the log that was set aside can go", store.log().last());
    } else {
      LOG.error(
          "Keeping the old log: record {} is committed there, and the copy lacks it",
          kept.committed());
      hasDiverged = true;
      transitions.fallBack();
    }
  }

  private boolean wasGivenUp(LogId record) {
    return self.roster().forcedIn().isAfter(record.epoch());
  }

  /** Only with its old log can this node give a peer a piece of it, or an operator the rest. */
  private void fallBackIfNeeded(Member asker, Map<Member, NodeReport> nodeReports) {
    if (!self.store().recovery().isLogSetAside() || !self.member().equals(asker)) {
      return;
    }

    if (nodeReports.size() > 1
        && !new Evidence(coordination, nodeReports).sufficesWithout(Set.of())) {
      transitions.fallBack();
    }
  }

  private boolean isForsaken() {
    return isKeptForAnother() && self.passed(UNINVITED, invitedAt);
  }

  private Member leader() {
    return cause instanceof Copy copy ? copy.leader() : self.member();
  }
}
