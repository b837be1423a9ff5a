package tessera.cluster.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.TakeoverMessage.HandOver;
import tessera.cluster.env.TakeoverMessage.Leaving;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;

/**
 * Takes a node that is about to stop out of the group, so that its going costs no write any time.
 * None of this is needed for safety: a node may stop at any moment. On the loop.
 */
public final class GracefulShutdown {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final Duration PATIENCE = Timeouts.DEFAULT.handover().shutdown();
  private static final Duration POLL = Duration.ofMillis(400);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(50);

  /** The group, and enough others to find a new standby among. */
  private static final int MOST_ASKED = 8;

  private final NodeContext context;
  private final LocalNode self;
  private final Supplier<RoleState> roleState;
  private final CompletableFuture<Boolean> result;
  private final long since;

  /** The result is whether the node is out of the group. */
  public GracefulShutdown(
      NodeContext context, Supplier<RoleState> roleState, CompletableFuture<Boolean> result) {
    this.context = context;
    this.self = context.self();
    this.roleState = roleState;
    this.result = result;
    this.since = self.now();
  }

  public void step() {
    self.noteLeaving(self.member());
    List<Member> asked = self.others().limit(MOST_ASKED).toList();
    asked.forEach(node -> self.send(node, new Leaving()));
    if (!isNeeded()) {
      result.complete(true);
    } else {
      context.poller().ask(asked, POLL, nodeReports -> polled(asked, nodeReports));
    }
  }

  private boolean isNeeded() {
    Roster roster = self.roster();
    return roster.members().contains(self.member()) || self.member().equals(roster.candidate());
  }

  private void polled(List<Member> asked, Map<Member, NodeReport> nodeReports) {
    List<Member> staying = NodeReport.witnesses(nodeReports);
    long merelyLate =
        asked.stream()
            .filter(node -> !nodeReports.containsKey(node) && !self.isUnreachable(node))
            .count();
    if (staying.size() + merelyLate < 2
        || !context.coordination().isInTouch()
        || self.passed(PATIENCE, since)) {
      if (isNeeded()) {
        LOG.warn("Stopping as a member of the group, since no other group can be formed just now");
      }
      result.complete(!isNeeded());
      return;
    }
    self.roster().standbys().stream()
        .filter(
            standby -> staying.size() >= 2 && staying.contains(standby) && roleState.get().leads())
        .min(HealthPolicy.bestSuccessorFirst(self, nodeReports))
        .ifPresent(successor -> roleState.get().onMessage(self.member(), new HandOver(successor)));
    self.loop().schedule(BETWEEN_POLLS, this::step);
  }
}
