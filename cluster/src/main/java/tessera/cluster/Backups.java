package tessera.cluster;

import java.util.concurrent.CompletableFuture;
import tessera.store.Backup;

/** Lets a client copy one snapshot's files, however long that takes. Any thread may call it. */
public interface Backups {
  /** A backup that this node keeps for as long as it is being read. */
  record Started(long id, Backup.Contents contents) {}

  /** Starts a backup that has every write acknowledged before now. */
  CompletableFuture<Started> start();

  /** Up to {@code length} bytes of one of its files. */
  CompletableFuture<byte[]> read(long id, String file, long offset, int length);

  /** Safe to repeat. */
  void end(long id);
}
