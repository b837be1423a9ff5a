package tessera.store.read;

import tessera.store.Token;
import tessera.store.log.Position;

/** The committed states that a node keeps, from its reclaim point on. Thread-safe; never blocks. */
public interface Snapshots {
  /** Pins the newest, or throws {@code lagging} if the store has none yet. */
  Snapshot newest();

  /**
   * Pins one by number. Throws {@code too_stale} if it is still to come or this node lacks it
   * though others keep it, {@code snapshot_expired} if it is behind the cluster's reclaim point,
   * {@code write_lost} if it was given up, and {@code invalid_request} if the seq names no
   * snapshot.
   */
  Snapshot at(long seq);

  /**
   * Throws {@code snapshot_expired} if the seq is behind the reclaim point that this node knows.
   */
  void requireUnreclaimed(long seq);

  /** The newest snapshot's number. */
  long newestSeq();

  /**
   * Whether the newest snapshot holds all that the token names. Throws {@code invalid_request} for
   * another cluster's token, and {@code write_lost} if this history went another way.
   */
  boolean reached(Token token);

  /** The oldest position that is pinned now, or was pinned or the newest since the last call. */
  Position takeOldestUsed();
}
