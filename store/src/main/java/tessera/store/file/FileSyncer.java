package tessera.store.file;

import org.jspecify.annotations.Nullable;

/**
 * The syncs of one file, from any thread. Linux reports a failure once and then takes the pages to
 * be written, so a sync beside or after a failed one would vouch for bytes that are not on the
 * disk. They therefore take turns, and a failure is also the answer to all that follow.
 */
public final class FileSyncer {
  private final Runnable sync;
  private @Nullable RuntimeException failure;

  public FileSyncer(Runnable sync) {
    this.sync = sync;
  }

  public synchronized void run() {
    if (failure != null) {
      throw failure;
    }
    try {
      sync.run();
    } catch (RuntimeException failed) {
      failure = failed;
      throw failed;
    }
  }
}
