package tessera.cluster.env;

import org.jspecify.annotations.Nullable;
import tessera.cluster.api.BackupService;
import tessera.index.Refusal;

/** Holding the groups' images for a backup, and reading their files. */
public sealed interface BackupMessage extends Message {
  /** A client's read of a backup that the receiver holds. */
  record AskBackup(long id, long backup, String file, long offset, int length, boolean digest)
      implements BackupMessage {}

  record BackupBytes(long id, byte[] bytes, Refusal.@Nullable Code refusal, String detail)
      implements BackupMessage {}

  record EndBackup(long backup) implements BackupMessage {}

  /**
   * Asks a node to hold its group's image: a partition's of this round, or else the newest.
   *
   * @param wholeLog set for the image of all that the node has
   */
  record HoldBackup(long id, long round, @Nullable Boolean wholeLog) implements BackupMessage {}

  /** The receiver of that is at work on it. */
  record HoldingBackup(long id) implements BackupMessage {}

  /** It holds the image, or says why not. */
  record HeldBackup(long id, BackupService.@Nullable Started held, String refusal)
      implements BackupMessage {}
}
