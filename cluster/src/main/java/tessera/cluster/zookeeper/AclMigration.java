package tessera.cluster.zookeeper;

import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes to an ensemble's other clients the entries that were made before these secrets. */
final class AclMigration {
  private static final Logger LOG = LoggerFactory.getLogger(AclMigration.class);
  private static final int ANY_VERSION = -1;

  private AclMigration() {}

  static void ensure(ZooKeeper session, List<ACL> acl)
      throws KeeperException, InterruptedException {
    if (!acl.equals(Ids.OPEN_ACL_UNSAFE) && isOpen(session, ClusterRecordStore.ROOT)) {
      LOG.info("Closing {} to the ensemble's other clients", ClusterRecordStore.ROOT);
      try {
        close(session, ClusterRecordStore.ROOT, acl);
      } catch (KeeperException.NoAuthException refused) {
        // The ensemble's owner has chosen that ACL, and the cluster can work under it.
        LOG.warn(
            "{} stays open to the ensemble's other clients, since this node lacks the admin right there; set its ACL with ZooKeeper's own tools",
            refused.getPath());
      }
    }
  }

  /** A parent goes after its children, so that a closed one shows that the work was finished. */
  static void close(ZooKeeper session, String path, List<ACL> acl)
      throws KeeperException, InterruptedException {
    try {
      for (String child : session.getChildren(path, false)) {
        close(session, path + "/" + child, acl);
      }
      session.setACL(path, acl, ANY_VERSION);
    } catch (KeeperException.NoNodeException gone) {
      // A stopped node's entry has ended with its session.
    } catch (KeeperException.NoAuthException refused) {
      if (isOpen(session, path)) {
        throw refused;
      }
    }
  }

  private static boolean isOpen(ZooKeeper session, String path)
      throws KeeperException, InterruptedException {
    try {
      return session.getACL(path, new Stat()).stream()
          .anyMatch(entry -> entry.getId().equals(Ids.ANYONE_ID_UNSAFE));
    } catch (KeeperException.NoNodeException | KeeperException.NoAuthException notToUs) {
      return false;
    }
  }
}
