package tessera.cluster.zookeeper;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.Gatherers;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/** What one child of a path held when it was read. */
@SuppressWarnings("ArrayRecordComponent")
record Znode(String name, byte[] data, Stat stat) {
  static final int ANY_VERSION = -1;

  private static final int READS_AT_ONCE = 256;

  private record Answer(Code code, Znode found) {}

  /** Creates its parents too. The first creation stands. */
  static void createIfAbsent(ZooKeeper session, String path, byte[] data, List<ACL> acl)
      throws KeeperException, InterruptedException {
    // A parent that this client may not add to refuses even the creation of what exists.
    if (path.isEmpty() || session.exists(path, false) != null) {
      return;
    }
    createIfAbsent(session, path.substring(0, path.lastIndexOf('/')), new byte[0], acl);
    try {
      session.create(path, data, acl, CreateMode.PERSISTENT);
    } catch (KeeperException.NodeExistsException e) {
      // Another call came first.
    } catch (KeeperException.NoNodeException noParent) {
      if (path.lastIndexOf('/') > 0 || path.equals("/")) {
        throw noParent;
      }
      // The session has a chroot, which is yet to be made.
      createIfAbsent(session, "/", new byte[0], acl);
      createIfAbsent(session, path, data, acl);
    }
  }

  static void deleteIfPresent(ZooKeeper session, String path)
      throws KeeperException, InterruptedException {
    try {
      session.delete(path, ANY_VERSION);
    } catch (KeeperException.NoNodeException e) {
      // It has gone already.
    }
  }

  /**
   * Reads those of the children that still exist. The reads are sent together, but not as a {@code
   * multi}, which ZooKeeper 3.5 does not take.
   */
  static List<Znode> readAll(ZooKeeper session, String parent, List<String> names)
      throws KeeperException, InterruptedException {
    List<Znode> found = new ArrayList<>();
    for (List<String> some : names.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
      BlockingQueue<Answer> answers = new ArrayBlockingQueue<>(some.size());
      for (String name : some) {
        session.getData(
            parent + "/" + name,
            false,
            (code, _, _, data, stat) ->
                answers.add(new Answer(Code.get(code), new Znode(name, data, stat))),
            null);
      }
      for (int i = 0; i < some.size(); i++) {
        Answer answer = answers.take();
        if (answer.code == Code.OK) {
          found.add(answer.found);
        } else if (answer.code != Code.NONODE) {
          throw KeeperException.create(answer.code, parent + "/" + answer.found.name);
        }
      }
    }
    return found;
  }
}
