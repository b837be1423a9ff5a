package tessera.cli.backup;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * Where a repository's files lie. Its {@code toString} names that place. A failure that says
 * nothing against a file is a {@link java.nio.file.FileSystemException}.
 */
public sealed interface BackupStorage permits DirectoryStorage, S3Storage {
  /** The names at its top. */
  List<String> list() throws IOException;

  /** The paths under {@link BackupDescription#FOLDERS}. */
  List<String> listFolders() throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if there is none. */
  InputStream open(String name) throws IOException;

  /** Whether the last read of a file that is here ended with an error of the store. */
  default boolean failedToSend(String name) {
    return false;
  }

  /** Whether that was because the store has archived it. */
  default boolean isArchived(String name) {
    return false;
  }

  /** Holds it against other writers until that is closed. */
  Writer lock() throws IOException;

  /** The one that may change it. */
  interface Writer extends Closeable {
    /** Gives the backup's files their places. Nothing is copied or deleted before. */
    BackupDescription begin(BackupDescription backup, BackupRepository.Contents earlier)
        throws IOException;

    /** Whether a whole file of this name, length and checksum is here. */
    boolean has(BackupDescription.File file, Runnable onProgress) throws IOException;

    /** Whether a file that it {@link #has} is the node's, by their digests. */
    boolean isSame(BackupDescription.File file, RemoteBackup remote) throws IOException;

    /** Reads from the node all that is needed of a file. */
    Fetched fetch(BackupDescription.File file, RemoteBackup remote) throws IOException;

    /** Writes a description, whole or not at all, once the backup's files are durable. */
    void publish(String name, BackupDescription backup) throws IOException;

    /** They are durably gone when it returns. */
    void delete(List<String> names) throws IOException;
  }

  /** What is left to do for a file once the node has let go. */
  interface Fetched {
    void finish() throws IOException;
  }
}
