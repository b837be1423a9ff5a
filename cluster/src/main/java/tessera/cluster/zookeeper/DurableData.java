package tessera.cluster.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOUtils;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * A coordinator's files, made to survive a power cut. ZooKeeper syncs its log, but neither its
 * snapshots nor its directory, and it refuses to start on a log whose only snapshot is lost.
 */
final class DurableData extends FileTxnSnapLog {
  private final Path directory;

  /** Whether the next commit may be the first in a new log file. */
  private final AtomicBoolean rolled = new AtomicBoolean(true);

  DurableData(File data) throws IOException {
    super(data, data);
    directory = getSnapDir().toPath();
    IOUtils.fsync(data.toPath(), true);
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
      throws IOException {
    File snapshot = super.save(tree, sessions, true);
    syncDirectory();
    return snapshot;
  }

  @Override
  public void rollLog() throws IOException {
    super.rollLog();
    rolled.set(true);
  }

  @Override
  public boolean truncateLog(long zxid) {
    rolled.set(true);
    return super.truncateLog(zxid);
  }

  @Override
  public void commit() throws IOException {
    super.commit();
    if (rolled.getAndSet(false)) {
      syncDirectory();
    }
  }

  void syncDirectory() throws IOException {
    IOUtils.fsync(directory, true);
  }
}
