package tessera.cluster.zookeeper;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.Gatherers;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** What one child of a path held when it was read. */
@SuppressWarnings("ArrayRecordComponent")
record Znode(String name, byte[] data, Stat stat) {
  private static final int READS_AT_ONCE = 256;

  private record Answer(Code code, Znode found) {}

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
