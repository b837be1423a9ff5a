package tessera.cluster.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.store.checkpoint.Backup;
import tessera.store.id.LogId;

/**
 * Lets a client copy one snapshot's files, however long that takes. One node holds them, and any
 * node takes the requests. Any thread may call it.
 */
public interface BackupService {
  /** The most bytes that one read gives. */
  int MAX_READ_BYTES = 4 << 20;

  /** Names a backup, and the incarnation of the node that holds it. */
  record Id(long holder, long number) {}

  /** A backup that this node keeps for as long as it is being read. */
  record Started(Id id, Backup.Contents contents, @Nullable Survey survey) {
    public Started(Id id, Backup.Contents contents) {
      this(id, contents, null);
    }
  }

  /**
   * What the node that began a best-effort backup found.
   *
   * @param logEnds where each group's best log ends
   * @param silent the nodes that did not answer, if the coordinators did not either
   */
  record Survey(List<LogId> logEnds, List<String> silent) {}

  /** Starts a backup that has every write acknowledged before now. */
  CompletableFuture<Started> start();

  /**
   * Starts a backup of the best logs among the nodes that answer. It needs no leader, and so may
   * lack acknowledged writes, and have others that were never committed.
   */
  CompletableFuture<Started> startBestEffort();

  /** Up to {@code length} bytes of one of its files, or their SHA-256. */
  CompletableFuture<byte[]> read(Id id, String file, long offset, int length, boolean digest);

  /** Safe to repeat. */
  void end(Id id);
}
