package tessera.cluster;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Self;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Origin;
import tessera.cluster.post.Parts;
import tessera.store.Store;

/**
 * Moves a node, with its log, to the cluster that a {@link Founding} has recorded. The record is
 * all that it needs, so a node that dies first moves when it next starts. On the loop.
 */
record ClusterSwitch(Parts parts, Reads reads) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSwitch.class);

  /** Whether the record is of a new cluster that this node is to move to. */
  boolean isCalledFor(ClusterRecord record) {
    Self self = parts.self();
    Store store = self.store();
    Origin origin = record.origin();
    return origin != null
        && origin.admits(store.clusterId(), self.member(), store.soundEnd().beforeOpening())
        && record.roster().epoch().leapsFrom(self.epoch())
        && !store.hasFallback();
  }

  /** The node must neither lead nor follow a parent. */
  void moveTo(ClusterRecord record) {
    Store store = parts.self().store();
    LOG.warn("Leaving cluster {}, as an operator has asked", store.clusterId());
    parts.freshness().forget();
    reads.forgetFloor();
    if (!store.isWrecked()) {
      // What a failed recovery has left holds no write, and would outrank the best log.
      store.truncateAfter(
          store.soundEnd().beforeOpening().position().max(store.committed().position()));
      store.syncNow();
    }
    store.moveTo(record.clusterId(), record.roster().epoch());
    parts.self().learn(record.roster());
    LOG.info("Joined cluster {}", record.clusterId());
  }
}
