package tessera.cluster.recovery;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.ClusterOrigin;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.read.SnapshotSelector;
import tessera.cluster.role.NodeContext;
import tessera.store.Store;

/**
 * Moves a node, with its log, to the cluster that a {@link NewClusterRecovery} has recorded. The
 * record is all that it needs, so a node that dies first moves when it next starts. On the loop.
 */
public record ClusterSwitch(NodeContext context, SnapshotSelector reads) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSwitch.class);

  /** Whether the record is of a new cluster that this node is to move to. */
  public boolean isCalledFor(ClusterRecord record) {
    LocalNode self = context.self();
    Store store = self.store();
    ClusterOrigin origin = record.origin();
    return origin != null
        && origin.admits(
            store.identity().clusterId(),
            self.member(),
            store.recovery().validEnd().beforeOpening())
        && record.roster().epoch().leapsFrom(self.epoch())
        && !store.recovery().hasFallback();
  }

  /** The node must neither lead nor follow a parent. */
  public void moveTo(ClusterRecord record) {
    Store store = context.self().store();
    LOG.warn("Leaving cluster {}, as an operator has asked", store.identity().clusterId());
    context.freshness().forget();
    reads.forgetFloor();
    if (!store.recovery().isDamaged()) {
      // What a failed recovery has left holds no write, and would outrank the best log.
      store
          .log()
          .truncateAfter(
              store
                  .recovery()
                  .validEnd()
                  .beforeOpening()
                  .position()
                  .max(store.log().committed().position()));
      store.log().syncNow();
    }
    store.identity().moveTo(record.clusterId(), record.roster().epoch());
    context.self().learn(record.roster());
    LOG.info("Joined cluster {}", record.clusterId());
  }
}
