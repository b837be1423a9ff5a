package tessera.cluster;

import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message.LogEnd;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.group.Member;
import tessera.cluster.replica.Readiness;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.store.Store;
import tessera.store.id.LogPosition;
import tessera.store.log.ValidLogEnd;

/** Says how a node stands, for the other nodes' polls and for the cluster's status. On the loop. */
final class NodeReporter {
  private final NodeContext context;
  private final LocalNode self;
  private final Store store;
  private final Readiness readiness;

  NodeReporter(NodeContext context, Readiness readiness) {
    this.context = context;
    this.self = context.self();
    this.store = self.store();
    this.readiness = readiness;
  }

  NodeReport report(long id, RoleState roleState) {
    // A node that stands aside hears no primary, and would take old news for a sign of life.
    long heardNanos =
        roleState instanceof Inactive ? Long.MAX_VALUE : context.freshness().silentNanos();
    long silentNanos = roleState.isMakingHeadway() ? 0 : heardNanos;
    String trouble = trouble(roleState);
    ValidLogEnd end = store.recovery().validEnd();
    return new NodeReport(
        id,
        self.roster(),
        new LogEnd(
            end.last(),
            trouble == null && !store.recovery().hasFallback()
                ? store.retainedAfter()
                : LogPosition.START),
        silentNanos,
        trouble == null
            && context.coordination().isInTouch()
            && roleState.hearsTheGroup()
            && roleState.hardship().isEmpty(),
        store.disk().isShort(),
        roleState.role(),
        trouble == null && context.commonSeq().isServing(),
        context.freshness().lagNanos(),
        roleState.parent().map(Member::name).orElse(null),
        trouble,
        self.reads(),
        readiness.health(roleState.hardship().orElse(null)),
        end.beforeOpening(),
        store.disk().isUnderQuota() ? true : null,
        store.unloggedAncestor().orElse(null),
        roleState.unheardStandbys());
  }

  /** Why a takeover cannot count on this node, if it cannot. */
  private @Nullable String trouble(RoleState roleState) {
    if (roleState instanceof Inactive inactive) {
      return inactive.trouble();
    }
    if (context.fallback().isKeptForAnother()) {
      return "is copying the log of a forced recovery";
    }
    if (store.disk().isHung()) {
      return "has a disk that hangs";
    }
    return self.isLeaving(self.member()) ? "is stopping" : null;
  }
}
