package tessera.cluster.zookeeper;

import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes to an ensemble's other clients the entries that were made before the secrets. */
final class Enclosure {
  private static final Logger LOG = LoggerFactory.getLogger(Enclosure.class);
  private static final int ANY_VERSION = -1;

  private Enclosure() {}

  /** The root goes last, so that a closed root shows that the work was finished. */
  static void ensure(ZooKeeper session, List<ACL> acl)
      throws KeeperException, InterruptedException {
    if (!acl.equals(Ids.OPEN_ACL_UNSAFE) && isOpen(session, RecordKeeper.ROOT)) {
      LOG.info("Closing {} to the ensemble's other clients", RecordKeeper.ROOT);
      closeBelow(session, RecordKeeper.ROOT, acl);
      session.setACL(RecordKeeper.ROOT, acl, ANY_VERSION);
    }
  }

  private static void closeBelow(ZooKeeper session, String parent, List<ACL> acl)
      throws KeeperException, InterruptedException {
    for (String child : session.getChildren(parent, false)) {
      String path = parent + "/" + child;
      try {
        session.setACL(path, acl, ANY_VERSION);
        closeBelow(session, path, acl);
      } catch (KeeperException.NoNodeException gone) {
        // A stopped node's entry has ended with its session.
      }
    }
  }

  private static boolean isOpen(ZooKeeper session, String path)
      throws KeeperException, InterruptedException {
    return session.exists(path, false) != null
        && session.getACL(path, new Stat()).stream()
            .anyMatch(entry -> entry.getId().equals(Ids.ANYONE_ID_UNSAFE));
  }
}
