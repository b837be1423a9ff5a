package tessera.cluster.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;

import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import tessera.cluster.net.FrameCodec;
import tessera.store.id.LogId;

/** The znode that names a recent commit of one cluster's primary. Its calls block. */
final class CommitNote {
  private static final FrameCodec<LogId> CODEC = new FrameCodec<>(LogId.class);
  private static final int ANY_VERSION = -1;

  private CommitNote() {}

  static void write(ZooKeeper session, List<ACL> acl, long clusterId, LogId committed)
      throws KeeperException, InterruptedException {
    byte[] frame = CODEC.encode(committed);
    try {
      session.setData(pathOf(clusterId), frame, ANY_VERSION);
    } catch (KeeperException.NoNodeException first) {
      session.create(pathOf(clusterId), frame, acl, PERSISTENT);
    }
  }

  static LogId read(ZooKeeper session, long clusterId)
      throws KeeperException, InterruptedException {
    try {
      return CODEC.decode(session.getData(pathOf(clusterId), false, null));
    } catch (KeeperException.NoNodeException none) {
      return LogId.START;
    }
  }

  private static String pathOf(long clusterId) {
    return ClusterRecordStore.ROOT + "/committed-" + clusterId;
  }
}
