package tessera.store.read;

import tessera.index.segment.IndexView;
import tessera.store.Token;

/**
 * One reader's pin on one committed state. Its memory stays mapped until it is closed. Any thread.
 */
public interface Snapshot extends AutoCloseable {
  /** Its name: the token's seq is the snapshot's number. */
  Token token();

  IndexView index();

  /**
   * Whether it was reclaimed. A reader that finds so must fail with {@code snapshot_expired}, and
   * close.
   */
  boolean isRevoked();

  /** Safe to repeat. */
  @Override
  void close();
}
