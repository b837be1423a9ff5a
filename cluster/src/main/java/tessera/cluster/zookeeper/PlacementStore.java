package tessera.cluster.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import tessera.cluster.group.Placements;
import tessera.cluster.net.FrameCodec;

/** The znode that holds the {@link Placements}. Only a partitioned cluster has it. */
final class PlacementStore {
  private static final String PATH = ClusterRecordStore.ROOT + "/placements";
  private static final FrameCodec<Placements> CODEC = new FrameCodec<>(Placements.class);

  private PlacementStore() {}

  /** Blocks. It goes round again only when another node's change has come first. */
  static Placements change(ZooKeeper session, List<ACL> acl, UnaryOperator<Placements> change)
      throws KeeperException, InterruptedException {
    while (true) {
      Stat stat = session.exists(PATH, false);
      Placements found =
          stat == null ? Placements.NONE : CODEC.decode(session.getData(PATH, false, stat));
      Placements next = change.apply(found);
      if (next.equals(found)) {
        return found;
      }
      try {
        if (stat == null) {
          session.create(PATH, CODEC.encode(next), acl, PERSISTENT);
        } else {
          session.setData(PATH, CODEC.encode(next), stat.getVersion());
        }
        return next;
      } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException e) {
        // The refusal came after that change, so this session's server now has it.
      }
    }
  }
}
