package tessera.cluster.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOUtils;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's files, made to survive a power cut. ZooKeeper syncs its log, but neither its
 * snapshots nor its directory, and it refuses to start on a log whose only snapshot is lost.
 *
 * <p>A failure of the log ends the process. ZooKeeper would go on, and write the half of a
 * transaction that it had written once more, after which the log cannot be read.
 */
final class DurableData extends FileTxnSnapLog {
  private static final Logger LOG = LoggerFactory.getLogger(DurableData.class);

  private interface Access<T> {
    T run() throws IOException;
  }

  private final Path directory;
  private volatile boolean stopping;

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
    orExit(
        () -> {
          super.rollLog();
          return rolled.getAndSet(true);
        });
  }

  @Override
  public boolean truncateLog(long zxid) {
    rolled.set(true);
    return super.truncateLog(zxid);
  }

  @Override
  public void commit() throws IOException {
    orExit(
        () -> {
          super.commit();
          if (rolled.getAndSet(false)) {
            syncDirectory();
          }
          return true;
        });
  }

  @Override
  public boolean append(Request request) throws IOException {
    return orExit(() -> super.append(request));
  }

  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    return orExit(() -> super.fastForwardFromEdits(tree, sessions, listener));
  }

  /** From now on the files may be closed under those who use them, which is no failure. */
  void stop() {
    stopping = true;
  }

  void syncDirectory() throws IOException {
    IOUtils.fsync(directory, true);
  }

  private <T> T orExit(Access<T> access) throws IOException {
    try {
      return access.run();
    } catch (IOException failure) {
      // An interrupt, as when it changes its role, closes a channel but tears no transaction.
      if (!stopping && !(failure instanceof ClosedChannelException)) {
        LOG.error("Stopping, since the log in {} has failed", directory, failure);
        ServiceUtils.requestSystemExit(ExitCode.UNEXPECTED_ERROR.getValue());
      }
      throw failure;
    }
  }
}
