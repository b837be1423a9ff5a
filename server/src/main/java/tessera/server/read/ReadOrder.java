package tessera.server.read;

import tessera.store.id.Token;

/** Keeps a node's snapshots from going back, for one read that another node answers. */
interface ReadOrder {
  /** Whether an answer from this snapshot may be given. If not, another try may do better. */
  boolean admits(Token snapshot);

  /** Whether this refusal may be of something that the client did not ask for. */
  default boolean excuses(String code) {
    return false;
  }
}
