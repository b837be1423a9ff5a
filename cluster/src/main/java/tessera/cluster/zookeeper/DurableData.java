package tessera.cluster.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.env.Disk;
import tessera.store.env.FileDisk;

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
    sync(data.toPath());
    writeNewestLogsAgain();
  }

  /**
   * The last process may have ended on a failed sync, and this one would then vote with what is
   * only in the cache. A commit syncs the newest log, and the one from which that has just rolled.
   * Snapshots and epochs get their names only once they are synced.
   */
  private void writeNewestLogsAgain() throws IOException {
    File[] logs = directory.toFile().listFiles((_, name) -> name.matches("log\\.[0-9a-f]+"));
    for (File log :
        Util.sortDataDir(logs, FileTxnLog.LOG_FILE_PREFIX, false).stream().limit(2).toList()) {
      try (Disk.File file = FileDisk.openAlone(log.toPath())) {
        file.writeAgain(0, file.length());
        file.sync();
      }
    }
    syncDirectory();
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
          return true;
        });
    if (rolled.getAndSet(false)) {
      try {
        syncDirectory();
      } catch (IOException interrupted) {
        rolled.set(true);
        throw interrupted;
      }
    }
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
    orExit(
        () -> {
          sync(directory);
          return true;
        });
  }

  private static void sync(Path directory) throws IOException {
    try {
      FileDisk.sync(directory);
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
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
